package pay.tessaly.load.history;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/**
 * Microseconds from the first arrival: the one clock of the history.
 *
 * @param skewUs how far the wall clocks of nodes and gateways may be from this machine's
 */
public record RunClock(long originNanos, long originEpochUs, long skewUs) {
    /** The time of something that hasn't happened. It is safe to add to and subtract from. */
    public static final long NEVER = Long.MAX_VALUE / 2;

    public static RunClock startingAt(long epochMs, long skewUs) {
        long nowEpochUs = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        return new RunClock(System.nanoTime() + (epochMs * 1000 - nowEpochUs) * 1000, epochMs * 1000, skewUs);
    }

    public long nowUs() {
        return (System.nanoTime() - originNanos) / 1000;
    }

    /** How far this machine's time of day has moved from the run's clock, as when it was stepped. */
    public long stepUs() {
        return fromEpochUs(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now())) - nowUs();
    }

    public long fromEpochUs(long epochUs) {
        return epochUs - originEpochUs;
    }

    public static String show(long timeUs) {
        return String.format(Locale.ROOT, "%.3f s", timeUs / 1e6);
    }
}
