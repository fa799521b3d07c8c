package pay.tessaly.simulation.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.restore.TotalLoss;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * What a store held at many moments, while an operator turned the wait for it off and on and it had faults of its own. Each must
 * restore, and one is taken over.
 */
final class ArchiveCopies implements Copies {
    private static final int DRILLS = 12;

    private final World world;
    private final Timeline time;
    private final MemoryStore store;

    /** It keeps its work folder. */
    private final ArchiveOperator standby;

    private final List<Map<String, byte[]>> moments = new ArrayList<>();

    ArchiveCopies(World world) {
        this.world = world;
        time = world.time();
        store = world.store();
        standby = new ArchiveOperator(world);
        Enabling.atOnce(world);
        switchTo(false);
        time.repeat(6000, world::isFaulty, () -> switchTo(time.chance(0.3)));
        time.repeat(3000, world::isFaulty, () -> {
            store.delay(1, time.any(List.of(2, 5, 50, 400)));
            store.fail(time.any(List.of(0.0, 0.0, 0.01, 0.1)));
            String unlucky = time.chance(0.2) ? world.anyMachine().name() : "";
            store.cutOff(unlucky::equals);
        });
        time.repeat(world.shape().faultyMs() / DRILLS, world::isFaulty, this::remember);
        time.afterMs(world.shape().faultyMs(), this::heal);
        remember();
    }

    private void switchTo(boolean waits) {
        world.client()
                .insist(
                        "PUT",
                        Enabling.PATH,
                        Enabling.waiting(waits),
                        reply -> Violation.unless(
                                reply.isSuccess() || (waits && reply.status() == 409), "a switch failed: %s", reply));
    }

    private void remember() {
        time.trace(() -> "the store is copied, as moment " + moments.size());
        moments.add(Map.copyOf(store.objects()));
    }

    private void heal() {
        store.cutOff(_ -> false);
        store.fail(0);
        store.delay(1, 5);
        if (world.isFaulty()) {
            time.afterMs(100, this::heal);
        }
    }

    @Override
    public int count() {
        return moments.size();
    }

    /** The cluster has gone on since, which an archive that was complete then can't know. */
    @Override
    public Runnable pick() {
        return () -> {
            world.machines().forEach(Machine::destroy);
            for (Map<String, byte[]> moment : moments) {
                var source = goBackTo(moment).drill().copy().source();
                time.count(
                        source.cut() != null
                                ? "restores of a cut"
                                : source.isComplete()
                                        ? "restores of a complete archive"
                                        : "restores of the epoch before a switch",
                        1);
                time.count("restores amid a split", TotalLoss.isSplitting(source.placement()) ? 1 : 0);
            }
            ArchiveOperator operator = goBackTo(time.any(moments));
            operator.start(operator.takeOver(() -> {}), 3);
            new RestoreSteps(world).require("promote", "{\"recover\": true, " + ArchiveOperator.OLD_NODES_GONE + '}');
        };
    }

    private ArchiveOperator goBackTo(Map<String, byte[]> moment) {
        time.trace(() -> "the store goes back to moment " + moments.indexOf(moment));
        store.objects().clear();
        store.objects().putAll(moment);
        return time.chance(0.5) ? standby : new ArchiveOperator(world);
    }
}
