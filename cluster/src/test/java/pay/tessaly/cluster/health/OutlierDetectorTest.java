package pay.tessaly.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cluster.health.HealthReport.HEALTHY;
import static pay.tessaly.cluster.health.OutlierDetector.CONFIRM_MS;
import static pay.tessaly.cluster.health.OutlierDetector.MIN_HOLD_MS;

import java.util.List;
import org.junit.jupiter.api.Test;

class OutlierDetectorTest {
    private static final long TICK_MS = 500;
    private static final HealthReport LOW_DISK = failing("disk");

    private final NodeHealth health = new NodeHealth();
    private final OutlierDetector detector = new OutlierDetector(health, 0);
    private long nowMs;

    private static HealthReport failing(String check) {
        return new HealthReport(false, List.of(new HealthReport.Failure(check, "")));
    }

    private boolean isImpairedAfter(long durationMs, HealthReport... peers) {
        for (long untilMs = nowMs + durationMs; nowMs < untilMs; ) {
            nowMs += TICK_MS;
            detector.update(List.of(peers), nowMs);
        }
        return health.isImpaired();
    }

    @Test
    void aNodeThatFailsAloneIsImpairedUntilItHasPassedForAWhile() {
        health.fail("disk", "low");
        assertThat(isImpairedAfter(CONFIRM_MS, HEALTHY, HEALTHY)).isTrue();
        assertThat(health.whyNotReady()).isEqualTo("low");
        health.pass("disk");
        assertThat(isImpairedAfter(MIN_HOLD_MS - TICK_MS, HEALTHY, HEALTHY)).isTrue();
        assertThat(isImpairedAfter(TICK_MS, HEALTHY, HEALTHY)).isFalse();
    }

    @Test
    void sharedTroubleImpairsNobodyThoughItReachesOneNodeFirst() {
        health.fail("disk", "low");
        assertThat(isImpairedAfter(CONFIRM_MS - TICK_MS, HEALTHY, HEALTHY)).isFalse();
        assertThat(isImpairedAfter(60_000, LOW_DISK, HEALTHY)).isFalse();
        assertThat(isImpairedAfter(60_000, LOW_DISK, LOW_DISK)).isFalse();
        assertThat(health.whyNotReady()).isEmpty();
    }

    @Test
    void theLastNodesInStateMachineStayThere() {
        health.fail("disk", "low");
        assertThat(isImpairedAfter(CONFIRM_MS, HEALTHY, HEALTHY)).isTrue();
        assertThat(isImpairedAfter(60_000, LOW_DISK, HEALTHY)).isTrue();
        assertThat(isImpairedAfter(MIN_HOLD_MS, failing("clock"), failing("slow")))
                .isFalse();
    }

    @Test
    void atMostHalfOfTheNodesGiveUpTheirLeadersForSlowness() {
        health.fail("slow_cpu", "slow");
        assertThat(isImpairedAfter(60_000, failing("slow_disk"), HEALTHY)).isFalse();
        assertThat(isImpairedAfter(60_000, new HealthReport(true, List.of()), HEALTHY))
                .isFalse();
        assertThat(isImpairedAfter(CONFIRM_MS, failing("slow_disk"), HEALTHY, HEALTHY))
                .isTrue();
    }

    @Test
    void eachRelapseDoublesTheWait() {
        for (long holdMs = MIN_HOLD_MS; holdMs <= OutlierDetector.MAX_HOLD_MS; holdMs *= 2) {
            health.fail("slow", "slow");
            assertThat(isImpairedAfter(CONFIRM_MS, HEALTHY, HEALTHY)).isTrue();
            health.pass("slow");
            assertThat(isImpairedAfter(holdMs - TICK_MS, HEALTHY, HEALTHY)).isTrue();
            assertThat(isImpairedAfter(TICK_MS, HEALTHY, HEALTHY)).isFalse();
        }
    }

    @Test
    void aCheckThatMustPassAtStartIsNotExcusedByPeers() {
        health.requireAtStart("key");
        assertThat(health.whyNotReady()).contains("key");
        health.fail("key", "refused");
        assertThat(isImpairedAfter(60_000, failing("key"), failing("key"))).isFalse();
        assertThat(health.whyNotReady()).isEqualTo("refused");
        assertThat(isImpairedAfter(CONFIRM_MS, failing("key"), HEALTHY)).isTrue();
    }
}
