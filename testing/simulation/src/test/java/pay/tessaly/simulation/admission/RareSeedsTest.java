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

    @Test
    void pollsOfPendingPayoutsKeepNoCheckoutOut() {
        expectToPass("pending-payouts", 2071);
    }

    @Test
    void aBurstOfCapturesKeepsNoCheckoutOut() {
        expectToPass("capture-burst", 2056);
    }

    @Test
    void anOverloadThatHasEndedDoesNotMakeStraysPassForOne() {
        expectToPass("stray-refusals", 2143);
    }

    @Test
    void aRunDoesNotFloodASmallGateway() {
        expectToPass("payout-run", 2024);
    }

    @Test
    @ExpectedToFail(value = "slowest-answers-miss-the-minute", withExceptions = AssertionError.class)
    void everyCheckoutEndsInTimeAtAGatewayThatStaysSlow() {
        expectToPass("slow-gateway", 2015, "not completed");
    }

    private static void expectToPass(String name, long seed) {
        assertThat(failure(Suites.named(name), seed, "")).isEmpty();
    }

    private static void expectToPass(String name, long seed, String symptom) {
        Suite suite = Suites.named(name);
        Optional<String> failure = failure(suite, seed, symptom)
                .or(() -> LongStream.rangeClosed(seed + 1, seed + SPARE_SEEDS)
                        .parallel()
                        .mapToObj(spare -> failure(suite, spare, symptom))
                        .filter(Optional::isPresent)
                        .findAny()
                        .flatMap(found -> found));
        assertThat(failure).isEmpty();
    }

    private static Optional<String> failure(Suite suite, long seed, String symptom) {
        return Optional.of(suite.run(seed, null))
                .filter(result -> result.violation() != null)
                .map(Suite.Result::describeFailure)
                .filter(text -> text.contains(symptom));
    }
}
