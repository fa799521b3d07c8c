package pay.tessaly.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentIdsTest {
    @ParameterizedTest
    @ValueSource(ints = {10, 5000, 200_000, 3_000_000})
    void knowsNearlyAllOfTheLatestAndNextToNoOthers(int count) {
        RecentIds ids = new RecentIds();
        IntStream.range(0, count).forEach(number -> ids.add("order-" + number, number / 8));
        int latest = Math.min(count, 200_000);

        assertThat(known(ids, count - latest, count)).isGreaterThanOrEqualTo(Math.round(0.999 * latest));
        assertThat(known(ids, count, count + 100_000)).isLessThan(20);
    }

    private static long known(RecentIds ids, int from, int to) {
        return IntStream.range(from, to)
                .filter(number -> ids.mayHave("order-" + number))
                .count();
    }
}
