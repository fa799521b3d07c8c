package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.simulation.suite.Suite;
import pay.tessaly.simulation.suite.Suites;

class SuitesTest {
    @AutoClose
    private static final ExecutorService CORES =
            Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());

    /** Starts every run at once, since many suites have fewer seeds than the machine has cores. */
    static List<Arguments> suites() {
        return Suites.ALL.stream()
                .map(listed -> Arguments.argumentSet(
                        listed.suite().name(),
                        LongStream.rangeClosed(1, listed.quickSeeds())
                                .mapToObj(seed -> CompletableFuture.supplyAsync(
                                        () -> listed.suite().run(seed, null), CORES))
                                .toList()))
                .map(Arguments.class::cast)
                .toList();
    }

    @ParameterizedTest(name = "{argumentSetName}")
    @MethodSource("suites")
    void keepsEveryPromise(List<CompletableFuture<Suite.Result>> runs) {
        List<String> failures = runs.stream()
                .map(CompletableFuture::join)
                .filter(result -> result.violation() != null)
                .map(Suite.Result::describeFailure)
                .toList();
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSeedRepeatsExactly(long seed) {
        Suite suite = Suites.named("faults");
        List<String> first = new ArrayList<>();
        List<String> second = new ArrayList<>();
        long fingerprint = suite.run(seed, first::add).fingerprint();

        assertThat(suite.run(seed, second::add).fingerprint()).isEqualTo(fingerprint);
        assertThat(second).hasSizeGreaterThan(100).isEqualTo(first);
        assertThat(suite.run(seed, null).fingerprint()).as("without a trace").isEqualTo(fingerprint);
        assertThat(suite.run(-seed, null).fingerprint()).as("another seed").isNotEqualTo(fingerprint);
    }
}
