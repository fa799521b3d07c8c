package pay.tessaly.engine.recovery;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;

/** What the routes of a recovery ask of a shard's leader. */
public sealed interface RecoveryQuery extends Encodable {
    /** Gives a {@link RecoveryStatus}. */
    record Status() implements RecoveryQuery {}

    /**
     * Fails refunds and payouts that were never sent, and gives how many.
     *
     * @param sagas their keys, or none for all
     */
    record FailUnsent(List<String> sagas) implements RecoveryQuery {}

    /** Gives whether the late fact with this id is booked, and then whether the ledger has its entries. */
    record FindLateFact(String operation) implements RecoveryQuery {}

    default Reply answer(@Nullable Recovery recovery, SagaStateMachine book, Archive archive) {
        return switch (this) {
            case Status() -> Reply.of(recovery == null ? RecoveryStatus.OVER : recovery.status());
            case FailUnsent(List<String> sagas) -> {
                int failed = recovery == null
                        ? 0
                        : recovery.failUnsent(
                                ref -> sagas.isEmpty() || sagas.contains(Saga.key(ref.owner(), ref.part())));
                yield Reply.of(out -> out.number(failed));
            }
            case FindLateFact(String operation) -> {
                boolean posting = book instanceof Orchestrator shard
                        && shard.outbox().holds(entry -> entry.operation().equals(operation));
                yield Reply.of(out ->
                        out.flag(archive.find(LateFact.key(operation)) != null).flag(!posting));
            }
        };
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Status() -> out.number(0);
            case FailUnsent(List<String> sagas) -> out.number(1).list(sagas, (key, to) -> to.text(key));
            case FindLateFact(String operation) -> out.number(2).text(operation);
        }
    }

    static RecoveryQuery read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new Status();
            case 1 -> new FailUnsent(in.list(Decoder::text));
            case 2 -> new FindLateFact(in.text());
            default -> throw MalformedException.unknown("recovery query", tag);
        };
    }
}
