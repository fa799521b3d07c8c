package pay.tessaly.load.history;

import static pay.tessaly.load.history.RunClock.NEVER;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.load.plan.MarketOrder;

/** What the client of one marketplace order sent and was told. One worker writes it, and the audit reads it afterwards. */
public final class OrderHistory {
    public static final class Leg {
        /** When its capture or cancel, and its release, were first sent without being refused. */
        public long askedUs = NEVER;

        public long releasedUs = NEVER;
        public long seenEndedUs = NEVER;

        /** The final status of its own refund, or empty. */
        public String refund = "";
    }

    private MarketOrder order;
    private final Findings findings;
    private final List<Leg> legs;
    private @Nullable ShownOrder shown;
    private long seenFinalUs = NEVER;

    /** When the shopper answered the challenge. */
    public long challengedUs = NEVER;

    /** The final status of the refund of all that remained, or empty. */
    public String fullRefund = "";

    public OrderHistory(MarketOrder order, Findings findings) {
        this.order = order;
        this.findings = findings;
        legs = Stream.generate(Leg::new).limit(order.legs().size()).toList();
    }

    /** @param known what {@link #shown} was when the request was sent */
    public void see(ShownOrder now, @Nullable ShownOrder known, long nowUs) {
        if (known != null && !now.mayFollow(known)) {
            broken(Promise.FORWARD, "was shown as " + now + " after " + known);
        }
        if (shown == null || now.version() >= shown.version()) {
            shown = now;
        }
        seenFinalUs = now.isFinal() ? Math.min(seenFinalUs, nowUs) : seenFinalUs;
        for (int leg = 0; leg < legs.size(); leg++) {
            if (now.legs().get(leg).hasEnded()) {
                legs.get(leg).seenEndedUs = Math.min(legs.get(leg).seenEndedUs, nowUs);
            }
        }
    }

    public void broken(Promise promise, String facts) {
        findings.broken(promise, "order " + order.id() + ' ' + facts);
    }

    /** Its client has been told that the leg can't be charged, and so doesn't ship it. */
    public void drop(int leg) {
        order = order.dropping(leg);
    }

    public MarketOrder order() {
        return order;
    }

    public Leg leg(int leg) {
        return legs.get(leg);
    }

    /** The answer with the highest version, or null if there was none. */
    public @Nullable ShownOrder shown() {
        return shown;
    }

    public long seenFinalUs() {
        return seenFinalUs;
    }
}
