package pay.tessaly.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.KEY_SPOILED;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.NOT_FOUND;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.NO_ANSWER;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.REFERENCE_TAKEN;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.REJECTED;

import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.engine.gateway.CallProgress.Doubt;
import pay.tessaly.engine.gateway.CallSafety.Origin;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;

class CallSafetyTest {
    private static final GatewayProfile BOUNDED = new GatewayProfile(30_000, 2000, true, true);
    private static final GatewayProfile UNBOUNDED = new GatewayProfile(30_000, 2000, false, false);
    private static final GatewayProfile UNLISTED = BOUNDED.withoutListedCaptures();
    private static final long WINDOW_MS = BOUNDED.replayWindowMs(86_400_000);

    /** A request a second, for an hour. Look-ups find nothing. Returns the call's outcome and its second, or "open". */
    private static String play(CallSafety safety, GatewayResult firstAnswer, GatewayResult laterAnswers) {
        safety.onSent(firstAnswer, 0);
        for (long nowMs = 1000; nowMs < 3_600_000; nowMs += 1000) {
            if (safety.trySend(nowMs)) {
                safety.onSent(laterAnswers, nowMs);
                continue;
            }
            Outcome.Result result = safety.onLookedUp(NOT_FOUND, nowMs, nowMs, nowMs);
            if (result != null) {
                return result + " " + nowMs / 1000;
            }
        }
        return "open";
    }

    private static CallSafety firstSentAtZero(GatewayProfile profile, Kind kind) {
        return safety(profile, kind, Origin.NOBODY, WINDOW_MS).firstUsed();
    }

    /** A capture or a reversal is for a small part of its parent. */
    private static CallSafety safety(GatewayProfile profile, Kind kind, Origin origin, long windowMs) {
        return new CallSafety(profile, kind, CallSafety.movesMoney(kind), new KeyUse(origin, 0, 0), windowMs);
    }

    @ParameterizedTest
    @EnumSource(names = {"REFUND", "PAYOUT", "REVERSAL"})
    void aKeyThatMayHaveRunIsNotSentAfterItsLifetime(Kind kind) {
        for (Origin origin : Origin.values()) {
            CallSafety safety = safety(origin == Origin.ACCOUNTED_FOR ? UNBOUNDED : BOUNDED, kind, origin, 30_000);
            if (origin == Origin.NOBODY) {
                safety.firstUsed().onSent(NO_ANSWER, 0);
            }
            safety.onLookedUp(NOT_FOUND, 30_000, 30_000, 30_000);
            assertThat(safety.trySend(30_000)).isFalse();
            assertThat(safety.awaitsOperator()).isTrue();
        }
    }

    @Test
    void aKeyWhoseLostCopiesAreAccountedForIsNewAfterAnEmptyLookUp() {
        CallSafety safety = safety(BOUNDED, Kind.REFUND, Origin.ACCOUNTED_FOR, 30_000);
        safety.onLookedUp(NOT_FOUND, 100_000, 100_000, 100_000);
        assertThat(safety.trySend(100_000)).isTrue();
    }

    @Test
    void aCaptureThatOnlyTheSearchShowsGetsANewKeyOnlyIfItsHoldAllowsNoSecond() {
        CallSafety hidden = firstSentAtZero(UNLISTED, Kind.CAPTURE);
        assertThat(play(hidden, KEY_SPOILED, KEY_SPOILED)).isEqualTo("open");
        assertThat(hidden.awaitsOperator()).isTrue();

        assertThat(play(firstSentAtZero(UNLISTED.withOneCapture(), Kind.CAPTURE), KEY_SPOILED, KEY_SPOILED))
                .isEqualTo("KEY_DEAD 35");
    }

    @Test
    void suchACapturesKeyIsNotSentAfterItsLifetime() {
        CallSafety safety = safety(UNLISTED, Kind.CAPTURE, Origin.EARLIER_LEADER, 30_000);
        safety.onLookedUp(NOT_FOUND, 30_000, 30_000, 30_000);
        assertThat(safety.trySend(30_000)).isFalse();
    }

    @Test
    void aProofThatRestedOnListedCapturesEndsWhenTheGatewayStopsListingThem() {
        CallSafety safety = firstSentAtZero(BOUNDED, Kind.CAPTURE);
        safety.onSent(KEY_SPOILED, 0);
        safety.onSent(KEY_SPOILED, 0);
        safety.goBy(UNLISTED, WINDOW_MS);
        assertThat(play(safety, NO_ANSWER, NO_ANSWER)).isEqualTo("open");
    }

    @Test
    void aKeysLifeStartsWithTheFirstCopyThatMayHaveRun() {
        CallSafety safety = safety(BOUNDED, Kind.PAYOUT, Origin.NOBODY, 30_000).firstUsed();
        safety.onSent(new GatewayResult.Throttled(0), 0);
        safety.onSent(GatewayResult.Nothing.NOT_ADMITTED, 0);
        safety.onLookedUp(NOT_FOUND, 100_000, 100_000, 100_000);
        assertThat(safety.trySend(100_000)).isTrue();
        safety.onSent(NO_ANSWER, 105_000);
        safety.onLookedUp(NOT_FOUND, 125_000, 125_000, 125_000);
        assertThat(safety.trySend(129_999)).isTrue();
        assertThat(safety.trySend(130_000)).isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void aCopyThatWasNotAdmittedLeavesNoDoubt(Kind kind) {
        CallSafety safety = firstSentAtZero(BOUNDED.with(Set.of(GatewayProfile.Feature.CLOSES_KEYS)), kind);
        safety.onSent(GatewayResult.Nothing.NOT_ADMITTED, 0);
        assertThat(safety.mayHaveRun()).isFalse();
        assertThat(safety.mustClose()).isFalse();
        assertThat(safety.trySend(1000)).isTrue();
        assertThat(safety.mayHaveRunTwice()).isFalse();
    }

    @Test
    void anEarlierReleasesProofGivesAPayoutNoNewKey() {
        CallSafety safety = safety(BOUNDED, Kind.PAYOUT, Origin.EARLIER_LEADER, WINDOW_MS);
        safety.resumeProof(1000, 0);
        assertThat(play(safety, NO_ANSWER, NO_ANSWER)).isEqualTo("open");
        assertThat(safety.doubt()).isEqualTo(Doubt.UNPROVABLE);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            AUTHORIZATION, KEY_SPOILED, KEY_SPOILED, KEY_DEAD 4
            CAPTURE,       KEY_SPOILED, KEY_SPOILED, KEY_DEAD 2
            VOID,          KEY_SPOILED, KEY_SPOILED, KEY_DEAD 4
            REVERSAL,      KEY_SPOILED, KEY_SPOILED, open
            REFUND,        KEY_SPOILED, KEY_SPOILED, open
            PAYOUT,        KEY_SPOILED, KEY_SPOILED, open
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
        CallSafety safety = firstSentAtZero(UNLISTED.withOneCapture(), Kind.CAPTURE);
        safety.onSent(KEY_SPOILED, 0);
        long dueMs = safety.shortenForProof(60_000, 0);

        assertThat(safety.onLookedUp(NOT_FOUND, dueMs - 1, dueMs, dueMs)).isNull();
        assertThat(safety.shortenForProof(4000, dueMs)).isEqualTo(500);
    }

    @Test
    void aProofThatLacksOnlyItsWitnessIsSoonTriedAgainAndThenEverMoreRarely() {
        CallSafety safety = firstSentAtZero(UNLISTED.withOneCapture(), Kind.CAPTURE);
        safety.onSent(KEY_SPOILED, 0);
        long dueMs = safety.shortenForProof(60_000, 0);

        assertThat(safety.onLookedUp(NOT_FOUND, dueMs, dueMs, dueMs - 2300)).isNull();

        assertThat(safety.shortenForProof(4000, dueMs)).isEqualTo(500);
        assertThat(safety.shortenForProof(4000, dueMs + 500)).isEqualTo(1000);
        assertThat(safety.shortenForProof(4000, dueMs + 10_000)).isEqualTo(4000);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            PAYOUT,        true,  NO_ANSWER,   Replayable
            PAYOUT,        true,  REJECTED,    LookingUp
            PAYOUT,        true,  KEY_SPOILED, Replayable
            PAYOUT,        false, KEY_SPOILED, Unprovable
            AUTHORIZATION, true,  KEY_SPOILED, Replayable
            AUTHORIZATION, false, KEY_SPOILED, Replayable
            CAPTURE,       false, KEY_SPOILED, Unprovable
            """)
    void whereTheFirstAnswerLeads(Kind kind, boolean bounded, GatewayResult.Nothing first, String expected) {
        CallSafety safety = firstSentAtZero(bounded ? BOUNDED : UNBOUNDED, kind);
        safety.onSent(first, 0);
        assertThat(safety.state().getClass().getSimpleName()).isEqualTo(expected);
    }

    @ParameterizedTest
    @EnumSource
    void noLateAnswerUndoesAnOperatorsWord(GatewayResult.Nothing late) {
        CallSafety safety = firstSentAtZero(BOUNDED, Kind.PAYOUT);
        safety.failByOperator();
        safety.onSent(late, 1000);
        assertThat(safety.onLookedUp(late, 2000, 2000, 2000)).isNull();
        assertThat(safety.state()).isInstanceOf(CallState.FailedByOperator.class);
        assertThat(safety.trySend(2000)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"ERROR_REPLAYED, 23000", "KEY_SPOILED, 55000"})
    void anOperatorsWordOutwaitsTheLastCopyUnlessItsKeyHasReplayedAnError(GatewayResult.Nothing answer, long endMs) {
        CallSafety safety = safety(UNBOUNDED, Kind.REFUND, Origin.EARLIER_LEADER, WINDOW_MS);
        safety.onLookedUp(NOT_FOUND, 20_000, 20_000, 20_000);
        assertThat(safety.trySend(20_000)).isTrue();
        safety.onSent(answer, 20_000);
        safety.failByOperator();
        assertThat(safety.onLookedUp(NOT_FOUND, endMs - 1000, endMs, endMs)).isNull();
        assertThat(safety.onLookedUp(NOT_FOUND, endMs, endMs, endMs)).isEqualTo(Outcome.Result.DECLINED);
    }

    @Test
    void theWaitAfterAnOperatorsWordGoesOnAtTheNextLeaderOnlyIfThatHasTheWord() {
        CallSafety first = firstSentAtZero(BOUNDED, Kind.PAYOUT);
        first.onSent(NO_ANSWER, 0);
        first.failByOperator();
        Briefing.Note note = first.note(new OperationRef(Kind.PAYOUT, "seller", "p", 1), false, false, 20_000);

        for (boolean hasWord : new boolean[] {true, false}) {
            var use = new KeyUse(CallSafety.Origin.EARLIER_LEADER, 0, 20_000);
            var next = new CallSafety(BOUNDED, Kind.PAYOUT, true, use, 3_600_000);
            if (hasWord) {
                next.failByOperator();
            }
            next.adopt(note, 20_000);

            assertThat(next.onLookedUp(NOT_FOUND, 34_000, 34_000, 34_000)).isNull();
            assertThat(next.onLookedUp(NOT_FOUND, 35_000, 35_000, 35_000))
                    .isEqualTo(hasWord ? Outcome.Result.DECLINED : null);
        }
    }

    @ParameterizedTest
    @EnumSource(
            names = {"AUTHORIZATION", "VOID"},
            mode = EnumSource.Mode.EXCLUDE)
    void aGatewayWithNoBoundsGetsNoSecondKeyAndFailsNothingThatMayHaveRun(Kind kind) {
        CallSafety spoiled = firstSentAtZero(UNBOUNDED, kind);
        assertThat(play(spoiled, KEY_SPOILED, KEY_SPOILED)).isEqualTo("open");
        assertThat(spoiled.doubt()).isEqualTo(Doubt.UNPROVABLE);
        assertThat(play(firstSentAtZero(UNBOUNDED, kind), NO_ANSWER, REJECTED)).isEqualTo("open");
    }

    @ParameterizedTest
    @EnumSource(names = {"VOID", "REVERSAL"})
    void butAVoidOrAWholeReversalGetsOneSinceASecondMovesNothing(Kind kind) {
        Supplier<CallSafety> sent =
                () -> new CallSafety(UNBOUNDED, kind, false, new KeyUse(Origin.NOBODY, 0, 0), WINDOW_MS).firstUsed();
        assertThat(play(sent.get(), KEY_SPOILED, KEY_SPOILED)).startsWith("KEY_DEAD");
        assertThat(play(sent.get(), NO_ANSWER, REJECTED)).isEqualTo("open");
    }

    @Test
    void soDoesAnAuthorizationAndOneThatIsRejectedIsDeclined() {
        assertThat(play(firstSentAtZero(UNBOUNDED, Kind.AUTHORIZATION), KEY_SPOILED, KEY_SPOILED))
                .isEqualTo("KEY_DEAD 4");
        assertThat(play(firstSentAtZero(UNBOUNDED, Kind.AUTHORIZATION), NO_ANSWER, REJECTED))
                .isEqualTo("DECLINED 46");
    }

    @Test
    void aReversalsProofEndsWhenASecondWouldFitAfterAll() {
        var safety = new CallSafety(BOUNDED, Kind.REVERSAL, false, new KeyUse(Origin.NOBODY, 0, 0), WINDOW_MS);
        safety.firstUsed().onSent(KEY_SPOILED, 0);
        safety.onSent(KEY_SPOILED, 0);
        safety.weigh(true);
        assertThat(play(safety, NO_ANSWER, NO_ANSWER)).isEqualTo("open");
    }

    @Test
    void aKeyIsReplayedOnlyWithinSecondsOfItsFirstUseOrOfAnEmptyLookUp() {
        CallSafety safety = firstSentAtZero(BOUNDED, Kind.PAYOUT);
        assertThat(safety.trySend(9000)).isTrue();
        assertThat(safety.trySend(10_000)).isFalse();
        safety.onLookedUp(NO_ANSWER, 10_000, 15_000, 15_000);
        assertThat(safety.trySend(15_000)).isFalse();
        safety.onLookedUp(NOT_FOUND, 16_000, 17_000, 17_000);
        assertThat(safety.trySend(26_000)).isTrue();
        assertThat(safety.trySend(27_000)).isFalse();
    }

    @Test
    void keysThatAreKeptTooBrieflyGetOneCopyOnceTheLastIsOutwaited() {
        GatewayProfile slow = new GatewayProfile(60_000, 2000, true, true);
        long windowMs = slow.replayWindowMs(60_000);
        CallSafety safety =
                safety(slow, Kind.AUTHORIZATION, Origin.NOBODY, windowMs).firstUsed();
        safety.onSent(new GatewayResult.Throttled(0), 0);
        safety.onLookedUp(NOT_FOUND, 1000, 1000, 1000);
        assertThat(safety.trySend(1000)).as("after a copy that did nothing").isTrue();

        safety.onSent(NO_ANSWER, 6000);
        assertThat(safety.trySend(6000)).isFalse();
        safety.onLookedUp(NOT_FOUND, 64_000, 64_000, 64_000);
        assertThat(safety.trySend(64_000)).isFalse();
        safety.onLookedUp(NOT_FOUND, 65_000, 65_000, 65_000);
        assertThat(safety.trySend(65_000)).isTrue();
    }

    @Test
    void aVoidIsSentAgainBesideThatOfAnotherHold() {
        CallSafety safety = safety(UNBOUNDED, Kind.VOID, Origin.EARLIER_LEADER, WINDOW_MS);
        safety.onLookedUp(REFERENCE_TAKEN, 60_000, 60_000, 60_000);
        assertThat(safety.trySend(60_000)).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"CAPTURE", "REFUND", "PAYOUT"})
    void aLostKeyWhoseClosingShowsAnOperationIsFollowedByNoOther(Kind kind) {
        GatewayProfile closing = UNBOUNDED.with(Set.of(GatewayProfile.Feature.CLOSES_KEYS));
        CallSafety safety = safety(closing, kind, Origin.NOBODY, WINDOW_MS).firstUsed();
        safety.onSent(REJECTED, 0);
        safety.giveUpLostKey(0);

        assertThat(safety.mustClose()).isTrue();
        assertThat(safety.onClosed(REFERENCE_TAKEN)).isEqualTo(Outcome.Result.DECLINED);
    }

    @Test
    void anOperationWithOtherTermsFailsNoCallThatMayHaveMadeIt() {
        CallSafety inherited = safety(BOUNDED, Kind.PAYOUT, Origin.EARLIER_LEADER, WINDOW_MS);
        CallSafety restored = safety(BOUNDED, Kind.PAYOUT, Origin.LOST_CLUSTER, WINDOW_MS);
        assertThat(inherited.onLookedUp(REFERENCE_TAKEN, 60_000, 60_000, 60_000))
                .isNull();
        assertThat(inherited.trySend(60_000)).isFalse();
        assertThat(inherited.doubt()).isEqualTo(Doubt.MISMATCH);
        assertThat(restored.onLookedUp(REFERENCE_TAKEN, 60_000, 60_000, 60_000)).isEqualTo(Outcome.Result.DECLINED);
    }
}
