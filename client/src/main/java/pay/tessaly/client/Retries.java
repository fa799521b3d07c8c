package pay.tessaly.client;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ThreadLocalRandom;

/**
 * How hard a call tries.
 *
 * @param deadline how long a call may take to get a definite answer, over all its attempts
 * @param attemptTimeout how long one node may stay silent before the next is tried
 * @param firstPause the bound on the first pause between attempts; it doubles up to {@code maxPause}
 * @param outlastsOutage whether to keep trying when no node accepts a connection
 */
public record Retries(
        Duration deadline, Duration attemptTimeout, Duration firstPause, Duration maxPause, boolean outlastsOutage) {
    public static final Retries DEFAULT = new Retries(
            Duration.ofSeconds(30), Duration.ofSeconds(5), Duration.ofMillis(100), Duration.ofSeconds(3), true);

    public Retries {
        if (!(deadline.isPositive()
                && attemptTimeout.isPositive()
                && firstPause.isPositive()
                && maxPause.isPositive())) {
            throw new IllegalArgumentException("the deadline, the timeout and the pauses must be positive");
        }
        deadline = countable(deadline);
        attemptTimeout = countable(attemptTimeout);
        firstPause = countable(firstPause);
        maxPause = countable(maxPause);
    }

    /** A caller may ask for "for ever". A few such times must still add up in nanoseconds. */
    static Duration countable(Duration asked) {
        Duration longest = ChronoUnit.DECADES.getDuration();
        return asked.compareTo(longest) > 0 ? longest : asked;
    }

    public Retries withDeadline(Duration newDeadline) {
        return new Retries(newDeadline, attemptTimeout, firstPause, maxPause, outlastsOutage);
    }

    /** For a tool that a person runs, where a wrong address is likelier than an outage. */
    public Retries quickWhenUnreachable() {
        return new Retries(deadline, attemptTimeout, firstPause, maxPause, false);
    }

    /** The jitter comes on top of Retry-After, or all who were refused together would come back together. */
    Duration pause(int failures, Duration retryAfter) {
        long boundNanos =
                (long) Math.min((double) maxPause.toNanos(), Math.scalb((double) firstPause.toNanos(), failures - 1));
        return retryAfter.plusNanos(ThreadLocalRandom.current().nextLong(boundNanos + 1));
    }
}
