package pay.tessaly.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RateControllerTest {
    private final RateController rate = new RateController(50, 50, false, RateController.MIN_PER_S);

    @Test
    void anOwnerThatWasCutOffTakesItsIdleTimeForNoCapacity() {
        observe(0, 1, false);
        for (int round = 0; round < 40; round++) {
            observe(0, 0, false);
        }

        for (int round = 0; round < 3; round++) {
            observe(15, 10, true);
            assertThat(rate.perS()).isGreaterThan(30);
        }
    }

    private void observe(int taken, int refused, boolean isOfMost) {
        rate.observe(new RateController.Round(200, taken, taken + refused, refused, 0, isOfMost));
    }
}
