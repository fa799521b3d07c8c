package pay.tessaly.engine.connector;

import pay.tessaly.http.HttpDates;
import pay.tessaly.http.Response;

/**
 * The provider's time of day, from the {@code Date} of its answers and a node's steady clock. The provider dates its transactions, so a
 * node with a wrong time of day would skip some. It is never ahead, since a date is cut to the second and takes time to arrive.
 */
public final class ProviderClock {
    private static final long NO_DATE = -1;

    /** A date that is this much earlier than expected isn't just cut or slow, so one of the two clocks has drifted. */
    private static final long DRIFT_MS = 3000;

    private volatile long offsetMs = Long.MIN_VALUE / 2;

    void hear(Response answer, long steadyMs) {
        long dateMs = HttpDates.parse(answer.headers().get("date"), NO_DATE);
        long heardMs = dateMs - steadyMs;
        if (dateMs != NO_DATE && (heardMs > offsetMs || heardMs < offsetMs - DRIFT_MS)) {
            offsetMs = heardMs;
        }
    }

    /** Negative until the provider has answered. */
    long at(long steadyMs) {
        return steadyMs + offsetMs;
    }
}
