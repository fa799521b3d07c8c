package pay.tessaly.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class ErasTest {
    private volatile String era = "";

    @Test
    void aNewPaymentFollowsARestoreAndARepeatDoesNot() throws Exception {
        try (var nodes = new ScriptedNodes(1, this::answer);
                var client = new Connection(nodes.urls(), "key", Retries.DEFAULT)) {
            put(client, "old");
            era = "second";

            assertThat(put(client, "new").status()).isEqualTo(200);
            assertThat(put(client, "new").status()).isEqualTo(200);
            assertThatThrownBy(() -> put(client, "old")).hasMessageContaining("old_era");
            assertThatThrownBy(() -> put(client.inEra(""), "anothers")).hasMessageContaining("old_era");
            assertThat(put(client.inEra("second"), "old").status()).isEqualTo(200);
        }
    }

    @Test
    void aCallThatOutlastsARestoreKeepsItsEra() throws Exception {
        era = "second";
        try (var nodes = new ScriptedNodes(1, ScriptedNodes.problem(504, "outcome_unknown"), this::answer);
                var client = new Connection(nodes.urls(), "key", Retries.DEFAULT)) {
            assertThatThrownBy(() -> put(client, "old")).hasMessageContaining("old_era");
            assertThat(put(client, "new").status()).isEqualTo(200);
        }
    }

    @Test
    @ExpectedToFail(value = "java-client-picks-the-wrong-era", withExceptions = TessalyException.class)
    void aNewPaymentIsMadeThoughItsFirstAttemptFails() throws Exception {
        era = "second";
        try (var nodes = new ScriptedNodes(1, ScriptedNodes.problem(503, "unavailable"), this::answer);
                var client = new Connection(nodes.urls(), "key", Retries.DEFAULT)) {
            assertThat(put(client, "new").status()).isEqualTo(200);
        }
    }

    private static Reply put(Connection client, String id) throws Exception {
        return client.send("PUT", "/v1/sellers/s/payouts/" + id, "{}");
    }

    private void answer(HttpExchange exchange) throws IOException {
        boolean isNew = era.isEmpty() || era.equals(exchange.getRequestHeaders().getFirst(Eras.HEADER));
        exchange.getResponseHeaders().add(Eras.HEADER, era);
        (isNew ? ScriptedNodes.reply(200, "{}") : ScriptedNodes.problem(409, "old_era")).play(exchange);
    }
}
