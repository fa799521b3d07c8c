package pay.tessaly.gateway;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Wall time that is read once and then follows the monotonic clock, so that it never steps back. */
record WallClock(long offsetUs) {
    static WallClock start() {
        return new WallClock(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000);
    }

    long nowUs() {
        return offsetUs + System.nanoTime() / 1000;
    }
}
