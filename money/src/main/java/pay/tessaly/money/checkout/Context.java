package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.saga.Effects;

/** What a saga may use while one command is applied. */
record Context(long nowMs, Outbox outbox, Effects effects, Clawbacks clawbacks, FeatureLevel level, int restores) {
    boolean isRestored() {
        return restores > 0;
    }

    /** Whether legs keep their {@link LegPast}. */
    boolean keepsPast() {
        return isRestored() && level.atLeast(FeatureLevel.V0_5);
    }

    /** Leaves a checkout's time of change as it is. */
    Context timeless() {
        return new Context(0, outbox, effects, clawbacks, level, restores);
    }

    void post(Entry entry, @Nullable Checkout waiting) {
        outbox.add(level.atLeast(FeatureLevel.V0_7) ? entry.placedAt(placedAtMs(entry, waiting)) : entry, waiting);
        effects.queued();
    }

    /**
     * The ledger needs this time to find a deferred leg's funds, so every entry that may be the first to change them gets it. A
     * refund's outcome never is, and its command doesn't enclose the checkout.
     */
    private long placedAtMs(Entry entry, @Nullable Checkout waiting) {
        boolean mayBeFirst = switch (entry.kind()) {
            case SALE -> entry.deferral() != null;
            case REFUND_RESERVED -> true;
            case REFUND_PAID, REFUND_FAILED -> false;
            default -> entry.changeOf(Account.PAYABLE) != 0;
        };
        if (!mayBeFirst) {
            return 0;
        }
        Checkout checkout =
                waiting != null ? waiting : (Checkout) requireNonNull(clawbacks.shard.find(entry.checkout()));
        boolean isDeferred = entry.deferral() != null
                || checkout.order().deferral(checkout.order().legOf(entry.seller())) != null;
        return isDeferred ? checkout.createdAtMs() : 0;
    }
}
