package pay.tessaly.simulation.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * Faults aimed at one shard's election, in quick succession. Losing a commit or having two owners takes three or four
 * of them within a second and in the right order, which faults that are drawn one by one almost never manage.
 */
public final class Ambush implements Scenario {
    private final World world;
    private final Timeline time;
    private final Damage damage;
    private final List<Shard> shards;
    private final Runnable calm;
    private final List<Runnable> cures = new ArrayList<>();

    public Ambush(World world) {
        this.world = world;
        time = world.time();
        damage = new Damage(world);
        shards = world.placement().orElseThrow().shards();
        calm = new Climate(world).storm();
        time.afterMs(time.between(100, 1000), this::begin);
    }

    private void begin() {

        Shard shard = time.any(shards.subList(1, shards.size()));
        List<Machine> assignments = shard.assignments().stream()
                .map(assignment -> world.machine(assignment.node()))
                .toList();
        step(shard.id(), assignments, time.random().nextInt(2, 9));
    }

    private void step(int shard, List<Machine> assignments, int stepsLeft) {
        if (!world.isFaulty()) {
            return;
        }
        if (stepsLeft == 0) {
            time.afterMs(time.between(300, 2500), () -> {
                cureAll();
                time.afterMs(time.between(100, 2000), this::begin);
            });
            return;
        }
        Machine leader = assignments.stream()
                .filter(assignment -> assignment.leads(shard))
                .findFirst()
                .orElse(time.any(assignments));
        List<Machine> followers =
                assignments.stream().filter(assignment -> assignment != leader).toList();
        strike(leader, time.any(followers), assignments);
        time.afterMs(time.between(20, 1500), () -> step(shard, assignments, stepsLeft - 1));
    }

    private void strike(Machine leader, Machine follower, List<Machine> assignments) {
        Machine any = time.any(assignments);
        switch (time.random().nextInt(11)) {
            case 0, 1 -> cut(leader, follower);
            case 2 -> cut(any, time.any(assignments));
            case 3 -> slow(any, time.any(assignments));
            case 4 -> restart(follower, damage::wipe);
            case 5 -> restart(any, time.chance(0.5) ? damage::wipe : damage::rollBack);
            case 6 -> restart(any, Machine::cutPower);
            case 7 -> {
                time.trace(() -> "FAULT " + any + " stalls");
                cures.add(time.chance(0.5) ? any.freeze() : any.stallDisk());
            }
            case 8 -> {
                if (leader.isUp()) {
                    time.trace(() -> "FAULT " + leader + " hands over");
                    leader.node().leave();
                    cures.add(() -> restart(leader, Machine::kill));
                }
            }
            case 9 -> {
                time.trace(() -> "FAULT " + leader + "'s connections are reset, and it lives on");
                leader.resetConnections();
                assignments.stream().filter(other -> other != leader).forEach(other -> cut(leader, other));
            }
            default -> {
                if (!cures.isEmpty()) {
                    cures.remove(time.random().nextInt(cures.size())).run();
                }
            }
        }
    }

    private void cut(Machine one, Machine other) {
        boolean holds = time.chance(0.4);
        trouble(new Wires.Trouble(Set.of(one), Set.of(other), holds ? 0 : 1, 0, holds));
        if (time.chance(0.7)) {
            trouble(new Wires.Trouble(Set.of(other), Set.of(one), holds ? 0 : 1, 0, holds));
        }
    }

    private void slow(Machine from, Machine to) {
        trouble(new Wires.Trouble(
                Set.of(from), Set.of(to), time.random().nextDouble(0.9), time.between(200, 3000), false));
    }

    private void trouble(Wires.Trouble trouble) {
        time.trace(() -> "FAULT " + trouble);
        Runnable cure = world.wires().add(trouble);
        cures.add(() -> {
            time.trace(() -> "END of " + trouble);
            cure.run();
        });
    }

    /** Now and then the node that comes back hears its peers only for a moment, or loses one of them at once. */
    private void restart(Machine victim, Consumer<Machine> how) {
        how.accept(victim);
        victim.start();
        if (time.chance(0.5)) {
            time.afterMs(time.between(5, 400), () -> {
                if (world.isFaulty()) {
                    cut(world.anyMachine(), victim);
                }
            });
        }
    }

    private void cureAll() {
        while (!cures.isEmpty()) {
            cures.removeLast().run();
        }
    }

    @Override
    public void heal() {
        calm.run();
        cureAll();
    }
}
