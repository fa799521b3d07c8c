package pay.tessaly.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.money.saga.OperationRef.Kind;

class PollScheduleTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # After a slow authorization, a capture is old at its first pending answer.
            CAPTURE, 40000,     1,  2000
            CAPTURE, 42000,     2,  4000
            CAPTURE, 600000,    20, 15000
            CAPTURE, 6000,      5,  3000
            REFUND,  100,       1,  2000
            REFUND,  10000,     1,  5000
            REFUND,  600000,    1,  15000
            PAYOUT,  600000,    9,  30000
            PAYOUT,  6000000,   9,  60000
            PAYOUT,  864000000, 9,  600000
            """)
    void aPendingOperationIsPolledLessOftenAsItAges(Kind kind, long ageMs, int pendingAnswers, long pauseMs) {
        assertThat(PollSchedule.pauseMs(kind, ageMs, pendingAnswers, GatewayProfile.STANDARD))
                .isEqualTo(pauseMs);
    }

    @ParameterizedTest
    @CsvSource({"true, 86400000, 15000", "false, 600000, 15000", "false, 86400000, 600000"})
    void soIsARefundThatWaitsForDaysAtAGatewayWithoutBounds(boolean hasBounds, long ageMs, long pauseMs) {
        var profile = new GatewayProfile(30_000, 2000, true, hasBounds);
        assertThat(PollSchedule.pauseMs(Kind.REFUND, ageMs, 9, profile)).isEqualTo(pauseMs);
    }
}
