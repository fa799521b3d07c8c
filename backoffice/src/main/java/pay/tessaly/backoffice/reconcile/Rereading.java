package pay.tessaly.backoffice.reconcile;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.FeedRows;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.GatewayScheduler;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.recovery.OldOperations;
import pay.tessaly.engine.recovery.PayoutGate;
import pay.tessaly.money.reconcile.FailureRows;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.saga.OperationRef;

/**
 * Reads each of one gateway's {@link OldOperations} once, and passes one that is declined on as its failure's row would. The leader that
 * reads the gateway's feed does so for the whole cluster, a page of rows at a time.
 */
final class Rereading {
    private static final int PAGE_ROWS = 1000;
    private static final int MOST_UNANSWERED = 64;

    /** A provider may count requests by the minute, and then refuses none until the payments' share is spent too. */
    private static final int PER_S = 5;

    private static final int PER_S_AT_DECLARED_RATE = 50;
    private static final int PER_S_WHILE_PAYOUTS_WAIT = 500;
    private static final long MOST_SAVED_MS = 200;
    private static final long AFTER_FAILURE_MS = 1000;
    private static final long AFTER_REFUSAL_MS = 10_000;
    private static final long SAVE_EVERY_MS = 60_000;

    private record Operation(Settlements.Row row, OperationRef ref) {}

    private final Reactor reactor;
    private final Loop loop;
    private final int place;
    private final GatewayScheduler gateway;
    private final Settlements feed;
    private final References references;
    private final OtherShards shards;
    private final FailureRows noted;
    private final long startedMs;
    private final ArrayDeque<Operation> unread = new ArrayDeque<>();
    private final Map<ReconcileCommand, OperationRef> untold = new LinkedHashMap<>();

    /** As far as rows have been fetched. It may be saved only once their operations are dealt with. */
    private @Nullable OldOperations fetched;

    private int unanswered;
    private long dueMs;
    private long saveDueMs;

    Rereading(ReconcileContext context, int place, References references, OtherShards shards) {
        this.place = place;
        this.references = references;
        this.shards = shards;
        reactor = context.reactor();
        loop = reactor.loop();
        gateway = context.gateways().at(place);
        feed = context.feeds().get(place);
        noted = context.state().failureRows();
        fetched = OldOperations.savedIn(reactor.view().newest(), place);
        startedMs = loop.nowMs();
        dueMs = startedMs;
        saveDueMs = startedMs;
    }

    /** @param isFeedEmpty a simulator that has started anew has lost the rows that the cursor has passed */
    void tick(FeedCursor cursor, boolean isFeedEmpty) {
        if (cursor.completeMs < startedMs) {
            return;
        }
        long endSeq = isFeedEmpty ? 0 : cursor.takenSeq;
        if (fetched == null || fetched.lastSeq() > endSeq) {
            fetched = new OldOperations(0, endSeq);
        }
        untold.entrySet().removeIf(each -> shards.forward(each.getKey(), each.getValue()));
        if (unread.isEmpty() && unanswered == 0 && untold.isEmpty()) {
            save(fetched);
            if (!fetched.areRead() && takeTurn()) {
                fetchPage(fetched);
            }
        }
        while (!unread.isEmpty() && unanswered + untold.size() < MOST_UNANSWERED && takeTurn()) {
            read(unread.remove());
        }
    }

    private boolean takeTurn() {
        dueMs = Math.max(dueMs, loop.nowMs() - MOST_SAVED_MS);
        boolean hasTurn = dueMs <= loop.nowMs() && gateway.budget().takeIdleTurn(loop.nowMs());
        dueMs += hasTurn ? 1000 / readsPerS() : 0;
        return hasTurn;
    }

    private int readsPerS() {
        Placement placement = reactor.view().newest();
        if (PayoutGate.isAhead(placement)) {
            return PER_S_WHILE_PAYOUTS_WAIT;
        }
        return GatewayRoster.of(placement).all().get(place).rates().all() > 0 ? PER_S_AT_DECLARED_RATE : PER_S;
    }

    /** The last note is repeated until the settings show it, which ends the reading. */
    private void save(OldOperations reached) {
        if (loop.nowMs() >= saveDueMs) {
            saveDueMs = loop.nowMs() + (reached.areRead() ? AFTER_FAILURE_MS : SAVE_EVERY_MS);
            var note = DirectoryCommand.Configure.of(
                    loop.random().nextLong(), OldOperations.BY_GATEWAY.at(place), reached);
            reactor.router().write(Shard.DIRECTORY_ID, note, _ -> {});
        }
    }

    private void fetchPage(OldOperations from) {
        unanswered++;
        feed.read(
                from.afterSeq(),
                (int) Math.min(PAGE_ROWS, from.lastSeq() - from.afterSeq()),
                rows -> {
                    try {
                        rows.forEachRemaining(row -> take(row, from.lastSeq()));
                    } catch (Settlements.Unfinished | MalformedException _) {
                        // The next page starts at the fault, which the feed's reader reports.
                    }
                    answered(from.equals(fetched) ? AFTER_FAILURE_MS : 0);
                },
                _ -> answered(AFTER_FAILURE_MS));
    }

    private void take(Settlements.Row row, long lastSeq) {
        fetched = new OldOperations(row.seq(), lastSeq);
        if (fetched.areRead()) {
            saveDueMs = loop.nowMs();
        }
        OperationRef ref = references.parse(row.reference());
        if (ref != null && !row.type().isLateFact() && Movement.Type.failureOf(ref.kind()) != null) {
            unread.add(new Operation(row, ref));
        }
    }

    private void read(Operation old) {
        unanswered++;
        gateway.gateway().readWithTerms(old.ref, old.row.movement().id(), (answer, shown) -> {
            if (!answer.isAnswer()) {
                unread.add(old);
                answered(answer instanceof GatewayResult.Throttled ? AFTER_REFUSAL_MS : AFTER_FAILURE_MS);
                return;
            }
            if (answer instanceof GatewayResult.Decided decided && !decided.succeeded()) {
                tell(old, shown.getFirst());
            }
            answered(0);
        });
    }

    private void answered(long pauseMs) {
        unanswered--;
        dueMs = pauseMs == 0 ? dueMs : Math.max(dueMs, loop.nowMs() + pauseMs);
    }

    /** The row's own terms may be wrong. */
    private void tell(Operation old, GatewayOperation declined) {
        Movement settled = FeedRows.movement(
                declined.id(),
                declined.type(),
                declined.currency(),
                Long.toString(declined.amount()),
                declined.parent());
        if (settled.type().failure() != null) {
            var row = new Settlements.Row(FailureRows.BY_READING, settled.failure(), old.row.reference());
            untold.put(FailureRow.commandFor(row, old.ref, noted), old.ref);
        }
    }
}
