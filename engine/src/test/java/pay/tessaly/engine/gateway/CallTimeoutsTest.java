package pay.tessaly.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.engine.SteppedLoop;
import pay.tessaly.money.saga.OperationRef.Kind;

class CallTimeoutsTest {
    private final SteppedLoop loop = new SteppedLoop();
    private final CallTimeouts timeouts = new CallTimeouts(loop);

    private void answerAfter(Kind kind, long tookMs) {
        long askedMs = loop.nowMs;
        loop.nowMs += tookMs;
        timeouts.answered(kind, askedMs, true);
    }

    private void timeOutThrice(Kind kind) {
        for (int i = 0; i < 3; i++) {
            timeouts.unanswered(kind, timeouts.nextMs(kind));
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            AUTHORIZATION, true,  30000
            CAPTURE,       true,  30000
            AUTHORIZATION, false, 20000
            CAPTURE,       false, 20000
            VOID,          true,  20000
            REVERSAL,      true,  20000
            REFUND,        true,  20000
            PAYOUT,        true,  20000
            """)
    void theLongestWaitLeavesRoomForAProof(Kind kind, boolean keysOutlastCalls, long mostMs) {
        timeouts.setKeysOutlastCalls(keysOutlastCalls);
        for (int i = 0; i < 50; i++) {
            answerAfter(kind, 19_000);
        }
        assertThat(timeouts.nextMs(kind)).isEqualTo(mostMs);
        timeOutThrice(kind);
        assertThat(timeouts.nextMs(kind)).isEqualTo(mostMs);
    }

    /** Of a thousand first copies, 20 take 8 s and some are lost. The quick ones come last, so that the mean forgets the slow. */
    @ParameterizedTest
    @CsvSource({"0, 12750", "100, 5000"})
    void itFollowsTheTailUnlessMoreAreLostThanSlow(int lost, long expectedMs) {
        loop.nowMs = 8000;
        for (int i = 0; i < 1000; i++) {
            if (i < lost) {
                timeouts.lost(Kind.CAPTURE);
            } else {
                timeouts.answered(Kind.CAPTURE, i < lost + 20 ? 0 : 7800, true);
            }
        }
        assertThat(timeouts.nextMs(Kind.CAPTURE)).isEqualTo(expectedMs);
        loop.nowMs += 20_000;
        assertThat(timeouts.nextMs(Kind.CAPTURE)).isEqualTo(5000);
    }

    @Test
    void inSilenceOnlyAFewCallsWaitLong() {
        timeOutThrice(Kind.CAPTURE);
        assertThat(timeouts.nextMs(Kind.CAPTURE)).isEqualTo(20_000);
        assertThat(timeouts.nextMs(Kind.CAPTURE)).isEqualTo(5000);
        loop.nowMs += 2000;
        assertThat(timeouts.nextMs(Kind.CAPTURE)).isEqualTo(20_000);
    }

    @Test
    void aProbesAnswerHoldsForEveryKindUntilAnyIsQuickAgain() {
        timeOutThrice(Kind.CAPTURE);
        timeouts.nextMs(Kind.CAPTURE);
        answerAfter(Kind.CAPTURE, 8000);
        assertThat(timeouts.nextMs(Kind.VOID)).isGreaterThan(15_000);
        for (int i = 0; i < 20; i++) {
            answerAfter(Kind.CAPTURE, 100);
        }
        assertThat(timeouts.nextMs(Kind.VOID)).isEqualTo(5000);
    }

    @Test
    void aLateAnswerThatIsNoProbeSaysNothingOfOtherKinds() {
        answerAfter(Kind.CAPTURE, 9000);
        assertThat(timeouts.nextMs(Kind.VOID)).isEqualTo(5000);
    }

    @Test
    void norDoesAProbeThatWasOnlyHeldUp() {
        timeOutThrice(Kind.CAPTURE);
        timeouts.nextMs(Kind.CAPTURE);
        answerAfter(Kind.CAPTURE, 100);
        loop.nowMs = 15_000;
        timeouts.answered(Kind.CAPTURE, 0, true);
        assertThat(timeouts.nextMs(Kind.VOID)).isEqualTo(5000);
    }
}
