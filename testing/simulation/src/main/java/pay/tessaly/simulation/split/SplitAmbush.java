package pay.tessaly.simulation.split;

import java.util.List;
import java.util.Set;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.simulation.check.TrueOwners;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/** Splits the only checkout shard under load, and strikes at the very moment that one step of that is taken. */
public final class SplitAmbush implements Scenario {
    static final int PARENT = 1;

    /** After the directory, the parent and the one ledger shard. */
    static final int CHILD = 3;

    private enum Step {
        LISTED,
        FILLING,
        CAUGHT_UP,
        GIVEN,
        TAKEN_OVER
    }

    private enum Blow {
        POWER_CUT,
        ISOLATION,
        BLACKOUT,
        WIPED_DISK,
        /** From before the child was listed, so the node takes it for new. */
        OLD_DISK
    }

    private final World world;
    private final Timeline time;
    private final Splitter splitter;
    private final Step step;
    private final Blow blow;
    private final List<MemoryDisk> oldDisks;
    private boolean isOver;

    public SplitAmbush(World world) {
        this.world = world;
        time = world.time();
        splitter = Splitter.onDemand(world);
        step = time.any(List.of(Step.values()));
        blow = time.any(List.of(Blow.values()));
        oldDisks = world.machines().stream().map(each -> each.disk().copy()).toList();
        time.afterMs(500, () -> splitter.askFor(2));
        time.afterMs(500, this::watch);
    }

    private void watch() {
        if (!hasReached()) {
            time.afterUs(300, this::watch);
            return;
        }
        int target = time.any(List.of(PARENT, CHILD, Shard.DIRECTORY_ID));
        Machine victim = world.machines().stream()
                .filter(machine -> machine.leads(target))
                .findFirst()
                .orElseGet(world::anyMachine);
        time.trace(() -> "FAULT " + blow + " at " + victim + " on " + step);
        time.count("ambush on " + step, 1);
        Runnable cure = strike(victim);
        time.afterMs(time.between(10, 3000), () -> {
            cure.run();
            isOver = true;
        });
    }

    private boolean hasReached() {
        Split split = world.placement().orElseThrow().splits().thatMade(CHILD);
        return split != null
                && switch (step) {
                    case LISTED -> true;
                    case FILLING -> split.stage() != Split.Stage.NEW;
                    case CAUGHT_UP -> TrueOwners.anyReplica(world, CHILD, Ownership::hasCaughtUp);
                    case GIVEN -> TrueOwners.anyReplica(world, PARENT, ownership -> ownership.lastHeir() == CHILD);
                    case TAKEN_OVER -> TrueOwners.hasTakenOver(world, CHILD);
                };
    }

    /** Returns what ends it. */
    private Runnable strike(Machine victim) {
        Set<Machine> all = Set.copyOf(world.machines());
        switch (blow) {
            case POWER_CUT -> victim.cutPower();
            case BLACKOUT -> world.machines().forEach(Machine::cutPower);
            case WIPED_DISK -> victim.wipe();
            case OLD_DISK -> victim.replaceDisk(oldDisks.get(world.machines().indexOf(victim)));
            case ISOLATION -> {
                Runnable out = world.wires().add(new Wires.Trouble(Set.of(victim), all, 1, 0, false));
                Runnable in = world.wires().add(new Wires.Trouble(all, Set.of(victim), 1, 0, false));
                return () -> List.of(out, in).forEach(Runnable::run);
            }
        }
        return () -> world.machines().forEach(Machine::start);
    }

    @Override
    public String unfinished() {
        return isOver ? splitter.unfinished() : "the ambush isn't over";
    }
}
