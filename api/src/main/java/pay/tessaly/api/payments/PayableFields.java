package pay.tessaly.api.payments;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Fields;
import pay.tessaly.money.journal.Deferral;

/** Reads when an order's legs become payable. */
final class PayableFields {
    static final String AT = "payable_at";
    static final String ON_RELEASE = "payable_on_release";

    /** A time may have passed, as in a late repeat. But a language's zero time is a mistake, and would pay at once. */
    private static final Instant EARLIEST = Instant.parse("2000-01-01T00:00:00Z");

    private static final Instant LATEST = Instant.parse("9999-01-01T00:00:00Z");

    private PayableFields() {}

    /** As {@link pay.tessaly.money.checkout.Order#withDeferrals} takes them. */
    static List<@Nullable Deferral> of(List<Fields> legs) {
        List<@Nullable Deferral> byLeg = new ArrayList<>(legs.size());
        boolean hasAny = false;
        for (Fields leg : legs) {
            byLeg.add(of(leg));
            hasAny |= byLeg.getLast() != null;
        }
        return hasAny ? byLeg : List.of();
    }

    /** A call releases a leg with a time too, so the flag adds nothing to a time. */
    private static @Nullable Deferral of(Fields leg) {
        boolean onRelease = leg.flag(ON_RELEASE);
        return leg.has(AT) ? new Deferral(timeMs(leg)) : onRelease ? Deferral.UNTIL_RELEASE : null;
    }

    private static long timeMs(Fields leg) {
        long atMs = leg.timeMs(AT, "a time such as 2027-01-31T09:30:00Z");
        if (atMs < EARLIEST.toEpochMilli() || atMs > LATEST.toEpochMilli()) {
            throw leg.invalid(AT, "must be in the years 2000 to 9998");
        }
        return atMs;
    }
}
