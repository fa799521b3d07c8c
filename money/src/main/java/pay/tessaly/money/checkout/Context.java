package pay.tessaly.money.checkout;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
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
        outbox.add(entry, waiting);
        effects.queued();
    }
}
