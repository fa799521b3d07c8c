package pay.tessaly.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Nodes with more to send than the gateway takes, at sizes that the simulation can't reach. As in the product, a
 * refused call comes back, here a second later on average, and a node under a limit takes on only what it can send.
 */
class AdaptiveRateLimitTest {
    private static final int STEP_MS = 20;

    /** A node whose share is below this lifts its limit for trials, which cost refusals. */
    private static final int FEW_PER_S = 20;

    private record Result(double acceptedPerS, double refusedShare) {}

    private final Random random = new Random(1);
    private List<AdaptiveRateLimit> nodes = List.of();
    private double[] retries = {};
    private double tokens;
    private boolean refusedComeBack = true;

    private void start(int count) {
        nodes = Stream.generate(AdaptiveRateLimit::new).limit(count).toList();
        retries = new double[count];
    }

    private Result run(double demandPerS, double capacityPerS, double strayShare, int seconds) {
        long sent = 0;
        long refused = 0;
        for (int step = 0; step < seconds * 1000 / STEP_MS; step++) {
            tokens = Math.min(capacityPerS, tokens + capacityPerS * STEP_MS / 1000);
            int[] calls = new int[nodes.size()];
            for (int i = 0; i < calls.length; i++) {
                double perS = Math.min(
                        demandPerS / calls.length + retries[i], nodes.get(i).perS());
                calls[i] = round(perS * STEP_MS / 1000);
                retries[i] -= Math.min(retries[i], perS) * STEP_MS / 1000;
            }
            double passing = Arrays.stream(calls).sum() * (1 - strayShare);
            double acceptedShare = (1 - strayShare) * Math.min(1, Math.max(0, tokens) / Math.max(1, passing));
            for (int i = 0; i < calls.length; i++) {
                int accepted = round(calls[i] * acceptedShare);
                tokens -= accepted;
                retries[i] += refusedComeBack ? calls[i] - accepted : 0;
                sent += calls[i];
                refused += calls[i] - accepted;
                nodes.get(i).pass(STEP_MS);
                nodes.get(i).observe(calls[i], accepted, calls[i] - accepted, 2);
            }
        }
        return new Result((double) (sent - refused) / seconds, (double) refused / sent);
    }

    private int round(double value) {
        return (int) (value + random.nextDouble());
    }

    @ParameterizedTest
    @CsvSource({
        "3, 100, true",
        "3, 3000, true",
        "3, 160000, true",
        "100, 160000, true",
        "3, 3000, false",
        "3, 160000, false",
        "100, 160000, false"
    })
    void theRateFollowsTheCapacityDownAndUp(int count, int capacity, boolean withRetries) {
        refusedComeBack = withRetries;
        start(count);
        for (double part : new double[] {1, 0.4, 2, 1}) {
            run(4 * capacity, part * capacity, 0, 20);
            Result settled = run(4 * capacity, part * capacity, 0, 120);
            assertThat(settled.acceptedPerS()).isGreaterThan(0.9 * part * capacity);
            assertThat(settled.refusedShare()).isLessThan(part * capacity / count < FEW_PER_S ? 0.1 : 0.05);
        }
    }

    /** A limit that is lifted in error lasts, so this is the mean of many starts. */
    @ParameterizedTest
    @CsvSource({"3, 100, 0.1", "5, 100, 0.15", "3, 50, 0.2"})
    void atASmallGatewayNodesSeldomTakeEachOthersExcessForStrays(int count, int capacity, double mostRefused) {
        double refused = 0;
        for (int i = 0; i < 30; i++) {
            start(count);
            refused += run(3 * capacity, capacity, 0, 200).refusedShare() / 30;
        }
        assertThat(refused).isLessThan(mostRefused);
    }

    @Test
    void theRateFollowsASmallCapacityThoughNothingComesBack() {
        refusedComeBack = false;
        atASmallGatewayNodesSeldomTakeEachOthersExcessForStrays(3, 100, 0.1);
    }

    @Test
    void twelveNodesShareASmallGateway() {
        atASmallGatewayNodesSeldomTakeEachOthersExcessForStrays(12, 100, 0.2);
    }

    @ParameterizedTest
    @CsvSource({"100, 0.05", "100, 0.3", "160000, 0.05", "160000, 0.15", "160000, 0.5"})
    void straysKeepNoLimitThoughTheyFollowOverloadOrAnOutage(int demand, double share) {
        for (double capacity : new double[] {1e9, 0.4 * demand, 0}) {
            start(3);
            run(demand, capacity, 0, 30);
            run(demand, 1e9, share, 60);
            assertThat(run(demand, 1e9, share, 60).acceptedPerS()).isGreaterThan(0.95 * demand);
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.5})
    void straysThatFollowOverloadSeldomBringTheLimitBack(double share) {
        assertThat(startsHeldBack(100, share)).isLessThan(10);
    }

    @Test
    @ExpectedToFail(value = "strays-bring-the-limit-back", withExceptions = AssertionError.class)
    void norDoTheyAtAShopWithFewCalls() {
        assertThat(startsHeldBack(40, 0.3)).isLessThan(10);
    }

    /** Of 300, those in which under 95% gets through in the second minute among strays. */
    private int startsHeldBack(int demand, double share) {
        int heldBack = 0;
        for (int i = 0; i < 300; i++) {
            start(3);
            run(demand, 0.4 * demand, 0, 30);
            run(demand, 1e9, share, 60);
            heldBack += run(demand, 1e9, share, 60).acceptedPerS() > 0.95 * demand ? 0 : 1;
        }
        return heldBack;
    }

    @ParameterizedTest
    @CsvSource({"3, 100", "3, 160000"})
    void anOutageIsOnlyProbedAndIsSoonForgotten(int count, int demand) {
        start(count);
        run(demand, 1e9, 0, 5);
        run(demand, 0, 0, 20);
        assertThat(nodes).allMatch(node -> node.perS() < 3);
        run(demand, 1e9, 0, 10);
        assertThat(nodes).noneMatch(AdaptiveRateLimit::isOn);
    }
}
