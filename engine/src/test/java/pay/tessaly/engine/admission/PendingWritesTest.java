package pay.tessaly.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each node is offered three quarters of its capacity, unless the test says otherwise. */
class PendingWritesTest {
    private static ClusterModel warm(int capacity, int roundTripMs, int perS) {
        ClusterModel node = new ClusterModel(capacity, roundTripMs);
        node.offer(perS / 2, 5000);
        node.offer(perS, 60_000);
        return node;
    }

    @ParameterizedTest
    @CsvSource({"11000, 1, 250", "40000, 1, 250", "11000, 30, 500", "40000, 30, 500"})
    void aSpikeIsRefusedQuicklyWhileUsefulWorkGoesOn(int capacity, int roundTripMs, long p99Ms) {
        int usual = capacity * 3 / 4;
        ClusterModel node = warm(capacity, roundTripMs, usual);
        assertThat(node.offer(3 * usual, 5000).saveP99Ms()).isLessThan(PendingWrites.STALL_MS);
        ClusterModel.Result lasting = node.offer(3 * usual, 60_000);
        assertThat(lasting.acceptedPerS()).isGreaterThan(0.9 * capacity);
        assertThat(lasting.saveP99Ms()).isLessThan(p99Ms);
        node.offer(usual, 5000);
        assertThat(node.offer(usual, 10_000).acceptedShare()).isEqualTo(1);
    }

    /** With its pauses, the node saves 10,340 a second. */
    @ParameterizedTest
    @CsvSource({"10650, 1", "11400, 1", "10650, 15", "11400, 15"})
    void aLoadJustOverCapacityDoesNotPassForOneStallAfterAnother(int perS, int roundTripMs) {
        ClusterModel node = warm(11_000, roundTripMs, 5000);
        node.pauseEverySecond(60);
        node.offer(perS, 15_000);
        ClusterModel.Result lasting = node.offer(perS, 120_000);
        assertThat(lasting.acceptedPerS()).isGreaterThan(9800);
        assertThat(lasting.saveP99Ms()).isLessThan(500);
    }

    @ParameterizedTest
    @CsvSource({"11000, 1", "40000, 1", "11000, 30", "40000, 30", "40000, 80"})
    void neitherDistanceNorAStallRefusesAnything(int capacity, int roundTripMs) {
        int usual = capacity * 3 / 4;
        ClusterModel node = warm(capacity, roundTripMs, usual);
        for (long stallMs : new long[] {0, 200, 400, 600}) {
            node.stall(stallMs);
            assertThat(node.offer(usual, 10_000).acceptedShare()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 250, 350})
    void laterStallsDoNotKeepAnOverloadAlive(int stallMs) {
        for (long seed = 1; seed <= 20; seed++) {
            expectOverloadToEndAmongStalls(stallMs, seed);
        }
    }

    private static void expectOverloadToEndAmongStalls(int stallMs, long seed) {
        ClusterModel node = warm(11_000, 5, 7000);
        node.reseed(seed);
        node.retryRefusals();
        node.offer(22_000, 10_000);
        double[] shares = new double[15];
        for (int stall = 0; stall < shares.length; stall++) {
            node.stall(stallMs);
            shares[stall] = node.offer(7000, 1700).acceptedShare();
        }

        // The first two still meet the overload's retries, and the next three their captures.
        assertThat(Arrays.stream(shares, 2, 5)).allMatch(share -> share > 0.9);
        assertThat(Arrays.stream(shares, 5, shares.length)).containsOnly(1.0);
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 300, 600})
    void clientsThatSendInBurstsDoNotKeepAnOverloadAlive(int everyMs) {
        ClusterModel node = warm(11_000, 1, 7000);
        node.retryRefusals();
        node.offer(22_000, 10_000);
        node.sendEvery(everyMs);
        node.offer(7000, 9000);

        assertThat(node.offer(7000, 18_000).acceptedShare()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 220})
    void largeBatchesDoNotKeepAnOverloadAlive(int batchMs) {
        ClusterModel node = warm(11_000, 1, 8000);
        node.retryRefusals();
        node.batchFor(batchMs);
        node.offer(22_000, 2000);
        node.offer(8000, 8000);

        assertThat(node.offer(8000, 20_000).acceptedShare()).isGreaterThan(0.995);
    }

    @Test
    void aLongStallRefusesLittleMoreThanWhatCameDuringIt() {
        ClusterModel node = warm(11_000, 1, 8000);
        node.stall(2000);
        assertThat(node.offer(8000, 10_000).acceptedShare()).isBetween(0.8, 0.9);
        assertThat(node.offer(8000, 5000).acceptedShare()).isEqualTo(1);
    }

    @Test
    void theClientsOfNodesThatLeaveGetIn() {
        ClusterModel node = warm(40_000, 1, 15_000);
        node.stall(150);
        assertThat(node.offer(30_000, 10_000).acceptedShare()).isEqualTo(1);
    }

    @Test
    void theClientsOfAFailedNodeGetInAfterALongElection() {
        ClusterModel node = warm(40_000, 1, 20_000);
        node.failOver(1000);
        node.offer(20_000, 1100);
        assertThat(node.offer(30_000, 10_000).acceptedShare()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"11000, 1", "11000, 30", "40000, 30", "40000, 80"})
    void workThatOnlyMovesBetweenQueuesIsNotRefused(int capacity, int roundTripMs) {
        int usual = capacity * 3 / 4;
        ClusterModel node = warm(capacity, roundTripMs, usual);
        node.sendToOwners(true);
        assertThat(node.offer(usual, 30_000).acceptedShare()).isEqualTo(1);
        node.leadAnotherShard();
        assertThat(node.offer(usual, 30_000).acceptedShare()).isEqualTo(1);
        node.sendToOwners(false);
        assertThat(node.offer(usual, 30_000).acceptedShare()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"11000, 1, 250", "40000, 1, 250", "40000, 30, 500"})
    void aSpikeAtTheOwnerIsStillRefused(int capacity, int roundTripMs, long p99Ms) {
        ClusterModel node = warm(capacity, roundTripMs, capacity * 3 / 4);
        node.sendToOwners(true);
        node.offer(2 * capacity, 5000);
        ClusterModel.Result lasting = node.offer(2 * capacity, 60_000);
        assertThat(lasting.acceptedPerS()).isGreaterThan(0.9 * capacity);
        assertThat(lasting.saveP99Ms()).isLessThan(p99Ms);
    }

    @Test
    void aNodeThatHasJustStartedTakesTheSale() {
        assertThat(new ClusterModel(11_000, 30).offer(8300, 10_000).acceptedShare())
                .isEqualTo(1);
    }

    @Test
    void aRoundTripThatGrowsIsLearned() {
        ClusterModel node = warm(40_000, 1, 30_000);
        node.setRoundTripMs(60);
        node.offer(30_000, 15_000);
        assertThat(node.offer(30_000, 10_000).acceptedShare()).isEqualTo(1);
    }

    @Test
    void aShardWithoutALeaderTakesNoRoomFromAnother() {
        AdmissionController admission = new AdmissionController(4, _ -> 1, 0);
        int taken = 0;
        while (admission.queueOf(1, false, 2, 0).admits(0)) {
            admission.queueOf(1, false, 2, 0).sent();
            taken++;
        }
        assertThat(taken).isBetween(3000, 5000);
        assertThat(admission.queueOf(2, false, 2, 0).admits(0)).isTrue();
    }
}
