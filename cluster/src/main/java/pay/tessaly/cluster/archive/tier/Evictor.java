package pay.tessaly.cluster.archive.tier;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.archive.layout.Segment;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.ShardStore;

/**
 * Lets one replica's old history leave its disk, a round at a time. Replicas needn't agree on it, since a command brings the evictable
 * records that it reads. A round goes so:
 *
 * <ol>
 *   <li>It notes how far the history goes, and what the state machine can spare of that.
 *   <li>It lets the commands commit that were decided by then, and has a checkpoint taken. They may have brought nothing, and are now never replayed.
 *   <li>It stores a second copy of each old segment, reads both back, makes its outline, and frees its space.
 * </ol>
 */
public final class Evictor {
    private static final Logger LOG = LoggerFactory.getLogger(Evictor.class);
    private static final long LOOK_EVERY_MS = 1000;

    /** A command that takes longer to commit, and reads what was evicted meanwhile, costs this replica a repair. */
    private static final long COMMIT_MS = 5000;

    /** Each round may cost a checkpoint. */
    private static final long PAUSE_MS = 10_000;

    private final Reactor reactor;
    private final int shard;
    private final ShardStore store;
    private long dueMs = Long.MIN_VALUE;

    /** What the next tick goes on with. One segment a tick leaves the disk and the store to payments. */
    private @Nullable Runnable next;

    public Evictor(Reactor reactor, int shard, ShardStore store) {
        this.reactor = reactor;
        this.shard = shard;
        this.store = store;
    }

    /** Called about ten times a second, while the replica is loaded. */
    public void tick(Supplier<StateMachine> machine) {
        if (reactor.loop().nowMs() < dueMs) {
            return;
        }
        Runnable step = next;
        next = null;
        if (step != null) {
            dueMs = Long.MAX_VALUE;
            step.run();
        } else if (hasWork(store.history().end())) {
            begin(machine.get().evictable());
        } else {
            goOn(LOOK_EVERY_MS, null);
        }
    }

    private boolean hasWork(long end) {
        return nextReach() <= limit(end) || store.cold().hasUnfreedBefore(end);
    }

    private long limit(long end) {
        return end - Tiering.mustKeepBytes(reactor.view().newest());
    }

    /** Nothing is evicted to an archive that may yet be given up. */
    private long nextReach() {
        ArchiveSetting archive = ArchiveSetting.of(reactor.view().newest());
        return archive == null || !archive.stage().protects()
                ? Long.MAX_VALUE
                : Segment.limit(store.cold().end(), archive.segmentBytes());
    }

    private void begin(ShardHistory.@Nullable Evictable rule) {
        if (rule == null) {
            goOn(PAUSE_MS, null);
        } else {
            long end = Math.min(store.history().end(), rule.pinnedFrom());
            goOn(COMMIT_MS, () -> store.afterCheckpoint(() -> evictNext(end, rule)));
        }
    }

    private void evictNext(long end, ShardHistory.Evictable rule) {
        long reach = nextReach();
        if (reach > limit(end)) {
            finish(end);
            return;
        }
        store.cold()
                .evictNext(
                        reach,
                        end,
                        rule,
                        isEvicted -> goOn(0, isEvicted ? () -> evictNext(end, rule) : () -> finish(end)),
                        why -> {
                            LOG.warn(
                                    "shard {} keeps its old history for now, for a fault of the archive's store: {}",
                                    shard,
                                    why);
                            finish(end);
                        });
        store.cold().free(end);
    }

    private void finish(long end) {
        store.cold().free(end);
        goOn(PAUSE_MS, null);
    }

    private void goOn(long afterMs, @Nullable Runnable step) {
        dueMs = reactor.loop().nowMs() + afterMs;
        next = step;
    }
}
