package pay.tessaly.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A checkout's whole wait on nodes that are short of CPU, in the virtual time of a {@link LoopModel}. */
class FullLoopTest {
    private static LoopModel selling(int legs, double load) {
        LoopModel node = new LoopModel(1000, 1, legs);
        node.offer(load, 15_000);
        return node;
    }

    @ParameterizedTest
    @CsvSource({"4, 2, 500", "50, 2, 750", "50, 5, 750"})
    void deepOverloadKeepsTheWaitShortAndTheSaleGoing(int legs, double load, double p99Ms) {
        LoopModel node = selling(legs, 0.7);
        node.offer(load, 10_000);
        LoopModel.Result lasting = node.offer(load, 20_000);

        assertThat(lasting.addedP99Ms()).isLessThan(p99Ms);
        assertThat(lasting.finishedPerS()).isGreaterThan(0.9 * node.capacityPerS());
    }

    @ParameterizedTest
    @CsvSource({"1.1, 0", "2, 0", "2, 80"})
    void refusalsEndOnceTheRefusedHaveTriedAgain(double load, long diskMs) {
        LoopModel node = selling(4, 0.7);
        node.slowDiskTo(diskMs);
        node.offer(load, 30_000);
        node.offer(0.8, 8000);

        assertThat(node.offer(0.8, 10_000).refusedShare()).isZero();
    }

    @Test
    void aShortStepBeyondTheCapacityIsCarried() {
        LoopModel node = selling(4, 0.75);

        assertThat(node.offer(1.6 * 0.75, 2000).refusedShare()).isZero();
        assertThat(node.offer(0.75, 10_000).refusedShare()).isZero();
    }

    @Test
    void aLongStallIsNoDeepOverload() {
        LoopModel node = selling(4, 0.8);
        node.stall(1000);
        node.offer(0.8, 2000);

        assertThat(node.offer(0.8, 10_000).refusedShare()).isZero();
    }
}
