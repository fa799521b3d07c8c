package pay.tessaly.cluster.archive.tier;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory.Evictable;
import pay.tessaly.cluster.archive.layout.Segment;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.DiskBudget;
import pay.tessaly.cluster.store.ShardFiles;
import pay.tessaly.cluster.store.ShardStore;

/**
 * Outlines one replica's sealed segments, long before any must leave. A new replica can then vote as soon as it has the outlines. Replicas
 * needn't agree on them, since a command brings the evictable records that it reads. A round goes so:
 *
 * <ol>
 *   <li>It notes how far the history goes, and what the state machine can spare of that.
 *   <li>It lets the commands commit that were decided by then, and has a checkpoint taken. They may have brought nothing, and are now never replayed.
 *   <li>It outlines each sealed segment that has no outline, and thins the older outlines whose turn it is.
 * </ol>
 */
final class Outliner {
    private static final long LOOK_EVERY_MS = 1000;

    /** A command that takes longer to commit, and reads what was evicted meanwhile, costs this replica a repair. */
    private static final long COMMIT_MS = 5000;

    /** Each round may cost a checkpoint. */
    private static final long PAUSE_MS = 10_000;

    private static final long PAUSE_WITHIN_BUDGET_MS = 60_000;
    private static final int THINNED_IN_A_ROUND = 128;

    /** What an outline keeps may be needed for seconds or for weeks. Looking at all of them in each round would take a part of a core. */
    private static final long FIRST_WAIT_MS = 30_000;

    private static final int WAIT_GROWTH = 3;
    private static final long MAX_WAIT_MS = 86_400_000;

    /** When an outline is next thinned, and how long it then waits. */
    private record Look(long dueMs, long from, long waitMs) {}

    private final Reactor reactor;
    private final ShardStore store;
    private final DiskBudget budget;
    private long dueMs = Long.MIN_VALUE;
    private long dueWithinBudgetMs = Long.MIN_VALUE;
    private long roundEnd = ShardFiles.START;
    private long checkpointedEnd = ShardFiles.START;
    private long queuedUpTo = ShardFiles.START;

    private final Queue<Look> looks =
            new PriorityQueue<>(Comparator.comparingLong(Look::dueMs).thenComparingLong(Look::from));

    /** What the next tick goes on with. One segment a tick leaves the disk and the CPU to payments. */
    private @Nullable Runnable next;

    Outliner(Reactor reactor, ShardStore store, DiskBudget budget) {
        this.reactor = reactor;
        this.store = store;
        this.budget = budget;
    }

    /** No entry that this replica will ever apply reads a record before this that a rule lets go. */
    long checkpointedEnd() {
        return checkpointedEnd;
    }

    void tick(Supplier<StateMachine> machine) {
        long nowMs = reactor.loop().nowMs();
        if (nowMs < dueMs) {
            return;
        }
        Runnable step = next;
        next = null;
        if (step != null) {
            dueMs = Long.MAX_VALUE;
            step.run();
        } else if ((nowMs >= dueWithinBudgetMs || budget.isExceeded()) && hasWork()) {
            begin(machine.get().evictable());
        } else {
            goOn(LOOK_EVERY_MS, null);
        }
    }

    private boolean hasWork() {
        return store.history().end() > roundEnd
                || nextReach() <= store.sealedUpTo()
                || queuedUpTo < store.cold().outlinedEnd()
                || isLookDue();
    }

    private boolean isLookDue() {
        return !looks.isEmpty() && looks.element().dueMs <= reactor.loop().nowMs();
    }

    /** An outline ends where the archive's object does. Nothing is outlined for an archive that may yet be given up. */
    private long nextReach() {
        ArchiveSetting archive = ArchiveSetting.of(reactor.view().newest());
        return archive == null || !archive.stage().protects()
                ? Long.MAX_VALUE
                : Segment.limit(store.cold().outlinedEnd(), archive.segmentBytes());
    }

    private void begin(@Nullable Evictable rule) {
        if (rule == null) {
            finish();
            return;
        }
        long end = store.history().end();
        roundEnd = end;
        // A peer's outlines may go further than this replica's history, and so than its index.
        for (long to; (to = store.cold().endOfOutline(queuedUpTo)) != 0 && to <= end; queuedUpTo = to) {
            looks.add(new Look(reactor.loop().nowMs(), queuedUpTo, FIRST_WAIT_MS));
        }
        goOn(
                COMMIT_MS,
                () -> store.afterCheckpoint(() -> {
                    checkpointedEnd = Math.min(end, rule.pinnedFrom());
                    outlineNext(rule, 0);
                }));
    }

    /** Only what a checkpoint covers is sealed, so this waits for as long as the sealing gets on. */
    private void outlineNext(Evictable rule, long sealedBefore) {
        long reach = nextReach();
        long upTo = Math.min(roundEnd, store.sealedUpTo());
        Runnable thin = () -> thinNext(rule, THINNED_IN_A_ROUND);
        if (reach <= upTo) {
            store.outliner().addNext(reach, upTo, rule, isMade -> goOn(0, isMade ? () -> outlineNext(rule, 0) : thin));
        } else if (reach <= roundEnd && upTo > sealedBefore) {
            goOn(LOOK_EVERY_MS, () -> outlineNext(rule, upTo));
        } else {
            thin.run();
        }
    }

    private void thinNext(Evictable rule, int left) {
        if (left == 0 || !isLookDue()) {
            finish();
            return;
        }
        Look look = looks.remove();
        long nextWaitMs = Math.min(MAX_WAIT_MS, look.waitMs * WAIT_GROWTH);
        looks.add(new Look(reactor.loop().nowMs() + look.waitMs, look.from, nextWaitMs));
        store.outliner().thin(look.from, rule, () -> goOn(0, () -> thinNext(rule, left - 1)));
    }

    private void finish() {
        dueWithinBudgetMs = reactor.loop().nowMs() + PAUSE_WITHIN_BUDGET_MS;
        goOn(PAUSE_MS, null);
    }

    private void goOn(long afterMs, @Nullable Runnable step) {
        dueMs = reactor.loop().nowMs() + afterMs;
        next = step;
    }
}
