package pay.tessaly.backoffice.reconcile;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.gateway.FeedRows;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.engine.gateway.GatewayScheduler;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.FailureRows;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.saga.OperationRef;

/**
 * Finds the late failures of a gateway that doesn't promise rows for them, since their callbacks may be lost. It reads the operations in
 * the feed again and again, and passes one that is declined on as its callback would. One leader does so for the whole cluster.
 */
final class Rereading {
    private static final double LEAST_PER_S = 2;
    private static final double MOST_PER_S = 50;

    /** A provider may count requests by the minute, and then refuses none until the payments' share is spent too. */
    private static final double MOST_WITHOUT_RATE_PER_S = 5;

    /** The pace about doubles in two seconds, and after a refusal gains one read a second in a hundred reads. */
    private static final double FIRST_GAIN = 0.4;

    private static final double LATER_GAIN = 0.01;
    private static final long AFTER_REFUSAL_MS = 30_000;
    private static final long MOST_SAVED_MS = 200;
    private static final int MOST_UNANSWERED = 16;
    private static final int MOST_KEPT = 10_000;

    private final Loop loop;
    private final GatewayScheduler gateway;
    private final References references;
    private final OtherShards shards;
    private final FailureRows noted;
    private final FeedSweep sweep;
    private final ArrayDeque<Runnable> unread = new ArrayDeque<>();
    private final Map<ReconcileCommand, OperationRef> untold = new LinkedHashMap<>();

    /** The seqs of rows whose failures it has found. It only saves work. */
    private final Set<Long> failed = new HashSet<>();

    private double perS = LEAST_PER_S;
    private double gain = FIRST_GAIN;
    private long dueMs;
    private int unanswered;

    Rereading(
            Loop loop,
            GatewayScheduler gateway,
            FeedSweep sweep,
            References references,
            OtherShards shards,
            FailureRows noted) {
        this.noted = noted;
        this.loop = loop;
        this.gateway = gateway;
        this.sweep = sweep;
        this.references = references;
        this.shards = shards;
        dueMs = loop.nowMs();
    }

    void tick(boolean hasDeclaredRate) {
        perS = Math.min(perS, hasDeclaredRate ? MOST_PER_S : MOST_WITHOUT_RATE_PER_S);
        untold.entrySet().removeIf(each -> shards.forward(each.getKey(), each.getValue()));
        dueMs = Math.max(dueMs, loop.nowMs() - MOST_SAVED_MS);
        while (dueMs <= loop.nowMs()
                && unanswered + untold.size() < MOST_UNANSWERED
                && (!unread.isEmpty() || sweep.hasPageDue())
                && gateway.budget().takeIdleTurn(loop.nowMs())) {
            dueMs += (long) (1000 / perS);
            if (unread.isEmpty()) {
                sweep.fetch(this::consider);
            } else {
                unread.remove().run();
            }
        }
    }

    private void consider(Settlements.Row row) {
        OperationRef ref = references.parse(row.reference());
        if (ref != null
                && !row.type().isLateFact()
                && Movement.Type.failureOf(ref.kind()) != null
                && !failed.contains(row.seq())) {
            unread.add(() -> read(row, ref));
        }
    }

    private void read(Settlements.Row row, OperationRef ref) {
        unanswered++;
        gateway.gateway().readWithTerms(ref, row.movement().id(), (answer, shown) -> {
            unanswered--;
            pace(answer);
            if (answer instanceof GatewayResult.Decided decided && !decided.succeeded()) {
                tell(row, ref, shown.getFirst());
            }
        });
    }

    /** The row's own terms may be wrong. */
    private void tell(Settlements.Row row, OperationRef ref, GatewayOperation declined) {
        Movement settled = FeedRows.movement(
                declined.id(),
                declined.type(),
                declined.currency(),
                Long.toString(declined.amount()),
                declined.parent());
        if (settled.type().failure() != null) {
            untold.put(
                    FailureRow.commandFor(
                            new Settlements.Row(FailureRows.BY_READING, settled.failure(), row.reference()),
                            ref,
                            noted),
                    ref);
            if (failed.size() < MOST_KEPT) {
                failed.add(row.seq());
            }
        }
    }

    private void pace(GatewayResult answer) {
        perS = Math.clamp(answer.isAnswer() ? perS + gain : perS / 2, LEAST_PER_S, MOST_PER_S);
        if (answer instanceof GatewayResult.Throttled) {
            gain = LATER_GAIN;
            dueMs = loop.nowMs() + AFTER_REFUSAL_MS;
        }
    }
}
