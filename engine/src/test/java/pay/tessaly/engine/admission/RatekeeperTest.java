package pay.tessaly.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.engine.admission.CallCounts.Count;

/**
 * A cluster with more to send than the gateway takes, at sizes that the simulation can't reach. As in the product, a
 * refused call comes back, here a second later on average, and under a limit it takes on only what it can send.
 */
class RatekeeperTest {
    private static final int STEP_MS = 20;

    private static final int ROUND_MS = 200;
    private static final BudgetLease UNDECLARED = BudgetLease.declared(0, 0, 0, 1);

    private record Result(double acceptedPerS, double refusedShare) {}

    private final Random random = new Random(1);
    private Ratekeeper keeper = new Ratekeeper(UNDECLARED, UNDECLARED);
    private BudgetLease lease = UNDECLARED;
    private BudgetLease nextLease = UNDECLARED;
    private double retries;
    private double tokens;
    private boolean refusedComeBack = true;

    private void start() {
        keeper = new Ratekeeper(UNDECLARED, UNDECLARED);
        lease = UNDECLARED;
        nextLease = UNDECLARED;
        retries = 0;
    }

    private Result run(double demandPerS, double capacityPerS, double strayShare, int seconds) {
        CallCounts all = new CallCounts();
        for (int round = 0; round < seconds * 1000 / ROUND_MS; round++) {
            CallCounts counts = new CallCounts();
            for (int step = 0; step < ROUND_MS / STEP_MS; step++) {
                tokens = Math.min(capacityPerS, tokens + capacityPerS * STEP_MS / 1000);
                double perS = Math.min(demandPerS + retries, lease.whole().perS());
                int calls = round(perS * STEP_MS / 1000);
                int accepted = (int) Math.min(tokens, calls - strays(calls, strayShare));
                tokens -= accepted;
                retries += (refusedComeBack ? calls - accepted : 0) - Math.min(retries, perS) * STEP_MS / 1000;
                counts.add(Count.SENT, Priority.CAPTURE, calls);
                counts.add(Count.REFUSED, Priority.CAPTURE, calls - accepted);
            }
            lease = nextLease;
            nextLease = keeper.next(counts, 1, true, ROUND_MS, UNDECLARED);
            all.add(counts);
        }
        long sent = all.get(Count.SENT, Priority.CAPTURE);
        long refused = all.get(Count.REFUSED, Priority.CAPTURE);
        return new Result((double) (sent - refused) / seconds, (double) refused / sent);
    }

    private int strays(int calls, double share) {
        return calls > 100
                ? round(calls * share)
                : (int) random.doubles(calls).filter(draw -> draw < share).count();
    }

    private int round(double value) {
        return (int) (value + random.nextDouble());
    }

    @ParameterizedTest
    @CsvSource({"100, true", "3000, true", "160000, true", "3000, false", "160000, false"})
    void theRateFollowsTheCapacityDownAndUp(int capacity, boolean withRetries) {
        refusedComeBack = withRetries;
        for (double part : new double[] {1, 0.4, 2, 1}) {
            run(4 * capacity, part * capacity, 0, 20);
            Result settled = run(4 * capacity, part * capacity, 0, 120);
            assertThat(settled.acceptedPerS()).isGreaterThan(0.9 * part * capacity);
            assertThat(settled.refusedShare()).isLessThan(part * capacity < 60 ? 0.1 : 0.05);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50})
    void aNewOwnerDoesNotKeepTheLimitOfAFault(int takenInFault) {
        refusedComeBack = false;
        run(1000, 5000, 0, 10);
        run(1000, takenInFault, 0, takenInFault == 0 ? 10 : 1);
        keeper = new Ratekeeper(BudgetLease.read(new Decoder(nextLease.toBytes())), UNDECLARED);
        run(1000, 5000, 0, 4);

        assertThat(run(1000, 5000, 0, 2).acceptedPerS()).isGreaterThan(950);
    }

    /** A limit that is lifted in error lasts, so this is the mean of many starts. */
    @ParameterizedTest
    @CsvSource({"100, true, 0.1", "100, false, 0.1", "50, true, 0.1", "20, true, 0.15"})
    void aSmallGatewaysLimitIsSeldomTakenForStrays(int capacity, boolean withRetries, double mostRefused) {
        refusedComeBack = withRetries;
        double refused = 0;
        for (int i = 0; i < 30; i++) {
            start();
            refused += run(3 * capacity, capacity, 0, 200).refusedShare() / 30;
        }
        assertThat(refused).isLessThan(mostRefused);
    }

    @ParameterizedTest
    @CsvSource({"100, 0.1", "100, 0.3", "160000, 0.1", "160000, 0.3"})
    void aLimitIsFoundAmongStrays(int capacity, double share) {
        Result result = run(3 * capacity, capacity, share, 600);
        assertThat(result.acceptedPerS()).isGreaterThan(0.9 * capacity);
        assertThat(result.refusedShare()).isLessThan(share + 0.15);
    }

    @ParameterizedTest
    @CsvSource({"100, 0.05", "100, 0.3", "160000, 0.05", "160000, 0.15", "160000, 0.5"})
    void straysKeepNoLimitThoughTheyFollowOverloadOrAnOutage(int demand, double share) {
        for (double capacity : new double[] {1e9, 0.4 * demand, 0}) {
            start();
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
    void aRetestWithFewCallsDoesNotLowerTheShareOfStrays() {
        run(60, 1e9, 0.4, 30);
        assertThat(IntStream.range(0, 300).anyMatch(_ -> report(20, 8).limitsAny()))
                .as("a retest starts")
                .isTrue();
        assertThat(IntStream.range(0, 10).allMatch(_ -> report(12, 2).limitsAny()))
                .as("it lasts")
                .isFalse();

        assertThat(IntStream.range(0, 100).anyMatch(_ -> report(20, 8).limitsAny()))
                .isFalse();
    }

    @Test
    void norDoTheyAtAShopWithFewCalls() {
        assertThat(startsHeldBack(40, 0.3)).isLessThan(10);
    }

    @Test
    void aStrayJustAfterAnOutageDoesNotBringItsLimitBack() {
        run(60, 0, 0, 2);
        for (int i = 0; i < 6; i++) {
            report(2, 2);
        }
        report(2, 0);
        report(3, 0);

        assertThat(report(6, 1).whole().perS()).isGreaterThan(30);
    }

    @ParameterizedTest
    @CsvSource({"120, 15, 0.5", "600, 15, 0.5", "120, 15, 0.8", "120, 0, 0.9"})
    void aGatewayThatComesBackGraduallyIsSoonUsedInFull(int demand, int downS, double refusedShare) {
        refusedComeBack = false;
        for (int i = 0; i < 100; i++) {
            start();
            run(demand, 1e9, 0, 15);
            run(demand, 1e9, 1, downS);
            run(demand, 1e9, refusedShare, 3);
            run(demand, 1e9, 0, 8);
            assertThat(lease.whole().perS()).isGreaterThanOrEqualTo(demand);
        }
    }

    @Test
    void aLimitThatAFloodHasTaughtTooLowIsSoonRaised() {
        while (!lease.limitsAny()) {
            lease = report(100, 96);
        }
        assertThat(lease.whole().perS()).isLessThan(20);
        nextLease = lease;
        tokens = 0;

        run(200, 50, 0, 3);

        assertThat(run(200, 50, 0, 2).acceptedPerS()).isGreaterThan(40);
    }

    @Test
    void anyRequestThatIsTakenEndsTheLimitOfAnOutage() {
        run(60, 0, 0, 4);
        CallCounts refunds = new CallCounts();
        refunds.add(Count.SENT, Priority.REFUND, 2);
        for (int round = 0; round < 25; round++) {
            lease = keeper.next(refunds, 1, true, ROUND_MS, UNDECLARED);
        }
        assertThat(lease.whole().isOn()).isFalse();
    }

    @Test
    void aRealLimitStandsAfterAnOutage() {
        run(400, 0, 0, 15);
        run(400, 100, 0, 20);
        Result settled = run(400, 100, 0, 60);
        assertThat(settled.acceptedPerS()).isGreaterThan(90);
        assertThat(settled.refusedShare()).isLessThan(0.05);
    }

    @Test
    void shoppersReadsGetNoLimitForWhatTheWholeGatewayRefuses() {
        CallCounts counts = new CallCounts();
        for (Priority lane : List.of(Priority.CAPTURE, Priority.SHOPPER_READ)) {
            counts.add(Count.SENT, lane, 20);
            counts.add(Count.REFUSED, lane, 12);
        }
        for (int round = 0; round < 5; round++) {
            lease = keeper.next(counts, 1, true, ROUND_MS, UNDECLARED);
        }
        assertThat(lease.whole().isOn()).isTrue();
        assertThat(lease.of(Priority.SHOPPER_READ).isOn()).isFalse();
    }

    private BudgetLease report(int sent, int refused) {
        CallCounts counts = new CallCounts();
        counts.add(Count.SENT, Priority.CAPTURE, sent);
        counts.add(Count.REFUSED, Priority.CAPTURE, refused);
        return keeper.next(counts, 1, true, ROUND_MS, UNDECLARED);
    }

    /** Of 300, those in which under 95% gets through in the second minute among strays. */
    private int startsHeldBack(int demand, double share) {
        int heldBack = 0;
        for (int i = 0; i < 300; i++) {
            start();
            run(demand, 0.4 * demand, 0, 30);
            run(demand, 1e9, share, 60);
            heldBack += run(demand, 1e9, share, 60).acceptedPerS() > 0.95 * demand ? 0 : 1;
        }
        return heldBack;
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 160_000})
    void anOutageIsOnlyProbedAndIsSoonForgotten(int demand) {
        run(demand, 1e9, 0, 5);
        run(demand, 0, 0, 20);
        assertThat(lease.whole().perS()).isLessThan(9);
        run(demand, 1e9, 0, 10);
        assertThat(lease.limitsAny()).isFalse();
    }
}
