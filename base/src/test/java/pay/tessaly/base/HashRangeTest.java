package pay.tessaly.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HashRangeTest {
    /** Stored data is found by it. */
    @Test
    void neverChanges() {
        assertThat(Stream.of("a", "s-17", "checkout-2027-000001").map(id -> HashRange.of(id, 1_000_000)))
                .containsExactly(344811, 423854, 574268);
    }

    @Test
    void spreadsSimilarIdsEvenlyAndSplitsRangesInTwo() {
        int[] counts = new int[12];
        for (int number = 0; number < 120_000; number++) {
            int range = HashRange.of("c" + number, counts.length);
            counts[range]++;
            assertThat(HashRange.of("c" + number, 2 * counts.length) / 2).isEqualTo(range);
        }
        assertThat(Arrays.stream(counts)).allMatch(count -> Math.abs(count - 10_000) < 400);
    }
}
