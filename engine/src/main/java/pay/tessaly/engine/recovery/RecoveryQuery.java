package pay.tessaly.engine.recovery;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.gateway.ShardFeed;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OneStepSaga;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.SagaStateMachine;

/** What the routes of a recovery ask of a shard's leader.  */
public sealed interface RecoveryQuery extends Encodable {
    /** Gives a {@link RecoveryStatus}, which lists those after this key. */
    record Status(String afterKey) implements RecoveryQuery {}

    /**
     * Gives the refunds and payouts that are unsent, and then those that have failed unsent. A checkout and a seller may
     * share an id, so each is named by its kind's prefix and its key.
     *
     * @param sagas their names, or none for all that are unsent
     * @param fails whether to fail those that are proved never to have been made
     */
    record FindUnsent(List<String> sagas, boolean fails) implements RecoveryQuery {
        public static final String REFUND = "refund:";
        public static final String PAYOUT = "payout:";
    }

    /** Gives whether this late fact is booked, and then whether the ledger has its entries. It names a payout since V0_6. */
    record FindLateFact(OperationName fact) implements RecoveryQuery {}

    /** Gives open breaks, oldest first. They include every row that the books lack or that isn't understood, unless it is a capture's. Then for each it gives whether a lost refund's terms have been looked up, and what they are. */
    record ListLosses(int afterNumber, int limit) implements RecoveryQuery {}

    default Answer answer(@Nullable Recovery recovery, SagaStateMachine book, ShardHistory history, ShardFeed feed) {
        return switch (this) {
            case Status(String afterKey) -> ok(recovery == null ? RecoveryStatus.OVER : recovery.status(afterKey));
            case FindUnsent asked -> ok(findUnsent(asked, recovery, book));
            case FindLateFact(OperationName fact) -> {
                boolean posting = book instanceof Orchestrator shard
                        && shard.outbox().holds(entry -> entry.operation().equals(fact.id()));
                yield ok(out ->
                        out.flag(LateFact.find(history, fact, book) != null).flag(!posting));
            }
            case ListLosses(int afterNumber, int limit) -> {
                List<Break> page = recovery != null && book instanceof Orchestrator
                        ? recovery.losses(afterNumber, limit)
                        : feed.breaks().list(afterNumber, true, limit);
                yield page == null
                        ? Answer.unavailable("a shard's new leader is still reading its breaks")
                        : ok(losses(page, recovery));
            }
        };
    }

    private static Answer ok(Encodable body) {
        return Answer.ok(Reply.of(body)::writeReply);
    }

    private static Encodable losses(List<Break> page, @Nullable Recovery recovery) {
        List<Optional<String>> terms = page.stream()
                .map(loss -> Optional.ofNullable(recovery == null ? "" : recovery.termsOf(loss)))
                .toList();
        return out -> out.list(page, Break::write)
                .list(terms, (each, to) -> to.flag(each.isPresent()).text(each.orElse("")));
    }

    private static Encodable findUnsent(FindUnsent asked, @Nullable Recovery recovery, SagaStateMachine book) {
        String kind = book instanceof Orchestrator ? FindUnsent.REFUND : FindUnsent.PAYOUT;
        Set<String> names = Set.copyOf(asked.sagas);
        List<OperationRef> unsent = recovery == null
                ? List.of()
                : recovery.held()
                        .unsent()
                        .map(GatewayCall::ref)
                        .filter(ref -> names.isEmpty() || names.contains(kind + HeldCalls.keyOf(ref)))
                        .toList();
        if (recovery != null && asked.fails) {
            unsent.forEach(recovery.held()::failIfProved);
        }
        List<String> failed = asked.sagas.stream()
                .filter(name -> name.startsWith(kind)
                        && book.find(name.substring(kind.length())) instanceof OneStepSaga saga
                        && saga.step().isDeclined()
                        && saga.step().operation().isEmpty())
                .toList();
        return out -> out.list(unsent, (ref, to) -> to.text(kind + HeldCalls.keyOf(ref)))
                .list(failed, (key, to) -> to.text(key));
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case FindLateFact(OperationName(String owner, String payout, String id)) ->
                (payout.isEmpty() ? out.number(6) : out.number(20).text(payout))
                        .text(owner)
                        .text(id);
            case Status(String afterKey) -> out.number(3).text(afterKey);
            case FindUnsent(List<String> sagas, boolean fails) ->
                out.number(4).list(sagas, (key, to) -> to.text(key)).flag(fails);
            case ListLosses(int afterNumber, int limit) ->
                out.number(5).number(afterNumber).number(limit);
        }
    }

    static RecoveryQuery read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 2, 6, 20 -> {
                String payout = tag == 20 ? in.text() : "";
                yield new FindLateFact(new OperationName(tag == 2 ? "" : in.text(), payout, in.text()));
            }
            case 3 -> new Status(in.text());
            case 4 -> new FindUnsent(in.list(Decoder::text), in.flag());
            case 5 -> new ListLosses(in.count(), in.count());
            default -> throw MalformedException.unknown("recovery query", tag);
        };
    }
}
