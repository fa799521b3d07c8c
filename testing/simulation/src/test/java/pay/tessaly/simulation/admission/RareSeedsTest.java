package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.simulation.suite.Suite;
import pay.tessaly.simulation.suite.Suites;

/** Bugs that only a few seeds of a suite have shown. */
class RareSeedsTest {
    /** A seed may play another run once the code changes. If it then passes, this many of the next are tried. */
    private static final int SPARE_SEEDS = 600;

    /** All of these are played, at some seconds of CPU each. After a change to the gateway's budget, give {@code -Dspare.seeds=600}. */
    private static final int SPARE_SEEDS_ONCE_FIXED = Integer.getInteger("spare.seeds", 30);

    @Test
    void pollsOfPendingPayoutsKeepNoCheckoutOut() {
        expectFixed("pending-payouts", 2071, "of the checkouts were accepted");
    }

    @Test
    void aBurstOfCapturesKeepsNoCheckoutOut() {
        expectFixed("capture-burst", 2056, "of the checkouts were accepted");
    }

    @Test
    void anOverloadThatHasEndedDoesNotMakeStraysPassForOne() {
        expectFixed("stray-refusals", 2143, "of the checkouts were accepted");
    }

    @Test
    void aRunDoesNotFloodASmallGateway() {
        expectFixed("payout-run", 2024, "the gateway refused");
    }

    @Test
    @ExpectedToFail(value = "slowest-answers-miss-the-minute", withExceptions = AssertionError.class)
    void everyCheckoutEndsInTimeAtAGatewayThatStaysSlow() {
        expectToPass("slow-gateway", 2015, "not completed");
    }

    @Test
    void aSoleSaleJustAfterASwitchIsConfirmed() {
        expectFixed("trailing-stories", 9_300_008, "second?wait=9 got no answer");
    }

    @Test
    void aCutInTheMiddleOfARoundOfPingsIsNoticedInTime() {
        assertThat(failure(Suites.named("cut-off"), 61_003_542, "")).isEmpty();
    }

    private static void expectFixed(String name, long seed, String symptom) {
        Suite suite = Suites.named(name);
        assertThat(failure(suite, seed, "").or(() -> failureAfter(suite, seed, SPARE_SEEDS_ONCE_FIXED, symptom)))
                .isEmpty();
    }

    private static void expectToPass(String name, long seed, String symptom) {
        Suite suite = Suites.named(name);
        assertThat(failure(suite, seed, symptom).or(() -> failureAfter(suite, seed, SPARE_SEEDS, symptom)))
                .isEmpty();
    }

    private static Optional<String> failureAfter(Suite suite, long seed, int spares, String symptom) {
        return LongStream.rangeClosed(seed + 1, seed + spares)
                .parallel()
                .mapToObj(spare -> failure(suite, spare, symptom))
                .flatMap(Optional::stream)
                .findAny();
    }

    private static Optional<String> failure(Suite suite, long seed, String symptom) {
        return Optional.of(suite.run(seed, null))
                .filter(result -> result.violation() != null)
                .map(Suite.Result::describeFailure)
                .filter(text -> text.contains(symptom));
    }
}
