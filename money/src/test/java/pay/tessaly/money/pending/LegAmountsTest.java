package pay.tessaly.money.pending;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import org.junit.jupiter.api.Test;

class LegAmountsTest {
    /** What {@code verify} allows on a node with the default heap. */
    private static final long USUAL_BYTES = (2200L << 20) / 10;

    @Test
    void aPassTakesAsManyLegsAsItsMemoryHolds() {
        assertThat(passesFor(10_000_000, USUAL_BYTES)).isOne();
        assertThat(passesFor(1_000_000, USUAL_BYTES / 100)).isBetween(8, 12);
    }

    @Test
    void amountsBeyondAnIntAreCompared() {
        LegAmounts amounts = new LegAmounts(USUAL_BYTES);
        amounts.add(keyOf(1), 1L << 50);
        amounts.add(keyOf(1), -5);

        assertThat(amounts.excessOver(keyOf(1), (1L << 50) - 5)).isZero();
        assertThat(amounts.excessOver(keyOf(1), 1L << 50)).isEqualTo(-5);
        assertThat(amounts.excessOver(keyOf(1), (1L << 50) - 5 + (1L << 32))).isNotZero();
    }

    /** Each leg must be compared in exactly one of them. */
    private static int passesFor(int legs, long maxBytes) {
        LegAmounts amounts = new LegAmounts(maxBytes);
        int passes = 0;
        long compared = 0;
        do {
            passes++;
            for (int leg = 0; leg < legs; leg++) {
                amounts.add(keyOf(leg), 7);
            }
            for (int leg = 0; leg < legs; leg++) {
                compared += amounts.excessOver(keyOf(leg), 6);
            }
        } while (amounts.startNextPass());
        assertThat(compared).isEqualTo(legs);
        return passes;
    }

    private static LegAmounts.Key keyOf(long leg) {
        return new LegAmounts.Key(HashCommon.murmurHash3(leg), HashCommon.mix(leg));
    }
}
