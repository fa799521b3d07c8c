package pay.tessaly.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.KEY_SPOILED;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.NOT_FOUND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.gateway.CallSafety.Origin;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;

/** When the waits of half a minute end, for calls that can't pay twice. */
class LongWaitsTest {
    private static final GatewayProfile BOUNDED = new GatewayProfile(30_000, 2000, true, true);

    private static CallSafety safety(GatewayProfile profile, Kind kind, Origin origin, long lastSentMs) {
        return new CallSafety(profile, kind, false, new KeyUse(origin, 0, lastSentMs), 3_600_000);
    }

    private static Outcome.Result lookUp(CallSafety safety, long nowMs) {
        return safety.onLookedUp(NOT_FOUND, nowMs, nowMs, nowMs);
    }

    @Test
    void aCaptureThatOnlyTheSearchShowsIsOutwaitedFromItsErrorHoweverLateThatComes() {
        GatewayProfile profile = BOUNDED.withoutListedCaptures().withOneCapture();
        CallSafety capture = safety(profile, Kind.CAPTURE, Origin.NOBODY, 0).firstUsed();
        capture.onSent(KEY_SPOILED, 19_000);

        assertThat(lookUp(capture, 48_000)).isNull();
        assertThat(lookUp(capture, 50_000)).isEqualTo(Outcome.Result.KEY_DEAD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theWaitAfterAnOperatorsWordGoesOnAtTheNextLeaderOnceTheWordIsSaved(boolean isSaved) {
        CallSafety first = safety(BOUNDED, Kind.REVERSAL, Origin.EARLIER_LEADER, 0);
        first.failByOperator();
        Briefing.Note note = first.note(new OperationRef(Kind.REVERSAL, "c", "a", 1), false, isSaved, 20_000);
        if (!isSaved) {
            assertThat(note).isNull();
            return;
        }

        CallSafety next = safety(BOUNDED, Kind.REVERSAL, Origin.EARLIER_LEADER, 20_000);
        next.failByOperator();
        next.adopt(note, 20_000);

        assertThat(lookUp(next, 34_000)).isNull();
        assertThat(lookUp(next, 35_000)).isEqualTo(Outcome.Result.DECLINED);
    }
}
