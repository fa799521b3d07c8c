package pay.tessaly.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.KEY_SPOILED;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.NOT_FOUND;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.NO_ANSWER;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.REFERENCE_TAKEN;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.REJECTED;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.engine.gateway.CallProgress.Doubt;
import pay.tessaly.engine.gateway.CallSafety.Origin;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;

class CallSafetyTest {
    private static final GatewayProfile BOUNDED = new GatewayProfile(30_000, 2000, true, true);
    private static final GatewayProfile UNBOUNDED = new GatewayProfile(30_000, 2000, false, false);
    private static final long WINDOW_MS = BOUNDED.replayWindowMs(86_400_000);

    /** A request a second, for an hour. Look-ups find nothing. Returns the call's outcome and its second, or "open". */
    private static String play(CallSafety safety, GatewayResult firstAnswer, GatewayResult laterAnswers) {
        safety.onSent(firstAnswer, false, 0);
        for (long nowMs = 1000; nowMs < 3_600_000; nowMs += 1000) {
            if (safety.trySend(nowMs)) {
                safety.onSent(laterAnswers, false, nowMs);
                continue;
            }
            Outcome.Result result = safety.onLookedUp(NOT_FOUND, nowMs, nowMs, WINDOW_MS, nowMs);
            if (result != null) {
                return result + " " + nowMs / 1000;
            }
        }
        return "open";
    }

    private static CallSafety firstSentAtZero(GatewayProfile profile, Kind kind) {
        return new CallSafety(profile, kind, 0, WINDOW_MS, Origin.NOBODY).firstUsed();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            AUTHORIZATION, KEY_SPOILED, KEY_SPOILED, KEY_DEAD 4
            CAPTURE,       KEY_SPOILED, KEY_SPOILED, KEY_DEAD 2
            VOID,          KEY_SPOILED, KEY_SPOILED, KEY_DEAD 4
            REVERSAL,      KEY_SPOILED, KEY_SPOILED, KEY_DEAD 35
            REFUND,        KEY_SPOILED, KEY_SPOILED, KEY_DEAD 35
            PAYOUT,        KEY_SPOILED, KEY_SPOILED, KEY_DEAD 35
            CAPTURE,       KEY_SPOILED, NO_ANSWER,   open
            AUTHORIZATION, NO_ANSWER,   NO_ANSWER,   open
            AUTHORIZATION, MISMATCH,    MISMATCH,    open
            AUTHORIZATION, NO_ANSWER,   REJECTED,    DECLINED 46
            CAPTURE,       NO_ANSWER,   REJECTED,    DECLINED 44
            PAYOUT,        REJECTED,    REJECTED,    DECLINED 45
            PAYOUT,        NO_ANSWER,   REJECTED,    open
            REFUND,        MISMATCH,    REJECTED,    open
            REVERSAL,      NO_ANSWER,   REJECTED,    open
            """)
    void whatIsProvedAndWhen(Kind kind, GatewayResult.Nothing first, GatewayResult.Nothing later, String expected) {
        assertThat(play(firstSentAtZero(BOUNDED, kind), first, later)).isEqualTo(expected);
    }

    @Test
    void aLookUpThatLeftJustTooEarlyIsSoonRepeated() {
        CallSafety safety = firstSentAtZero(BOUNDED, Kind.PAYOUT);
        safety.onSent(KEY_SPOILED, false, 0);
        long dueMs = safety.shortenForProof(60_000, 0);

        assertThat(safety.onLookedUp(NOT_FOUND, dueMs - 1, dueMs, WINDOW_MS, dueMs))
                .isNull();
        assertThat(safety.shortenForProof(4000, dueMs)).isEqualTo(500);
    }

    @Test
    void aProofThatLacksOnlyItsWitnessIsSoonTriedAgainAndThenEverMoreRarely() {
        CallSafety safety = firstSentAtZero(BOUNDED, Kind.PAYOUT);
        safety.onSent(KEY_SPOILED, false, 0);
        long dueMs = safety.shortenForProof(60_000, 0);

        assertThat(safety.onLookedUp(NOT_FOUND, dueMs, dueMs, WINDOW_MS, dueMs - 2300))
                .isNull();

        assertThat(safety.shortenForProof(4000, dueMs)).isEqualTo(500);
        assertThat(safety.shortenForProof(4000, dueMs + 500)).isEqualTo(1000);
        assertThat(safety.shortenForProof(4000, dueMs + 10_000)).isEqualTo(4000);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            PAYOUT,        true,  NO_ANSWER,   Replayable
            PAYOUT,        true,  REJECTED,    LookingUp
            PAYOUT,        true,  KEY_SPOILED, Outwaiting
            AUTHORIZATION, true,  KEY_SPOILED, Replayable
            AUTHORIZATION, false, KEY_SPOILED, Unprovable
            """)
    void whereTheFirstAnswerLeads(Kind kind, boolean bounded, GatewayResult.Nothing first, String expected) {
        CallSafety safety = firstSentAtZero(bounded ? BOUNDED : UNBOUNDED, kind);
        safety.onSent(first, false, 0);
        assertThat(safety.state().getClass().getSimpleName()).isEqualTo(expected);
    }

    @ParameterizedTest
    @EnumSource
    void noLateAnswerUndoesAnOperatorsWord(GatewayResult.Nothing late) {
        CallSafety safety = firstSentAtZero(BOUNDED, Kind.PAYOUT);
        safety.failByOperator();
        safety.onSent(late, false, 1000);
        assertThat(safety.onLookedUp(late, 2000, 2000, WINDOW_MS, 2000)).isNull();
        assertThat(safety.state()).isInstanceOf(CallState.FailedByOperator.class);
        assertThat(safety.trySend(2000)).isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void aGatewayWithNoBoundsGetsNoSecondKeyAndFailsNothingThatMayHaveRun(Kind kind) {
        CallSafety spoiled = firstSentAtZero(UNBOUNDED, kind);
        assertThat(play(spoiled, KEY_SPOILED, KEY_SPOILED)).isEqualTo("open");
        assertThat(spoiled.doubt()).isEqualTo(Doubt.UNPROVABLE);
        assertThat(play(firstSentAtZero(UNBOUNDED, kind), NO_ANSWER, REJECTED)).isEqualTo("open");
    }

    @Test
    void aKeyIsReplayedOnlyWithinSecondsOfItsFirstUseOrOfAnEmptyLookUp() {
        CallSafety safety = firstSentAtZero(BOUNDED, Kind.PAYOUT);
        assertThat(safety.trySend(9000)).isTrue();
        assertThat(safety.trySend(10_000)).isFalse();
        safety.onLookedUp(NO_ANSWER, 10_000, 15_000, WINDOW_MS, 15_000);
        assertThat(safety.trySend(15_000)).isFalse();
        safety.onLookedUp(NOT_FOUND, 16_000, 17_000, WINDOW_MS, 17_000);
        assertThat(safety.trySend(26_000)).isTrue();
        assertThat(safety.trySend(27_000)).isFalse();
    }

    @Test
    void keysThatAreKeptTooBrieflyGetOneCopyOnceTheLastIsOutwaited() {
        GatewayProfile slow = new GatewayProfile(60_000, 2000, true, true);
        long windowMs = slow.replayWindowMs(60_000);
        CallSafety safety = new CallSafety(slow, Kind.PAYOUT, 0, windowMs, Origin.NOBODY).firstUsed();
        safety.onSent(new GatewayResult.Throttled(0), false, 0);
        safety.onLookedUp(NOT_FOUND, 1000, 1000, windowMs, 1000);
        assertThat(safety.trySend(1000)).as("after a copy that did nothing").isTrue();

        safety.onSent(NO_ANSWER, false, 6000);
        assertThat(safety.trySend(6000)).isFalse();
        safety.onLookedUp(NOT_FOUND, 64_000, 64_000, windowMs, 64_000);
        assertThat(safety.trySend(64_000)).isFalse();
        safety.onLookedUp(NOT_FOUND, 65_000, 65_000, windowMs, 65_000);
        assertThat(safety.trySend(65_000)).isTrue();
    }

    @Test
    void anOperationWithOtherTermsFailsNoCallThatMayHaveMadeIt() {
        CallSafety inherited = new CallSafety(BOUNDED, Kind.PAYOUT, 0, 0, Origin.EARLIER_LEADER);
        CallSafety restored = new CallSafety(BOUNDED, Kind.PAYOUT, 0, 0, Origin.LOST_CLUSTER);
        assertThat(inherited.onLookedUp(REFERENCE_TAKEN, 60_000, 60_000, WINDOW_MS, 60_000))
                .isNull();
        assertThat(inherited.trySend(60_000)).isFalse();
        assertThat(inherited.doubt()).isEqualTo(Doubt.MISMATCH);
        assertThat(restored.onLookedUp(REFERENCE_TAKEN, 60_000, 60_000, WINDOW_MS, 60_000))
                .isEqualTo(Outcome.Result.DECLINED);
    }
}
