package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SharedDiskTest {
    /** As long as a killed leader may cost. */
    private static final long MAX_STALL_MS = 2000;

    private static final int SEEDS = 21;
    private static List<Long> restartStallsMs;

    @BeforeAll
    static void restartWithEachSeed() {
        restartStallsMs = LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .map(seed -> new SharedDisk(seed).longestStallMs(false))
                .sorted()
                .boxed()
                .toList();
    }

    @Test
    void mostRestartsStopNoPayments() {
        assertThat(restartStallsMs.get(SEEDS / 2))
                .as("the median of %s", restartStallsMs)
                .isLessThan(MAX_STALL_MS);
    }

    @Test
    void noRestartStopsPayments() {
        assertThat(restartStallsMs).allMatch(stallMs -> stallMs < MAX_STALL_MS);
    }

    @Test
    void aNodeThatIsRebuiltStopsNoPayments() {
        assertThat(LongStream.rangeClosed(1, SEEDS)
                        .noneMatch(seed -> new SharedDisk(seed).longestStallMs(true) >= MAX_STALL_MS))
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "rebuild-stalls-payments", withExceptions = AssertionError.class)
    void evenOnADeviceThatIsTenTimesSlower() {
        assertThat(new SharedDisk(1, 100).longestStallMs(true)).isLessThan(MAX_STALL_MS);
    }
}
