package pay.tessaly.load.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.load.history.Answer;
import pay.tessaly.load.history.Reason;
import pay.tessaly.load.history.RunClock;
import pay.tessaly.load.history.Status;

class ShownTest {
    private final Timestamps timestamps = new Timestamps(new RunClock(0, 0, 0));

    private Shown parse(String body) {
        return Shown.parse(body.getBytes(UTF_8), timestamps);
    }

    @Test
    void readsACheckoutWhateverElseItHolds() {
        Shown shown = parse("""
                {"extra": {"status": "x"}, "status": "compensated", "reason": "timed_out", "version": 7,
                 "legs": [{"seller": "b", "amount": 9, "status": "voided"}, {"seller": "a", "amount": 5, "fee": 2, "tax": 1}],
                 "created_at": "1970-01-01T00:00:59.999Z", "finished_at": "1970-01-01T01:01:00.5+01:00"}""");
        assertThat(shown.answer())
                .isEqualTo(new Answer(Status.COMPENSATED, 7, Reason.TIMED_OUT, 59_999_000, 60_500_000));
        assertThat(shown.legsDigest()).isEqualTo(Shown.legDigest("a", 5, 2, 1) + Shown.legDigest("b", 9, 0, 0));
        assertThat(timestamps.parseUs("1970-01-01T00:01:00.001Z")).isEqualTo(60_001_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "[]", "{\"status\": \"pending\"}", "{\"status\": \"lost\", \"version\": 1}"})
    void refusesWhatIsNoResource(String body) {
        assertThatThrownBy(() -> parse(body)).isInstanceOf(IllegalArgumentException.class);
    }
}
