package pay.tessaly.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A checkout's whole wait on nodes that are short of CPU, in the virtual time of a {@link LoopModel}. */
class FullLoopTest {
    private static LoopModel selling(double load) {
        LoopModel node = new LoopModel(1000, 60, 120);
        node.offer(load, 15_000);
        return node;
    }

    @Test
    void deepOverloadKeepsTheSaleGoingAndItsRefusalsEndWithIt() {
        LoopModel node = selling(0.7);
        node.offer(2, 10_000);
        assertThat(node.offer(2, 20_000).finishedPerS()).isGreaterThan(0.9 * node.capacityPerS());

        node.offer(0.8, 8000);
        assertThat(node.offer(0.8, 10_000).refusedShare()).isZero();
    }

    @Test
    @ExpectedToFail(value = "deep-overload-costs-a-fifth", withExceptions = AssertionError.class)
    void fiveTimesTheCapacityCostsOnlyTheExcess() {
        LoopModel node = selling(0.7);
        node.offer(5, 10_000);

        assertThat(node.offer(5, 20_000).finishedPerS()).isGreaterThan(0.9 * node.capacityPerS());
    }

    /** Such a node finishes 110 orders a second, and could save many times as many. */
    @Test
    void aSlowNodeWithLargeOrdersTakesNoMoreThanItFinishes() {
        LoopModel node = new LoopModel(1000, 400, 8000);
        node.offer(0.7, 15_000);
        node.offer(5, 20_000);
        LoopModel.Result lasting = node.offer(5, 20_000);

        assertThat(lasting.addedP99Ms()).isLessThan(6000);
        assertThat(lasting.finishedPerS()).isGreaterThan(0.9 * node.capacityPerS());
        node.offer(0.7, 15_000);
        assertThat(node.offer(0.7, 10_000).refusedShare()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {70, 80})
    void refusalsEndThoughTheDiskHasSlowed(int diskMs) {
        LoopModel node = selling(0.7);
        node.slowDiskTo(diskMs);
        node.offer(2, 30_000);
        node.offer(0.8, 8000);

        assertThat(node.offer(0.8, 10_000).refusedShare()).isZero();
    }

    @Test
    void aShortStepBeyondTheCapacityIsCarried() {
        LoopModel node = selling(0.75);

        assertThat(node.offer(1.6 * 0.75, 2000).refusedShare()).isZero();
        assertThat(node.offer(0.75, 10_000).refusedShare()).isZero();
    }

    @Test
    void aLongStallIsNoDeepOverload() {
        LoopModel node = selling(0.8);
        node.stall(1000);
        node.offer(0.8, 2000);

        assertThat(node.offer(0.8, 10_000).refusedShare()).isZero();
    }
}
