package pay.tessaly.load.traffic;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import pay.tessaly.load.history.RunClock;

/** Reads RFC 3339 times on one thread. A full parse costs as much as a whole answer, so the minute is remembered. */
final class Timestamps {
    private static final int MINUTE_LENGTH = "2026-01-01T00:00:".length();
    private static final int USUAL_LENGTH = "2026-01-01T00:00:00.000Z".length();

    private final RunClock clock;
    private String minute = "none yet";
    private long minuteUs;

    Timestamps(RunClock clock) {
        this.clock = clock;
    }

    long parseUs(String text) {
        if (text.length() != USUAL_LENGTH || !text.endsWith("Z")) {
            return parseInFull(text);
        }
        if (!text.startsWith(minute)) {
            minuteUs = parseInFull(text.substring(0, MINUTE_LENGTH) + "00Z");
            minute = text.substring(0, MINUTE_LENGTH);
        }
        return minuteUs
                + Integer.parseInt(text, MINUTE_LENGTH, MINUTE_LENGTH + 2, 10) * 1_000_000L
                + Integer.parseInt(text, MINUTE_LENGTH + 3, USUAL_LENGTH - 1, 10) * 1000L;
    }

    private long parseInFull(String text) {
        return clock.fromEpochUs(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(text)));
    }
}
