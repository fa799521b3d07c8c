package pay.tessaly.engine.query;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.engine.backup.BarrierQuery;
import pay.tessaly.engine.gateway.Briefing;
import pay.tessaly.engine.gateway.ManualSettlement;
import pay.tessaly.engine.recovery.RecoveryQuery;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.saga.Act;

/**
 * Tells a shard's leader to do or to note something. Unlike a {@link Query} it has an effect, and unlike a command it isn't
 * logged, so that effect ends with the term unless the leader commits something of its own. Each may be repeated.
 *
 * <p>It is sent as a query is, to a leader that a majority has just confirmed, so the two share one range of numbers.
 */
public sealed interface Instruction extends Encodable {
    /**
     * Unless the saga exists, its work is refused now, or admitted for a write that follows shortly. Gives only a verdict.
     *
     * @param order null for a refund or payout
     */
    record AdmitAhead(String key, @Nullable Order order) implements Instruction {}

    /** Says which trace a saga belongs to, for the leader's log. */
    record Trace(String key, String traceId) implements Instruction {}

    /**
     * An operator's word on a call that is stuck.
     *
     * @param act for the leader to file, in case the node that asks dies first. Since V0_6
     */
    record Settle(ManualSettlement asked, @Nullable Act act) implements Instruction {}

    /** From the shard's last leader. */
    record Brief(Briefing briefing) implements Instruction {}

    /** From an earlier leader of the call. */
    record Refused(Briefing.Refusal refusal) implements Instruction {}

    /** Gives the latest date on any call that this leader has taken on: see {@link pay.tessaly.engine.gateway.KeyAges}. Since V0_5. */
    record DateCalls() implements Instruction {}

    /** A step of a backup. */
    record Cut(BarrierQuery query) implements Instruction {}

    /** Starts a check of a ledger shard's journal unless it is known, and gives its findings so far. */
    record Verify(String id, Head earlier) implements Instruction {}

    /** For the recovery from a restore, which it may move on. */
    record OfRecovery(RecoveryQuery query) implements Instruction {}

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Verify(String id, Head earlier) -> earlier.write(out.number(22).text(id));
            case Trace(String key, String traceId) -> out.number(40).text(key).text(traceId);
            case Cut(BarrierQuery query) -> query.write(out.number(41));
            case OfRecovery(RecoveryQuery query) -> query.write(out.number(42));
            case AdmitAhead(String key, Order order) -> {
                out.number(43).text(key).flag(order != null);
                if (order != null) {
                    order.write(out);
                }
            }
            case Settle settle -> {
                settle.asked.write(out.number(51));
                if (settle.act != null) {
                    settle.act.write(out);
                }
            }
            case Brief(Briefing briefing) -> briefing.write(out.number(52));
            case Refused(Briefing.Refusal refusal) -> refusal.write(out.number(53));
            case DateCalls() -> out.number(59);
        }
    }

    /** Reads what follows this number, or nothing if that is no instruction's. */
    static @Nullable Instruction read(int number, Decoder in) {
        return switch (number) {
            case 22 -> new Verify(in.text(), Head.read(in));
            case 40 -> new Trace(in.text(), in.text());
            case 41 -> new Cut(BarrierQuery.read(in));
            case 42 -> new OfRecovery(RecoveryQuery.read(in));
            case 43 -> new AdmitAhead(in.text(), in.flag() ? Order.read(in) : null);
            case 51 -> new Settle(ManualSettlement.read(in), in.remaining() == 0 ? null : Act.read(in));
            case 52 -> new Brief(Briefing.read(in));
            case 53 -> new Refused(Briefing.Refusal.read(in));
            case 59 -> new DateCalls();
            default -> null;
        };
    }
}
