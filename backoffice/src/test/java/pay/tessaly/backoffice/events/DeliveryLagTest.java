package pay.tessaly.backoffice.events;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeliveryLagTest {
    private final DeliveryLag lag = new DeliveryLag();

    @Test
    void aBusyReceiverThatIsASecondBehindLagsASecond() {
        for (long second = 1; second <= 100; second++) {
            lag.note(second * 1000, second * 50, (second - 1) * 50 - 1);
        }
        assertThat(lag.lagMs(100_000)).isEqualTo(1000);
    }

    @Test
    void aDayOfOutageIsMeasuredAsItIsWorkedOff() {
        long day = 86_400;
        for (long second = 0; second <= day; second++) {
            lag.note(second * 1000, second + 1, 0);
        }
        assertThat(lag.lagMs(day * 1000)).isEqualTo(day * 1000);
        lag.note(day * 1000, day + 1, day / 2);
        assertThat(lag.lagMs(day * 1000)).isBetween(day * 490, day * 500);
        lag.note(day * 1000, day + 1, day + 1);
        assertThat(lag.lagMs(day * 1000)).isZero();
    }
}
