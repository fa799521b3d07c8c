package pay.tessaly.gatewaysimulator;

import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.stream.LongStream;

/** Wall time that is read once and then follows the monotonic clock, so that it never steps back. */
record WallClock(long offsetUs) {
    private static final int READINGS = 5;

    static WallClock start() {
        return start(InstantSource.system());
    }

    /** A delay between the two clocks' readings would leave this one behind for good, so the best of a few is taken. */
    static WallClock start(InstantSource wall) {
        return new WallClock(LongStream.generate(
                        () -> ChronoUnit.MICROS.between(Instant.EPOCH, wall.instant()) - System.nanoTime() / 1000)
                .limit(READINGS)
                .max()
                .orElseThrow());
    }

    long nowUs() {
        return offsetUs + System.nanoTime() / 1000;
    }
}
