package pay.tessaly.simulation.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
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

    private JsonNode statusAfter(long ms) {
        time.passMs(ms);
        return world.client().get("/v1/reconciliation");
    }
}
