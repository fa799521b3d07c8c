package pay.tessaly.simulation.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * A node is replaced under its name though it only looks dead, or it boots again later. The new machine has an empty disk or a copy,
 * and its own address or the old one's. Cuts then give each of the two some of the other nodes. In the end one of them must stop.
 */
public final class Namesakes implements Scenario {
    /** One that no peer has a connection to can't be told to stop. */
    private static final long CONNECTIONS_LAST_MS = 10_000;

    private final World world;
    private final Timeline time;
    private final Damage damage;
    private final List<Runnable> cuts = new ArrayList<>();

    /** The old machine and the new one, while both are in service. */
    private List<Machine> pair = List.of();

    /** With no other faults. */
    public Namesakes(World world) {
        this(world, new Damage(world), 1);
    }

    /** In some runs, among other faults. */
    public Namesakes(World world, Faults faults) {
        this(world, faults.damage(), 0.2);
    }

    private Namesakes(World world, Damage damage, double share) {
        this.world = world;
        this.damage = damage;
        time = world.time();
        if (time.chance(share)) {
            time.afterMs(time.between(100, 2000), this::replace);
        }
    }

    private void replace() {
        Machine old = world.machines().stream()
                .filter(machine -> machine.leads(Shard.DIRECTORY_ID) && time.chance(0.5))
                .findFirst()
                .orElseGet(world::anyMachine);
        if (!world.isFaulty() || !damage.reserve(old)) {
            return;
        }
        Machine fresh = world.addNamesake(old, time.chance(0.3));
        if (time.chance(0.4)) {
            fresh.replaceDisk(old.disk().copy());
        }
        pair = List.of(old, fresh);
        List<Machine> newSide = someOthersAnd(fresh);
        cut(List.of(old), newSide);
        cut(newSide, List.of(old));
        if (time.chance(0.2)) {
            old.cutPower();
            time.afterMs(time.between(1000, 10_000), old::start);
        }
        time.afterMs(time.between(1, 2000), fresh::start);
        time.afterMs(time.between(4000, 9000), this::cutAnew);
        time.repeat(
                100,
                () -> !pair.isEmpty(),
                () -> pair.stream().filter(Machine::wasDismissed).findFirst().ifPresent(this::retire));
    }

    private List<Machine> someOthersAnd(Machine one) {
        return world.machines().stream()
                .filter(machine -> pair.contains(machine) ? machine == one : time.chance(0.5))
                .toList();
    }

    private void cutAnew() {
        mend();
        if (!world.isFaulty() || pair.isEmpty()) {
            return;
        }
        if (time.chance(0.6)) {
            List<Machine> side = someOthersAnd(pair.getLast());
            List<Machine> rest = world.machines().stream()
                    .filter(machine -> !side.contains(machine))
                    .toList();
            cut(side, rest);
            cut(rest, side);
        } else {
            for (Machine from : world.machines()) {
                cut(
                        List.of(from),
                        world.machines().stream().filter(_ -> time.chance(0.25)).toList());
            }
        }
        time.afterMs(time.between(1000, 6000), this::cutAnew);
    }

    private void cut(List<Machine> from, List<Machine> to) {
        time.trace(() -> "FAULT a cut from " + from + " to " + to);
        cuts.add(world.wires().add(new Wires.Trouble(Set.copyOf(from), Set.copyOf(to), 1, 0, false)));
    }

    private void mend() {
        cuts.forEach(Runnable::run);
        cuts.clear();
    }

    private void retire(Machine loser) {
        Machine winner = pair.get(1 - pair.indexOf(loser));
        time.count(loser == pair.getFirst() ? "names that a new machine won" : "names that an old machine kept", 1);
        pair = List.of();
        world.leaveNameTo(winner, loser);
    }

    @Override
    public void heal() {
        mend();
        pair.forEach(Machine::start);
        time.afterMs(CONNECTIONS_LAST_MS, () -> {
            if (!pair.isEmpty()
                    && pair.getFirst().member().equals(pair.getLast().member())) {
                retire(pair.getFirst());
            }
        });
    }

    @Override
    public String unfinished() {
        return pair.isEmpty() ? "" : "two machines still have the name " + pair.getFirst();
    }
}
