package pay.tessaly.simulation.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** An adapter serves only the feed's header for a while. */
class EmptiedFeedTest {
    private static final Response HEADER = new Response(
            200, Headers.NONE, "seq,id,type,reference,parent,currency,amount,created_at\n".getBytes(UTF_8));
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_visa", "legs": [{"seller": "s", "amount": 500}]}""";

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsMissingOrReconciledMeanwhile(boolean givesSingleRows) {
        world.found();
        world.client().await("PUT", "/v1/checkouts/before", ORDER);
        assertThat(statusAfter(30_000).get("matched").asLong()).isOne();

        world.gateway()
                .intercept(request -> request.target().startsWith("/v1/settlements")
                                && !(givesSingleRows && request.target().endsWith("limit=1"))
                        ? HEADER
                        : null);
        world.client().await("PUT", "/v1/checkouts/meanwhile", ORDER);
        JsonNode meanwhile = statusAfter(60_000);
        world.gateway().intercept(_ -> null);
        JsonNode afterwards = statusAfter(30_000);

        assertThat(meanwhile.get("open_breaks").asLong()).isZero();
        assertThat(meanwhile.get("reconciled").asBoolean()).isFalse();
        assertThat(afterwards.get("matched").asLong()).isEqualTo(2);
        assertThat(afterwards.get("reconciled").asBoolean()).isTrue();
    }

    @Test
    void aNewReaderKnowsOfARowThatWasJustMatched() {
        for (long seed = 1; seed <= 9; seed++) {
            assertThat(breaksAfterTheReaderDies(seed)).as("seed %s", seed).isZero();
        }
    }

    /** It dies within a second of getting the feed's first row, and from then on only the header is served. */
    private static long breaksAfterTheReaderDies(long seed) {
        Timeline clock = new Timeline(seed, null);
        World cluster = new World(clock, new Shape(3, 0, 1, 1, 1, 1 << 20, 86_400_000, 0));
        cluster.found();
        clock.passUntil(cluster::areLeadersInPlace, 30_000);
        List<Machine> readers = new ArrayList<>();
        cluster.gateway().onCall((machine, request) -> {
            if (isForPage(request)) {
                readers.add(machine);
            }
        });
        List<Response> pages = new ArrayList<>();
        cluster.gateway().rewriteAnswers((request, answer) -> {
            if (isForPage(request) && answer.bodyText().contains("capture")) {
                pages.add(answer);
            }
            return answer;
        });
        cluster.client().await("PUT", "/v1/checkouts/before", ORDER);
        clock.passUntil(() -> !pages.isEmpty(), 30_000);
        clock.passMs(100 * (1 + seed % 9));
        readers.getLast().kill();
        cluster.gateway().intercept(request -> request.target().startsWith("/v1/settlements") ? HEADER : null);
        clock.passMs(5000);
        cluster.client().await("PUT", "/v1/checkouts/meanwhile", ORDER);
        clock.passMs(60_000);
        JsonNode status = cluster.client().get("/v1/reconciliation");
        // If the row died with its reader, no node can know that the feed had one.
        return status.get("matched").asLong() == 0
                ? 0
                : status.get("open_breaks").asLong();
    }

    private static boolean isForPage(Request request) {
        return request.target().startsWith("/v1/settlements")
                && !request.target().endsWith("limit=1");
    }

    private JsonNode statusAfter(long ms) {
        time.passMs(ms);
        return world.client().get("/v1/reconciliation");
    }
}
