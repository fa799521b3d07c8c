package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.simulation.suite.Suite;
import pay.tessaly.simulation.suite.Suites;

class SuitesTest {
    static Stream<Arguments> suites() {
        return Suites.ALL.stream().map(listed -> Arguments.of(listed.suite().name(), listed.quickSeeds()));
    }

    @ParameterizedTest(name = "{0}: {1} seeds")
    @MethodSource("suites")
    void keepsEveryPromise(String name, int seeds) {
        Suite suite = Suites.named(name);
        List<String> failures = LongStream.rangeClosed(1, seeds)
                .parallel()
                .mapToObj(seed -> suite.run(seed, null))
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
