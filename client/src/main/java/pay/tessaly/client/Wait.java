package pay.tessaly.client;

import java.time.Duration;
import java.util.Set;

/** How long a call waits for its checkout, refund or payout to get further. When the time is up, it returns it as it is. */
public record Wait(Duration limit, boolean endsWhenAuthorized) {
    /** Returns as soon as the request is saved. */
    public static final Wait NONE = untilFinal(Duration.ZERO);

    private static final Set<String> OPEN =
            Set.of("pending", "requires_action", "requires_payment_method", "authorized", "compensating");

    public Wait {
        if (limit.isNegative()) {
            throw new IllegalArgumentException("a wait can't be negative");
        }
        limit = Retries.countable(limit);
    }

    public static Wait untilFinal(Duration limit) {
        return new Wait(limit, false);
    }

    /** For a checkout: until its authorization is decided. */
    public static Wait untilAuthorized(Duration limit) {
        return new Wait(limit, true);
    }

    public boolean isOverAt(String status) {
        return endsWhenAuthorized
                ? status.equals("authorized") || status.equals("compensating") || !OPEN.contains(status)
                : !OPEN.contains(status);
    }

    String query(Duration hold) {
        return query(hold, endsWhenAuthorized ? "&until=authorized" : "");
    }

    static String queryUntilAction(Duration hold) {
        return query(hold, "&until=action");
    }

    private static String query(Duration hold, String until) {
        return hold.isZero() ? "" : "?wait=" + hold.toMillis() / 1000.0 + until;
    }
}
