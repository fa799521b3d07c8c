package pay.tessaly.engine.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonTest {
    @Test
    void timesAreThoseOfTheJdksFormatter() {
        var formatter = new DateTimeFormatterBuilder().appendInstant(3).toFormatter();
        new Random(1).longs(10_000, -1L << 42, 1L << 48).forEach(ms -> {
            for (long near : new long[] {ms, ms + 7, ms + 60_000, ms}) {
                assertThat(Json.time(near)).isEqualTo(formatter.format(Instant.ofEpochMilli(near)));
            }
        });
    }

    @Test
    void anObjectHasNothingOfThoseBeforeOrAroundIt() {
        assertThatThrownBy(() -> Json.object(json -> {
                    json.writeArrayPropertyStart("half");
                    throw new IllegalStateException("planted");
                }))
                .hasMessage("planted");
        for (int i = 0; i < 2; i++) {
            byte[] outer =
                    Json.object(json -> json.writeStringProperty("inner", new String(Json.object(_ -> {}), UTF_8)));
            assertThat(outer).asString(UTF_8).isEqualTo("{\"inner\":\"{}\"}");
        }
    }
}
