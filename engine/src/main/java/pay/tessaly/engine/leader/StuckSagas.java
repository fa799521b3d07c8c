package pay.tessaly.engine.leader;

import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import pay.tessaly.base.Encodable;
import pay.tessaly.engine.gateway.CallDispatcher;
import pay.tessaly.engine.query.Inspection;
import pay.tessaly.engine.query.InspectionQuery;
import pay.tessaly.engine.query.OpenTransfer;
import pay.tessaly.engine.query.WaitRank;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;

/** One page of a shard's stuck checkouts, or of its stuck refunds and payouts. Only those on the page are inspected. */
final class StuckSagas implements SagaSurveys.Survey {
    private final boolean ofCheckouts;
    private final InspectionQuery.Wanted wanted;
    private final long latestMs;
    private final SagaStateMachine sagas;
    private final CallDispatcher dispatcher;
    private final TreeMap<WaitRank, String> page = new TreeMap<>();
    private int count;

    StuckSagas(
            boolean ofCheckouts,
            InspectionQuery.Wanted wanted,
            long wallMs,
            SagaStateMachine sagas,
            CallDispatcher dispatcher) {
        this.ofCheckouts = ofCheckouts;
        this.wanted = wanted;
        this.sagas = sagas;
        this.dispatcher = dispatcher;
        latestMs = wallMs - wanted.forMs();
    }

    @Override
    public void visit(Saga saga) {
        if (saga instanceof Checkout != ofCheckouts || saga.isIdle()) {
            return;
        }
        WaitRank rank = saga instanceof Checkout checkout
                ? new WaitRank(checkout.waitingSinceMs(), checkout.key())
                : OpenTransfer.of(saga, List.of()).rank();
        if (rank.sinceMs() > latestMs || (wanted.needsOperator() && !dispatcher.needsOperator(saga))) {
            return;
        }
        count++;
        if (rank.isAfter(wanted.after())) {
            page.put(rank, saga.key());
        }
        if (page.size() > wanted.limit()) {
            page.pollLastEntry();
        }
    }

    @Override
    public Reply result() {
        List<Encodable> first = page.entrySet().stream()
                .map(each -> inspect(Objects.requireNonNull(sagas.find(each.getValue())), each.getKey()))
                .toList();
        return Reply.of(out -> out.number(count).list(first, Encodable::write));
    }

    /** One that has ended meanwhile keeps its place, since a short page would pass for the last. */
    private Encodable inspect(Saga saga, WaitRank rank) {
        return saga instanceof Checkout checkout
                ? new Inspection((Checkout) sagas.shown(checkout), dispatcher.progress(checkout), rank.sinceMs())
                : OpenTransfer.of(saga, dispatcher);
    }
}
