package pay.tessaly.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundPacerTest {
    private boolean isTicking;
    private final RoundPacer pacer = new RoundPacer(0, () -> isTicking);
    private long nowMs;

    private void round(long tookMs) {
        nowMs += tookMs;
        pacer.onFinished(nowMs - tookMs, nowMs);
    }

    @Test
    void farApartRoundsLeaveAtATenthOfTheRoundTrip() {
        round(50);
        pacer.onSent(nowMs);

        assertThat(pacer.waitMs(1, nowMs + 1)).isEqualTo(4);
        assertThat(pacer.waitMs(1, nowMs + 5)).isZero();
        assertThat(pacer.waitMs(RoundPacer.MAX_IN_FLIGHT, nowMs + 5)).isEqualTo(RoundPacer.NEVER);
    }

    @Test
    void roundsThatAreLongFromLoadDoNotOverlap() {
        for (int round = 0; round < 1000; round++) {
            round(round % 50 == 0 ? 8 : 15 + round % 60);

            assertThat(pacer.waitMs(1, nowMs)).isEqualTo(RoundPacer.NEVER);
            assertThat(pacer.waitMs(0, nowMs)).isZero();
        }
    }

    @Test
    void aReactorThatKeepsUpWithItsTicksHasTwoRoundsInFlight() {
        round(4);
        isTicking = true;
        assertThat(pacer.waitMs(1, nowMs)).isZero();
        assertThat(pacer.waitMs(2, nowMs)).isEqualTo(RoundPacer.NEVER);

        isTicking = false;
        assertThat(pacer.waitMs(1, nowMs)).isEqualTo(RoundPacer.NEVER);
    }

    @Test
    void queuesEndTheOverlapUntilTheyHaveDrained() {
        round(30);
        round(60);
        assertThat(pacer.overlaps()).isFalse();

        round(35);
        assertThat(pacer.overlaps()).isTrue();
    }

    @Test
    void aNetworkThatHasBecomeLongIsNoticed() {
        round(1);
        while (nowMs < 10_100) {
            round(30);
        }

        assertThat(pacer.overlaps()).isTrue();
    }
}
