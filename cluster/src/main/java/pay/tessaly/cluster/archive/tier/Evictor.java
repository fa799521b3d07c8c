package pay.tessaly.cluster.archive.tier;

import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.ColdTier;
import pay.tessaly.cluster.store.DiskBudget;
import pay.tessaly.cluster.store.ShardStore;

/**
 * Keeps one replica within its node's {@link DiskBudget}. While that is exceeded, it takes its oldest segment that the {@link Outliner}
 * is done with, sees to the second stored copy, reads both back, and deletes its own.
 */
public final class Evictor {
    private static final Logger LOG = LoggerFactory.getLogger(Evictor.class);
    private static final long RETRY_MS = 10_000;

    private final Reactor reactor;
    private final int shard;
    private final ShardStore store;
    private final DiskBudget budget;
    private final Outliner outliner;
    private long dueMs = Long.MIN_VALUE;

    public Evictor(Reactor reactor, int shard, ShardStore store, DiskBudget budget) {
        this.reactor = reactor;
        this.shard = shard;
        this.store = store;
        this.budget = budget;
        outliner = new Outliner(reactor, store, budget);
    }

    /** Called about ten times a second, while the replica is loaded. */
    public void tick(Supplier<StateMachine> machine) {
        Placement placement = reactor.view().newest();
        if (!Tiering.isUsed(placement) || !placement.featureLevel().atLeast(FeatureLevel.V0_7)) {
            return;
        }
        outliner.tick(machine);
        store.cold().free(outliner.checkpointedEnd());
        if (reactor.loop().nowMs() >= dueMs && budget.asksOf(shard, evictableBytes(placement))) {
            dueMs = Long.MAX_VALUE;
            store.cold().evictNext(() -> dueMs = Long.MIN_VALUE, this::putOff);
        }
    }

    private long evictableBytes(Placement placement) {
        ColdTier cold = store.cold();
        long upTo = Math.min(Math.min(cold.outlinedEnd(), cold.firstLacking()), outliner.checkpointedEnd());
        ArchiveSetting archive = ArchiveSetting.of(placement);
        boolean isNextReady = cold.nextEvictedEnd() != 0 && cold.nextEvictedEnd() <= upTo;
        return isNextReady && archive != null && archive.stage().protects() ? upTo - cold.evictedEnd() : 0;
    }

    private void putOff(String why) {
        LOG.warn("shard {} keeps its old history for now, for a fault of the archive's store: {}", shard, why);
        dueMs = reactor.loop().nowMs() + RETRY_MS;
        budget.withdrawOffer(shard);
    }
}
