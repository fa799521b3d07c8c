package pay.tessaly.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.engine.SteppedLoop;
import pay.tessaly.engine.admission.CallCounts.State;

class GatewayCapacityTest {
    private static final long TIMEOUT_MS = 900_000;

    private final SteppedLoop loop = new SteppedLoop();
    private final GatewayCapacity capacity = new GatewayCapacity(0);

    private void open(int calls, Priority service, State state) {
        CallCounts counts = new CallCounts();
        for (int i = 0; i < calls; i++) {
            counts.opened(service);
            counts.moved(service, State.ACTIVE, state);
        }
        capacity.report(counts, loop.nowMs);
    }

    private void limitTo100() {
        CallCounts counts = new CallCounts();
        counts.sent = 300;
        counts.refused = 200;
        capacity.report(counts, loop.nowMs);
    }

    private @Nullable String ask(Priority priority) {
        return capacity.admit(priority, 1, TIMEOUT_MS, loop.nowMs);
    }

    private int capturesTaken(long timeoutMs) {
        int taken = 0;
        while (taken < 1_000_000 && capacity.admit(Priority.CAPTURE, 1, timeoutMs, loop.nowMs) == null) {
            taken++;
        }
        return taken;
    }

    @Test
    void aGatewayThatHasShownNothingGetsOnlyTheCapturesThatASmallOneCouldFinish() {
        assertThat(capturesTaken(8000)).isEqualTo(30);
        assertThat(30 + capturesTaken(TIMEOUT_MS)).isEqualTo(225);
        assertThat(ask(Priority.AUTHORIZATION)).isNull();
    }

    @Test
    void theWindowGrowsAsCallsSettle() {
        CallCounts counts = new CallCounts();
        counts.settled = 1000;
        capacity.report(counts, 0);
        assertThat(capturesTaken(TIMEOUT_MS)).isEqualTo(7500);
    }

    @Test
    void asTheQueueGrowsRunsStopFirstThenCapturesThenCheckouts() {
        limitTo100();
        assertThat(capacity.takeSpare(Priority.PAYOUT, 1000, 0)).isEqualTo(50);
        assertThat(capacity.takeSpare(Priority.PAYOUT, 1000, 0)).isZero();
        assertThat(capturesTaken(TIMEOUT_MS)).isBetween(100, 103);
        for (int i = 0; i < 150; i++) {
            assertThat(ask(Priority.AUTHORIZATION)).isNull();
        }
        for (int i = 0; i < 50; i++) {
            ask(Priority.AUTHORIZATION);
        }
        assertThat(ask(Priority.AUTHORIZATION)).contains("rate limit");
    }

    /** How many payouts a run opens in this time, if each is made at once. */
    private int runFor(long ms, long stepMs) {
        int opened = 0;
        for (long endMs = loop.nowMs + ms; loop.nowMs < endMs; ) {
            loop.nowMs += stepMs;
            int granted = capacity.takeSpare(Priority.PAYOUT, 500, loop.nowMs);
            CallCounts counts = new CallCounts();
            for (int i = 0; i < granted; i++) {
                counts.opened(Priority.PAYOUT);
                counts.sent();
                counts.answered(0);
                counts.closed(Priority.PAYOUT, State.ACTIVE, true);
            }
            capacity.report(counts, loop.nowMs);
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
    void aLimitThatIsLiftedFreesARunOnlyByDegrees() {
        limitTo100();
        loop.nowMs += 19_000;
        runFor(1100, 100);
        assertThat(capacity.mustQueue(Priority.AUTHORIZATION)).isFalse();
        assertThat(runFor(5000, 100)).isBetween(500, 1500);

        runFor(60_000, 100);
        assertThat(runFor(100, 100)).isEqualTo(500);
    }

    @Test
    @ExpectedToFail(value = "crowd-of-reads-keeps-checkouts-out", withExceptions = AssertionError.class)
    void aCrowdIsNotReadAllAtOnceSoonAfterALimit() {
        limitTo100();
        loop.nowMs += 35_000;
        List<Integer> sent = new ArrayList<>();
        for (int i = 0; i < 2000; i++) {
            capacity.crowd().join(1);
        }
        capacity.report(new CallCounts(), loop.nowMs);
        Priority priority = capacity.canReadCrowd() ? Priority.SHOPPER_READ : Priority.PAYOUT_POLL;
        for (int i = 0; i < 2000; i++) {
            capacity.enqueue(priority, loop, () -> sent.add(1));
        }
        assertThat(sent.size()).isLessThan(1000);
    }

    @Test
    void aLowLimitUnderWhichCheckoutsAreOftenRefusedShowsNoStrays() {
        CheckoutRefusals refusals = new CheckoutRefusals();
        refusals.observe(4, 4, 0);
        refusals.pass(3000);
        refusals.observe(2, 0, 3000);
        assertThat(refusals.takeForStrays(0.5, 3000)).isFalse();

        refusals.observe(40, 0, 3000);
        assertThat(refusals.takeForStrays(0.5, 3000)).isTrue();
    }

    @Test
    void callsGoInTheOrderOfPriorityUntilOneHasYieldedForLongEnough() {
        List<String> sent = new ArrayList<>();
        CallQueue queue = new CallQueue();
        queue.add(Priority.PAYOUT_POLL, 0, loop, () -> sent.add("payout's poll"));
        queue.add(Priority.POLL, 0, loop, () -> sent.add("poll"));
        queue.add(Priority.PAYOUT, 0, loop, () -> sent.add("payout"));
        queue.add(Priority.AUTHORIZATION, 0, loop, () -> sent.add("authorization"));
        queue.add(Priority.CAPTURE, 1000, loop, () -> sent.add("capture"));
        queue.add(Priority.CAPTURE, 6000, loop, () -> sent.add("late capture"));
        for (var next = queue.next(true); next != null; next = queue.next(true)) {
            next.send().run();
        }
        assertThat(sent).containsExactly("capture", "authorization", "payout", "late capture", "poll", "payout's poll");
    }

    @Test
    void payoutsThatAreUnansweredOrPendingStopNoCheckout() {
        open(5000, Priority.PAYOUT, State.OVERDUE);
        open(130_000, Priority.PAYOUT, State.WAITING);
        assertThat(ask(Priority.PAYOUT)).isNotNull();
        assertThat(capacity.takeSpare(Priority.PAYOUT, 1, 0)).isZero();
        assertThat(ask(Priority.AUTHORIZATION)).isNull();
    }

    @Test
    void norDoTheyStopRefundsCapturesOrVoids() {
        open(5000, Priority.PAYOUT, State.OVERDUE);
        open(130_000, Priority.PAYOUT, State.WAITING);
        assertThat(ask(Priority.REFUND)).isNull();
        assertThat(ask(Priority.CAPTURE)).isNull();
        assertThat(capacity.takeSpare(Priority.VOID, 1, 0)).isOne();
    }

    private void send100(int refused) {
        send(100, refused);
    }

    private void send(int calls, int refused) {
        loop.nowMs += 1000;
        CallCounts counts = new CallCounts();
        counts.sent = calls;
        counts.answered = calls - refused;
        counts.refused = refused;
        capacity.report(counts, loop.nowMs);
    }

    private @Nullable String whyCrowded() {
        capacity.whyCrowded(4, TIMEOUT_MS, loop.nowMs);
        return capacity.whyCrowded(4, TIMEOUT_MS, loop.nowMs);
    }

    @Test
    void aBurstOfRefusalsThatBringsNoLimitBoundsTheCrowdAndSteadyStraysDoNot() {
        for (int i = 0; i < 2000; i++) {
            capacity.crowd().join(4);
        }
        send100(0);
        assertThat(whyCrowded()).isNull();

        send100(5);
        send100(0);
        assertThat(capacity.mustQueue(Priority.AUTHORIZATION)).isFalse();
        assertThat(whyCrowded()).contains("3-D Secure");

        for (int second = 0; second < 60; second++) {
            send100(5);
        }
        assertThat(whyCrowded()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 30, 300})
    void aLimitThatHasPassedIsNotKeptOrBroughtBackByLoneRefusals(int everyS) {
        limitTo100();
        for (int i = 0; i < 5000; i++) {
            capacity.crowd().join(4);
        }
        send100(30);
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
        Priority slow = Priority.REFUND;
        Priority healthy = Priority.CAPTURE;
        for (int step = 0; step < 20; step++) {
            loop.nowMs += 500;
            CallCounts counts = new CallCounts();
            for (int i = 0; i < 5; i++) {
                counts.refusedFirst(slow);
            }
            counts.opened(slow);
            counts.tookAmongRefusals(slow, 2);
            counts.closed(slow, State.ACTIVE, true);
            for (int i = 0; i < 10; i++) {
                counts.opened(healthy);
                if (step >= 5) {
                    counts.closed(healthy, State.ACTIVE, true);
                }
            }
            capacity.report(counts, loop.nowMs);
        }
    }

    @Test
    void aSlowServiceGetsWorkByItsOwnPace() {
        refundSlowlyBesideCaptures();
        int taken = 0;
        while (ask(Priority.REFUND) == null) {
            taken++;
        }

        assertThat(taken).as("7.5 s of two a second").isBetween(10, 15);
    }

    @Test
    void openCallsAreCapped() {
        open(249_999, Priority.CAPTURE, State.ACTIVE);
        assertThat(ask(Priority.AUTHORIZATION)).isNull();
        open(1, Priority.CAPTURE, State.ACTIVE);
        assertThat(ask(Priority.AUTHORIZATION)).contains("too many calls");
    }

    @Test
    void anOutageDoesNotLowerThePaceThatItsBacklogIsJudgedBy() {
        CallCounts counts = new CallCounts();
        counts.settled = 1000;
        capacity.report(counts, 0);
        open(10_000, Priority.CAPTURE, State.OVERDUE);
        loop.nowMs = 600_000;
        assertThat(ask(Priority.AUTHORIZATION)).isNull();
        open(3000, Priority.CAPTURE, State.OVERDUE);
        assertThat(ask(Priority.AUTHORIZATION)).contains("isn't answering");
    }
}
