package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The events that a lost cluster sent say how to repeat what left no trace at the gateway. */
class RepeatFromEventsTest {
    private static final String HOLD = "/v1/sellers/a/payout-holds/fraud";
    private static final String SCHEDULE = "/v1/payout-schedules/weekly";

    private final Shop shop = new Shop();

    @Test
    void theAuditRecordsRequestsBringTheLostChangesBack() {
        shop.sell("first", "a", "b");
        shop.backUp();
        send("PUT", HOLD, "{'reason': 'stolen cards'}");
        send(
                "PUT",
                "/v1/sellers/b/adjustments/fine",
                "{'debit': 'seller:b:payable', 'credit': 'platform:fees', 'currency': 'USD', 'amount': 30, 'reason': 'late'}");
        send(
                "PUT",
                SCHEDULE,
                "{'currency': 'USD', 'minimum': 7, 'every_s': 604800, 'first_at': '2031-01-01T00:00:00Z'}");
        send("POST", "/v1/intake/refunds/pause", "");
        List<JsonNode> requests = events("audit.recorded").stream()
                .map(event -> event.at("/data/record"))
                .filter(record -> !record.path("type").asString().startsWith("backup."))
                .map(record -> record.path("request"))
                .toList();

        shop.restoreAndPromote();
        requests.forEach(request -> send(
                request.path("method").asString(),
                request.path("path").asString(),
                request.has("body") ? request.path("body").toString() : ""));
        shop.steps.resume("{}");

        assertThat(requests).hasSize(4);
        assertThat(shop.world.client().get(HOLD).path("reason").asString()).isEqualTo("stolen cards");
        assertThat(shop.payOut("a", "p", 2).text("status")).isEqualTo("failed");
        assertThat(shop.payable("b")).isEqualTo(970);
        assertThat(shop.world.client().get(SCHEDULE).path("minimum").asInt()).isEqualTo(7);
        assertThat(shop.world.client().get("/v1/intake").path("refunds").asString())
                .isEqualTo("paused");
    }

    @Test
    void aHoldIsOneEventAndItsReleaseAnother() {
        for (String hold : List.of(HOLD, "/v1/payout-holds/all")) {
            send("PUT", hold, "{'reason': 'r'}");
            send("PUT", hold, "{'reason': 'r'}");
            send("DELETE", hold, "");
        }

        assertThat(events("hold.placed,hold.released"))
                .map(event -> String.join(
                        " ",
                        event.path("type").asString(),
                        event.at("/data/seller").asString("*"),
                        event.at("/data/id").asString(),
                        event.at("/data/reason").asString()))
                .containsExactlyInAnyOrder(
                        "hold.placed a fraud r",
                        "hold.released a fraud r",
                        "hold.placed * all r",
                        "hold.released * all r");
    }

    @Test
    void noRecordHasASecret() {
        String secret = "whsec_" + "c2VjcmV0".repeat(4);
        send(
                "PUT",
                "/v1/webhooks/orders",
                "{'url': 'http://127.0.0.1:9/token', 'types': ['hold.placed'], 'secret': '" + secret + "'}");

        JsonNode request = events("audit.recorded").getLast().at("/data/record/request");
        assertThat(request.toString()).contains("hold.placed").doesNotContain(secret, "token");
        assertThat(request.path("withheld")).map(JsonNode::asString).containsExactly("url", "secret");
    }

    private void send(String method, String path, String body) {
        var reply = shop.call(method, path, body.replace('\'', '"'));
        assertThat(reply.isSuccess()).as("%s", reply).isTrue();
    }

    private List<JsonNode> events(String types) {
        shop.world.time().passMs(1000);
        return shop.world
                .client()
                .get("/v1/events?types=" + types)
                .path("events")
                .valueStream()
                .toList();
    }
}
