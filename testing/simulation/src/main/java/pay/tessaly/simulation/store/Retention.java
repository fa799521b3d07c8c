package pay.tessaly.simulation.store;

import java.util.List;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Fifty minutes of an archive. What the first few wrote, in a replaced epoch and by a node that has since restarted, must be
 * gone half an hour later. From then on no base can be written, so old logs stay needed, and in the end every node is lost.
 */
public final class Retention implements Scenario {
    private static final long MINUTE_MS = 60_000;

    private final World world;
    private final Timeline time;
    private final MemoryStore store;
    private List<String> early = List.of();
    private Runnable makeRoom = () -> {};

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(3, 0)
                .withShards(1, 1)
                .withLogSegmentBytes(20_000)
                .withKeyTtlMs(86_400_000)
                .withFaultyMs(50 * MINUTE_MS);
    }

    /** The archive must be on. */
    public Retention(World world) {
        this.world = world;
        time = world.time();
        store = world.store();
        String replace = "{\"url\": \"" + MemoryStore.URL + "\", \"replace\": true}";
        time.afterMs(MINUTE_MS / 2, () -> world.client().insist("PUT", Enabling.PATH, replace, _ -> {}));
        time.afterMs(MINUTE_MS, this::restartANode);
        time.afterMs(2 * MINUTE_MS, () -> early = basesAndLogs());
        time.afterMs(28 * MINUTE_MS, () -> {
            List<String> kept =
                    early.stream().filter(store.objects()::containsKey).toList();
            Violation.unless(kept.isEmpty(), "%d of %d old objects are kept: %s", kept.size(), early.size(), kept);
            time.count("old objects deleted", early.size());
            makeRoom = store.refuseWrites(name -> name.contains("/base/"));
        });
    }

    private void restartANode() {
        Machine machine = world.machines().stream()
                .filter(each -> !each.leads(Shard.DIRECTORY_ID))
                .findFirst()
                .orElseThrow();
        machine.kill();
        time.afterMs(5000, machine::start);
    }

    private List<String> basesAndLogs() {
        return store.objects().keySet().stream()
                .filter(name -> name.contains("/base/") || name.contains("/log/"))
                .toList();
    }

    @Override
    public void inspect() {
        world.machines().forEach(Machine::destroy);
        makeRoom.run();
        new ArchiveOperator(world).loseAllAndRestore();
    }
}
