package pay.tessaly.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.SteppedLoop;
import pay.tessaly.engine.admission.CallCounts.Count;
import pay.tessaly.engine.admission.CallCounts.State;

class GatewayBudgetTest {
    private static final long TIMEOUT_MS = 900_000;

    private final SteppedLoop loop = new SteppedLoop();
    private BudgetLease declared = BudgetLease.declared(0, 0, 0, 1);
    private final AtomicLong openOnNode = new AtomicLong();
    private final GatewayBudget budget = new GatewayBudget(() -> declared, () -> {}, openOnNode, -1);
    private final Ratekeeper keeper = new Ratekeeper(declared, declared);
    private final List<GatewayBudget> payers = new ArrayList<>(List.of(budget));
    private BudgetLease nextLease = declared;

    private void open(int calls, Priority service, State state) {
        CallCounts counts = new CallCounts();
        counts.add(state, service, calls);
        budget.report(counts, loop.nowMs);
    }

    private void count(Count count, Priority lane, int calls) {
        CallCounts counts = new CallCounts();
        counts.add(count, lane, calls);
        budget.report(counts, loop.nowMs);
    }

    /** One of the owner's. */
    private void round() {
        loop.nowMs += 200;
        nextLease = keeper.next(budget.renew(nextLease, loop), 1, true, 200, declared);
    }

    /** For a second. */
    private void send(int calls, int refused) {
        for (int i = 0; i < 5; i++) {
            count(Count.SENT, Priority.CAPTURE, calls / 5);
            count(Count.REFUSED, Priority.CAPTURE, (refused + i) / 5);
            round();
        }
    }

    private void limitTo100() {
        send(300, 200);
    }

    @Test
    void requestsFromBeforeAnOutageAreNoDebtAtItsRate() {
        send(100, 100);
        send(100, 100);
        count(Count.OUT_OF_TURN, Priority.POLL, 1200);

        assertThat(budget.mustQueue(Priority.CAPTURE)).isTrue();
        assertThat(budget.takeIdleTurn(loop.nowMs + 1000)).isTrue();
    }

    private @Nullable String ask(Work work) {
        return detailOf(budget.admit(work, 1, TIMEOUT_MS, loop.nowMs));
    }

    private static @Nullable String detailOf(@Nullable Shortage shortage) {
        return shortage == null ? null : shortage.detail();
    }

    private int capturesTaken(long timeoutMs) {
        int taken = 0;
        while (taken < 1_000_000 && budget.admit(Work.CAPTURE, 1, timeoutMs, loop.nowMs) == null) {
            taken++;
        }
        return taken;
    }

    @Test
    void aGatewayThatHasShownNothingGetsOnlyTheCapturesThatASmallOneCouldFinish() {
        assertThat(capturesTaken(8000)).isEqualTo(7);
        assertThat(capturesTaken(TIMEOUT_MS)).isZero();
        assertThat(ask(Work.CHECKOUT)).isNull();
    }

    @Test
    void theFirstLimitThatIsLearnedLiftsNoWindow() {
        for (int rounds = 0; rounds < 6; rounds++) {
            count(Count.SENT, Priority.REFUND, 30);
            count(Count.REFUSED, Priority.REFUND, 30);
            round();
        }
        assertThat(budget.mustQueue(Priority.REFUND)).isTrue();

        assertThat(IntStream.range(0, 200).filter(_ -> ask(Work.REFUND) == null).count())
                .isEqualTo(7);
    }

    @Test
    void aPileOfOverduePayoutsLeavesMostTurnsToCheckouts() {
        CallQueue queue = new CallQueue(_ -> 1);
        for (Priority lane : List.of(Priority.PAYOUT, Priority.AUTHORIZATION)) {
            IntStream.range(0, 100).forEach(_ -> queue.add(lane, false, loop, () -> {}));
            loop.nowMs += 60_000;
        }
        assertThat(Stream.generate(() -> queue.next(_ -> true).priority()).limit(20))
                .filteredOn(Priority::isOfSale)
                .hasSize(15);
    }

    @Test
    void theOpenCallsOfAllGatewaysAreBoundedTogether() {
        var other = new GatewayBudget(() -> declared, () -> {}, openOnNode, -1);
        open(250_000, Priority.AUTHORIZATION, State.WAITING);
        assertThat(ask(Work.CHECKOUT)).contains("too many calls");
        assertThat(other.admit(Work.CHECKOUT, 1, TIMEOUT_MS, loop.nowMs)).isNull();

        CallCounts counts = new CallCounts();
        counts.add(State.WAITING, Priority.AUTHORIZATION, 42_000);
        other.report(counts, loop.nowMs);
        assertThat(other.admit(Work.CHECKOUT, 1, TIMEOUT_MS, loop.nowMs)).isEqualTo(Shortage.OPEN_CALLS);
    }

    @Test
    void theWindowGrowsAsCallsSettle() {
        count(Count.SETTLED, Priority.CAPTURE, 1000);
        assertThat(capturesTaken(TIMEOUT_MS)).isEqualTo(7500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void asTheQueueGrowsRunsStopFirstThenCapturesThenCheckouts(boolean isDeclared) {
        if (isDeclared) {
            declared = BudgetLease.declared(100, 0, 0, 1);
        } else {
            limitTo100();
            loop.nowMs++;
        }
        assertThat(GatewayBudget.takeSpare(payers, Work.RUN, 1000, loop.nowMs)).isEqualTo(50);
        assertThat(GatewayBudget.takeSpare(payers, Work.RUN, 1000, loop.nowMs)).isZero();
        assertThat(capturesTaken(TIMEOUT_MS)).isBetween(100, 103);
        for (int i = 0; i < 150; i++) {
            assertThat(ask(Work.CHECKOUT)).isNull();
        }
        for (int i = 0; i < 50; i++) {
            ask(Work.CHECKOUT);
        }
        assertThat(ask(Work.CHECKOUT)).contains("rate limit");
    }

    @Test
    void aCrowdIsNotReadAllAtOnceSoonAfterALimit() {
        limitTo100();
        for (int second = 0; second < 35; second++) {
            send(0, 0);
        }
        List<Integer> sent = new ArrayList<>();
        for (int i = 0; i < 2000; i++) {
            budget.crowd().join(1);
        }
        Priority priority = budget.canReadCrowd() ? Priority.SHOPPER_READ : Priority.PAYOUT_POLL;
        for (int i = 0; i < 2000; i++) {
            budget.enqueue(priority, false, loop, () -> sent.add(1));
        }
        assertThat(sent.size()).isLessThan(1000);
    }

    @Test
    void aDeclaredRateThatIsRaisedIsNotKeptAsALearnedOne() {
        BudgetLease low = BudgetLease.declared(1, 1, 1, 1);
        BudgetLease high = BudgetLease.declared(100, 0, 50, 1);
        BudgetLease next = new Ratekeeper(low, low).next(high.total(), 1, true, 200, high);

        assertThat(next).isEqualTo(high);
    }

    /** How many payouts a run opens in this time, if each is made at once. */
    private int runFor(long ms, long stepMs) {
        int opened = 0;
        for (long endMs = loop.nowMs + ms; loop.nowMs < endMs; ) {
            loop.nowMs += stepMs;
            int granted = GatewayBudget.takeSpare(payers, Work.RUN, 500, loop.nowMs);
            List.of(Count.OPENED, Count.SENT, Count.ANSWERED, Count.SETTLED)
                    .forEach(count -> count(count, Priority.PAYOUT, granted));
            opened += granted;
        }
        return opened;
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 100, 300})
    void aRunStartsSlowlyAndIsThenHeldBackNoMore(long stepMs) {
        assertThat(runFor(1000, stepMs)).isBetween(10, 50);
        runFor(15_000, stepMs);
        assertThat(runFor(stepMs, stepMs)).isEqualTo(500);
    }

    @Test
    void aRunIsNotStalledByGatewaysThatGetNoneOfItsPayouts() {
        runFor(130, 10);
        payers.add(new GatewayBudget(() -> declared, () -> {}, openOnNode, loop.nowMs));
        runFor(130, 10);
        payers.add(new GatewayBudget(() -> declared, () -> {}, openOnNode, loop.nowMs));
        runFor(15_000, 20);

        assertThat(runFor(1000, 20))
                .as("an untried gateway's window of 30 in each step")
                .isEqualTo(1500);
    }

    @Test
    void aLimitThatIsLiftedFreesARunOnlyByDegrees() {
        limitTo100();
        loop.nowMs += 40_000;
        assertThat(runFor(1000, 100)).isBetween(10, 50);
        assertThat(budget.mustQueue(Priority.AUTHORIZATION)).isFalse();
        runFor(15_000, 100);
        assertThat(runFor(100, 100)).isEqualTo(500);
    }

    @Test
    void aGatewayThatRefusesEverythingIsSaidToBeAtItsLimit() {
        open(1000, Priority.CAPTURE, State.OVERDUE);
        send(1000, 1000);
        for (int i = 0; i < 1000; i++) {
            budget.enqueue(Priority.CAPTURE, true, loop, () -> {});
        }
        assertThat(ask(Work.CHECKOUT)).contains("rate limit");
    }

    @Test
    void aNodeThatHearsNoOwnerKeepsItsShareForAWhile() {
        limitTo100();
        loop.nowMs += 30_000;
        assertThat(GatewayBudget.takeSpare(payers, Work.RUN, 1000, loop.nowMs)).isEqualTo(50);
        loop.nowMs += 10_000;
        assertThat(ask(Work.CHECKOUT)).isNull();
        assertThat(budget.mustQueue(Priority.CAPTURE)).isFalse();
    }

    @Test
    void lanesShareTheTurnsByTheirWeightsAndNoneSavesTurnsUp() {
        CallQueue queue = new CallQueue(_ -> 1);
        IntStream.range(0, 5000).forEach(_ -> queue.add(Priority.CAPTURE, false, loop, () -> {}));
        IntStream.range(0, 1000).forEach(_ -> queue.next(_ -> true));
        Priority.ALL.forEach(lane -> IntStream.range(0, 1000).forEach(_ -> queue.add(lane, false, loop, () -> {})));

        Map<Priority, Long> turns = Stream.generate(() -> queue.next(_ -> true).priority())
                .limit(1160)
                .collect(Collectors.groupingBy(lane -> lane, Collectors.counting()));
        Priority.ALL.forEach(lane ->
                assertThat(turns.get(lane)).as("%s", lane).isCloseTo(Math.round(1000 * lane.weight), within(2L)));
    }

    @Test
    void capturesKeepUpWithTheAuthorizationsOfLargeOrders() {
        CallQueue queue = new CallQueue(lane -> lane == Priority.AUTHORIZATION ? 31 : 1);
        IntStream.range(0, 100).forEach(_ -> queue.add(Priority.AUTHORIZATION, false, loop, () -> {}));
        while (!queue.isEmpty()) {
            if (queue.next(_ -> true).priority() == Priority.AUTHORIZATION) {
                IntStream.range(0, 30).forEach(_ -> queue.add(Priority.CAPTURE, false, loop, () -> {}));
            }
            assertThat(queue.size(Priority.CAPTURE)).isLessThanOrEqualTo(30);
        }
    }

    @Test
    void payoutsThatAreUnansweredOrPendingStopNoCheckout() {
        open(5000, Priority.PAYOUT, State.OVERDUE);
        open(130_000, Priority.PAYOUT, State.WAITING);
        assertThat(ask(Work.PAYOUT)).isNotNull();
        assertThat(GatewayBudget.takeSpare(payers, Work.RUN, 1, 0)).isZero();
        assertThat(ask(Work.CHECKOUT)).isNull();
    }

    @Test
    void norDoTheyStopRefundsCapturesOrVoids() {
        open(5000, Priority.PAYOUT, State.OVERDUE);
        open(130_000, Priority.PAYOUT, State.WAITING);
        assertThat(ask(Work.REFUND)).isNull();
        assertThat(ask(Work.CAPTURE)).isNull();
        assertThat(GatewayBudget.takeSpare(payers, Work.EXPIRY, 1, 0)).isOne();
    }

    private @Nullable String whyCrowded() {
        budget.admit(Work.SHOPPER, 5, TIMEOUT_MS, loop.nowMs);
        return detailOf(budget.admit(Work.SHOPPER, 5, TIMEOUT_MS, loop.nowMs));
    }

    @Test
    void aBurstOfRefusalsThatBringsNoLimitBoundsTheCrowdAndSteadyStraysDoNot() {
        for (int i = 0; i < 2000; i++) {
            budget.crowd().join(4);
        }
        send(100, 0);
        assertThat(whyCrowded()).isNull();

        send(100, 5);
        send(100, 0);
        assertThat(budget.mustQueue(Priority.AUTHORIZATION)).isFalse();
        assertThat(whyCrowded()).contains("3-D Secure");

        for (int second = 0; second < 60; second++) {
            int calls = (int) Math.min(100, nextLease.whole().perS());
            send(calls, Math.round(calls / 20f));
        }
        assertThat(whyCrowded()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 30, 300})
    void aLimitThatHasPassedIsNotKeptOrBroughtBackByLoneRefusals(int everyS) {
        limitTo100();
        for (int i = 0; i < 5000; i++) {
            budget.crowd().join(4);
        }
        assertThat(whyCrowded()).contains("3-D Secure");

        for (int second = 1; second <= 600; second++) {
            send(30, second % everyS == 0 ? 1 : 0);
            if (second > 40) {
                assertThat(whyCrowded()).as("after %s s", second).isNull();
            }
        }
    }

    /** For 10 s, the gateway takes two refunds a second and refuses ten, while it takes twenty captures and has fifty open. */
    private void refundSlowlyBesideCaptures() {
        open(50, Priority.CAPTURE, State.ACTIVE);
        for (int step = 0; step < 50; step++) {
            count(Count.REFUSED_AT_ONCE, Priority.REFUND, 2);
            count(Count.SETTLED, Priority.REFUND, step % 5 % 2);
            count(Count.SETTLED, Priority.CAPTURE, 4);
            round();
        }
    }

    @Test
    void aSlowServiceGetsWorkByItsOwnPace() {
        refundSlowlyBesideCaptures();
        int taken = 0;
        while (ask(Work.REFUND) == null) {
            taken++;
        }

        assertThat(taken).as("7.5 s of two a second").isBetween(10, 15);
    }

    @Test
    void openCallsAreCapped() {
        open(249_999, Priority.CAPTURE, State.ACTIVE);
        assertThat(ask(Work.CHECKOUT)).isNull();
        open(1, Priority.CAPTURE, State.ACTIVE);
        assertThat(ask(Work.CHECKOUT)).contains("too many calls");
    }

    @Test
    void anOutageDoesNotLowerThePaceThatItsBacklogIsJudgedBy() {
        count(Count.SETTLED, Priority.CAPTURE, 1000);
        open(10_000, Priority.CAPTURE, State.OVERDUE);
        loop.nowMs = 600_000;
        assertThat(ask(Work.CHECKOUT)).isNull();
        open(3000, Priority.CAPTURE, State.OVERDUE);
        assertThat(ask(Work.CHECKOUT)).contains("isn't answering");
    }
}
