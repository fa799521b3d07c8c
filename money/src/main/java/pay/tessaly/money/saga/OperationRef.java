package pay.tessaly.money.saga;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Names one attempt at one gateway operation. The idempotency key is made from it, so it holds nothing about who
 * sends the call.
 *
 * @param owner the checkout, or for a payout the seller: the id that picks the shard
 * @param part the seller of a capture or reversal, the id of a refund or payout, the number of a later payment attempt,
 *     otherwise empty
 */
public record OperationRef(Kind kind, String owner, String part, int attempt) implements Encodable {
    /** A reversal is the refund that compensation makes. */
    public enum Kind {
        AUTHORIZATION,
        CAPTURE,
        VOID,
        REVERSAL,
        REFUND,
        PAYOUT;

        public static final List<Kind> ALL = List.of(values());
    }

    /** The key of the saga that makes the call. */
    public String sagaKey() {
        return switch (kind) {
            case AUTHORIZATION, CAPTURE, VOID, REVERSAL -> owner;
            case REFUND, PAYOUT -> Saga.key(owner, part);
        };
    }

    /** Unlike an enum's own hash, this is the same in every run, and so is the order of a map. */
    @Override
    public int hashCode() {
        return 31 * (31 * owner.hashCode() + part.hashCode()) + kind.ordinal() + attempt;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof OperationRef that
                && kind == that.kind
                && attempt == that.attempt
                && owner.equals(that.owner)
                && part.equals(that.part);
    }

    @Override
    public void write(Encoder out) {
        out.choice(kind).text(owner).text(part).number(attempt);
    }

    public static OperationRef read(Decoder in) {
        return new OperationRef(in.choice(Kind.ALL), in.text(), in.text(), in.count());
    }
}
