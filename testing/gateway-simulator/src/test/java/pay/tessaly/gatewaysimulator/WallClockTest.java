package pay.tessaly.gatewaysimulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class WallClockTest {
    @Test
    void aDelayedReadingDoesNotLeaveItBehind() {
        AtomicBoolean first = new AtomicBoolean(true);
        WallClock clock = WallClock.start(() -> Instant.now().minusSeconds(first.getAndSet(false) ? 60 : 0));
        long beforeMs = System.currentTimeMillis();
        assertThat(clock.nowUs() / 1000).isBetween(beforeMs - 1000, System.currentTimeMillis() + 1000);
    }
}
