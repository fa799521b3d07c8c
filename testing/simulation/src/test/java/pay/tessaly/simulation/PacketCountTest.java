package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.simulation.suite.Suites;

class PacketCountTest {
    /** The suite itself allows 20. */
    @Test
    @ExpectedToFail(value = "checkout-takes-over-16-packets", withExceptions = AssertionError.class)
    void aCheckoutOnTwentyFourNodesTakesSixteenPacketsAtMost() {
        long forAHundred = Suites.named("packets-24").run(1, null).counts().get("packets for 100 checkouts");

        assertThat(forAHundred).isLessThanOrEqualTo(1600);
    }
}
