package pay.tessaly.money.checkout;

import org.jspecify.annotations.Nullable;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Split;

/**
 * Who bears one refund, and who gets it. That is fixed when it is reserved.
 *
 * @param split its amount is gross
 * @param funding what goes back to the leg's sources. The card gets the rest
 * @param usual the fee and tax that it would have had, if its client gave an {@link Allocation}. Otherwise null
 */
public record RefundShares(
        Split split,
        Funding funding,
        long platformShare,
        @Nullable Split usual) {
    static RefundShares of(Split split) {
        return new RefundShares(split, Funding.NONE, 0, null);
    }

    public long card() {
        return split.amount() - funding.total();
    }

    boolean isAllocated() {
        return usual != null;
    }

    /** A request that would have come to these shares. */
    Allocation asked() {
        return usual == null
                ? Allocation.USUAL
                : new Allocation(
                        split.fee() == usual.fee() ? Allocation.UNSET : split.fee(),
                        split.tax() == usual.tax() ? Allocation.UNSET : split.tax(),
                        platformShare);
    }

    /** Whether a request would have come to the same. So a repeat may spell a default out. */
    boolean followFrom(long amount, Allocation asked) {
        return amount == split.amount()
                && asked.platformShare() == platformShare
                && asked.applyTo(usual == null ? split : usual).equals(split);
    }

    static RefundShares allocate(Split usual, Funding funding, Allocation asked) {
        return new RefundShares(asked.applyTo(usual), funding, asked.platformShare(), asked.isUsual() ? null : usual);
    }
}
