package pay.tessaly.engine.leader;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.gateway.CallDispatcher;
import pay.tessaly.engine.query.Inspection;
import pay.tessaly.engine.query.InspectionQuery;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.RefundPreview;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/** Tells operators what a checkout shard's leader is working on. It stores nothing. */
public final class Inspector {
    public static final int MAX_RECENT = 50;
    public static final Comparator<Checkout> LAST_CHANGED_FIRST =
            Comparator.comparingLong(Checkout::changedAtMs).reversed();

    private final Orchestrator orchestrator;
    private final CallDispatcher dispatcher;
    private final ShardHistory history;

    /** Only their ids, since refunds and chargebacks go on changing them. */
    private final ArrayDeque<String> finished = new ArrayDeque<>();

    Inspector(Orchestrator orchestrator, CallDispatcher dispatcher, ShardHistory history) {
        this.history = history;
        this.orchestrator = orchestrator;
        this.dispatcher = dispatcher;
    }

    void finished(Checkout checkout) {
        finished.addFirst(checkout.key());
        if (finished.size() > MAX_RECENT) {
            finished.removeLast();
        }
    }

    Reply answer(InspectionQuery query) {
        return switch (query) {
            case InspectionQuery.One(String id, boolean redrive) -> one(id, redrive);
            case InspectionQuery.Stuck _,
                    InspectionQuery.StuckTransfers _,
                    InspectionQuery.PendingAs _,
                    InspectionQuery.Waiting _ -> throw new IllegalArgumentException("that query is answered in slices");
            case InspectionQuery.Recent(int limit) -> {
                List<String> own =
                        finished.stream().filter(orchestrator.ownership()::owns).toList();
                yield list(own.size(), own.stream().map(this::current).map(this::inspect), limit);
            }
            case InspectionQuery.PreviewRefunds(String id, long amount) -> previewRefunds(id, amount);
            case InspectionQuery.Parked(long before, int limit) -> parked(before, limit);
            case InspectionQuery.FailedLate(String checkout, List<String> operations) ->
                Reply.of(out -> out.list(
                        operations.stream()
                                .filter(each ->
                                        LateFact.find(history, OperationName.ofCheckout(checkout, each), orchestrator)
                                                != null)
                                .toList(),
                        (each, to) -> to.text(each)));
        };
    }

    private Reply one(String id, boolean redrive) {
        if (!(orchestrator.find(id) instanceof Checkout checkout)) {
            return Verdict.NOT_FOUND;
        }
        if (redrive) {
            checkout.forEachOpenCall(call -> dispatcher.hurry(call.ref()));
        }
        Inspection inspection = inspect(checkout);
        if (!orchestrator.level().atLeast(FeatureLevel.V0_6)) {
            return Reply.of(inspection);
        }
        List<Long> refundable = IntStream.range(0, checkout.order().legCount())
                .mapToObj(leg -> checkout.isSold(leg)
                        ? Math.max(0, orchestrator.refundable().left(id, checkout.sold(leg)))
                        : 0)
                .toList();
        return Reply.of(out -> {
            inspection.write(out);
            out.list(refundable, (left, to) -> to.number(left));
        });
    }

    private Reply previewRefunds(String id, long amount) {
        if (!(orchestrator.find(id) instanceof Checkout checkout)) {
            return Verdict.NOT_FOUND;
        }
        List<RefundPreview> legs = IntStream.range(0, checkout.order().legCount())
                .filter(checkout::isSold)
                .mapToObj(leg -> RefundPreview.of(orchestrator.refundable(), id, checkout.sold(leg), amount))
                .toList();
        return Reply.of(out -> out.list(legs, RefundPreview::write));
    }

    /** What a node asks for below V0_8. It misses a challenge that is polled meanwhile. */
    private Reply parked(long before, int limit) {
        List<Inspection> found = new ArrayList<>();
        long end = orchestrator.parkedHolds().visitBefore(before, history.end(), id -> {
            if (orchestrator.ownership().owns(id) && current(id).isIdle()) {
                found.add(inspect(current(id)));
            }
            return found.size() < limit;
        });
        return Reply.of(out -> out.list(found, Inspection::write).number(end));
    }

    WaitingList waiting(InspectionQuery.Waiting asked, long wallMs) {
        return new WaitingList(asked, orchestrator, history, wallMs, this::inspect);
    }

    private Checkout current(String id) {
        return (Checkout) requireNonNull(orchestrator.find(id));
    }

    private Reply list(int count, Stream<Inspection> checkouts, int limit) {
        List<Inspection> first = checkouts.limit(limit).toList();
        return Reply.of(out -> out.number(count).list(first, Inspection::write));
    }

    private Inspection inspect(Checkout checkout) {
        return new Inspection(
                (Checkout) orchestrator.shown(checkout), dispatcher.progress(checkout), checkout.waitingSinceMs());
    }
}
