package pay.tessaly.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class ErasTest {
    private volatile String era = "";
    private volatile long resumedNanos;
    private volatile boolean finished = true;

    @Test
    void aNewPaymentFollowsARestoreAndARepeatDoesNot() throws Exception {
        try (var nodes = new ScriptedNodes(1, this::answer);
                var client = new Connection(nodes.urls(), "key", Retries.DEFAULT)) {
            put(client, "old");
            resume(Duration.ZERO);
            assertThatThrownBy(() -> put(client, "old")).hasMessageContaining("old_era");
            assertThat(put(client, "new").status()).isEqualTo(200);
            assertThat(put(client, "new").status()).isEqualTo(200);
            assertThatThrownBy(() -> put(client, "old")).hasMessageContaining("old_era");
            assertThatThrownBy(() -> put(client.inEra(""), "anothers")).hasMessageContaining("old_era");
            assertThat(put(client.inEra("second"), "old").status()).isEqualTo(200);
        }
    }

    @Test
    void aCallThatOutlastsARestoreKeepsItsEra() throws Exception {
        try (var nodes = new ScriptedNodes(
                        1,
                        exchange -> {
                            resume(Duration.ZERO);
                            ScriptedNodes.problem(504, "outcome_unknown").play(exchange);
                        },
                        this::answer);
                var client = new Connection(nodes.urls(), "key", Retries.DEFAULT)) {
            assertThatThrownBy(() -> put(client, "old")).hasMessageContaining("old_era");
            assertThat(put(client, "new").status()).isEqualTo(200);
        }
    }

    @Test
    void aNewPaymentIsMadeThoughItsFirstAttemptFails() throws Exception {
        resume(Duration.ofMinutes(1));
        try (var nodes = new ScriptedNodes(1, ScriptedNodes.problem(503, "unavailable"), this::answer);
                var client = new Connection(nodes.urls(), "key", Retries.DEFAULT)) {
            assertThat(put(client, "new").status()).isEqualTo(200);
        }
    }

    @Test
    void aNewProcessClaimsNoEraUntilTheRestoreIsFinished() throws Exception {
        resume(Duration.ofMinutes(1));
        finished = false;
        try (var nodes = new ScriptedNodes(1, this::answer);
                var client = new Connection(nodes.urls(), "key", Retries.DEFAULT)) {
            assertThatThrownBy(() -> put(client, "anothers")).hasMessageContaining("old_era");
            assertThat(put(client.inEra("second"), "new").status()).isEqualTo(200);
        }
    }

    @Test
    @ExpectedToFail(value = "restore-charges-a-rejected-order", withExceptions = AssertionError.class)
    void norForAnothersOldIdAfterwards() throws Exception {
        try (var nodes = new ScriptedNodes(1, this::answer);
                var first = new Connection(nodes.urls(), "key", Retries.DEFAULT);
                var second = new Connection(nodes.urls(), "key", Retries.DEFAULT)) {
            put(first, "old");
            resume(Duration.ofMinutes(1));

            assertThatThrownBy(() -> put(second, "old")).hasMessageContaining("old_era");
        }
    }

    /** An age of 0 would say that the restore isn't finished. */
    private void resume(Duration ago) {
        resumedNanos = System.nanoTime() - ago.toNanos();
        era = "second";
        while (ageMs() == 0) {
            Thread.onSpinWait();
        }
    }

    private long ageMs() {
        return Duration.ofNanos(System.nanoTime() - resumedNanos).toMillis();
    }

    private static Reply put(Connection client, String id) throws Exception {
        return client.send("PUT", "/v1/sellers/s/payouts/" + id, "{}");
    }

    private void answer(HttpExchange exchange) throws IOException {
        boolean isNew = era.isEmpty() || era.equals(exchange.getRequestHeaders().getFirst(Eras.HEADER));
        exchange.getResponseHeaders().add(Eras.HEADER, era);
        exchange.getResponseHeaders().add(Eras.NEW_WITHIN, Long.toString(finished ? ageMs() : 0));
        (isNew ? ScriptedNodes.reply(200, "{}") : ScriptedNodes.problem(409, "old_era")).play(exchange);
    }
}
