package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.split.Censor;
import tools.jackson.databind.JsonNode;

/** The gateway takes money back while its sale or refund still waits for the ledger. The shards then split and restart. */
class EarlyFactsTest {
    private static final List<String> IDS = List.of("a", "b", "c", "d", "e", "f");

    private final ApiWorld api = new ApiWorld();

    @ParameterizedTest
    @CsvSource({
        "automatic, /sim/chargebacks, checkout.completed, chargeback.booked",
        "automatic, /sim/failures, checkout.completed, capture.failed",
        "manual, /sim/chargebacks, leg.captured, chargeback.booked",
        "refund, /sim/failures, refund.succeeded, refund.returned"
    })
    void theirEventsComeAfterItsOwn(String payment, String fact, String first, String second) {
        if (payment.equals("refund")) {
            IDS.forEach(id -> order(id, "automatic"));
        }
        List<Integer> ledgers = api.world.placement().orElseThrow().shards(ShardKinds.LEDGER).stream()
                .map(Shard::id)
                .toList();
        api.world
                .wires()
                .censorWith((_, _, packet) -> Censor.without(
                        packet, message -> message.type() == Message.Type.PEER && ledgers.contains(message.target())));
        for (String id : IDS) {
            pay(id, payment);
            api.time.passMs(100);
            api.world
                    .gateway()
                    .control(
                            "POST",
                            fact,
                            "{\"operation\": \""
                                    + api.world.gateway().operations().getLast().id() + "\"}");
        }
        api.time.passMs(5000);
        api.takes("PUT /v1/cluster/checkout-shards {'count':4}");
        api.time.passMs(30_000);
        assertThat(api.world.placement().orElseThrow().shards(ShardKinds.CHECKOUT))
                .hasSize(4);
        api.world.machines().forEach(Machine::kill);
        api.world.machines().forEach(Machine::start);
        api.world.wires().censorWith((_, _, packet) -> packet);
        api.time.passMs(20_000);

        List<JsonNode> events = eventsAfter("", first + ',' + second);
        for (String id : IDS) {
            assertThat(events)
                    .filteredOn(event -> event.at("/data/checkout")
                            .asString(event.at("/data/id").asString(""))
                            .equals(id))
                    .map(event -> event.path("type").asString())
                    .containsExactly(first, second);
        }
    }

    private void order(String id, String capture) {
        api.takes(ApiWorld.order(id, 900, "'payment_method':'t','capture':'" + capture + "'")
                .replace("?wait=2", ""));
        api.time.passMs(200);
    }

    private void pay(String id, String payment) {
        if (payment.equals("refund")) {
            api.takes("PUT /v1/checkouts/" + id + "/refunds/r {'seller':'s','amount':1}");
            return;
        }
        order(id, payment);
        if (payment.equals("manual")) {
            api.takes("POST /v1/checkouts/" + id + "/legs/s/capture");
        }
    }

    private List<JsonNode> eventsAfter(String cursor, String types) {
        Reply page = api.takes("GET /v1/events?types=" + types + "&after=" + cursor);
        List<JsonNode> events = new ArrayList<>(page.body().path("events").values());
        if (page.body().path("more").asBoolean()) {
            events.addAll(eventsAfter(page.text("next"), types));
        }
        return events;
    }
}
