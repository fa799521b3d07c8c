package pay.tessaly.money.saga;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;

/**
 * Names one operation among those of all gateways. Its id alone doesn't, since each gateway numbers its own, and nor does its
 * seller, whom several may pay. But a checkout's money moves at one gateway, and so does a payout's. Unlike that gateway, the
 * payment is known from the operation's reference, even to a restored shard that has lost it.
 *
 * @param owner see {@link OperationRef#owner}. It is empty for an operation without one of the cluster's references
 * @param payout the id of the seller's payout, or empty
 */
public record OperationName(String owner, String payout, String id) {
    public static OperationName of(@Nullable OperationRef ref, String id) {
        return ref == null
                ? new OperationName("", "", id)
                : new OperationName(ref.owner(), ref.kind() == OperationRef.Kind.PAYOUT ? ref.part() : "", id);
    }

    public static OperationName ofCheckout(String checkout, String id) {
        return new OperationName(checkout, "", id);
    }

    /** As a shard at this level stores it. Below V0_6 that is under its owner, whichever payout it is of. */
    public OperationName storedAt(FeatureLevel level) {
        return payout.isEmpty() || level.atLeast(FeatureLevel.V0_6) ? this : new OperationName(owner, "", id);
    }

    /** The key of its checkout or payout. */
    public String payment() {
        return payout.isEmpty() ? owner : Saga.key(owner, payout);
    }
}
