package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

class NewEventTypesTest {
    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1), FeatureLevel.V0_4);

    @Test
    void aWebhookFromBeforeTheUpgradeGetsThemOnlyIfItAsks() {
        List<String> told = new ArrayList<>();
        world.receiveWebhooks((request, respond) -> {
            told.add(request.target()
                    + ' '
                    + new String(request.body(), UTF_8).replaceFirst(".*?\"type\":\"([a-z.]+).*", "$1"));
            respond.accept(new Response(204, Headers.NONE, new byte[0]));
        });
        world.found();
        for (String name : List.of("old", "repeated", "asking")) {
            put("/v1/webhooks/" + name, "{'url':'http://shop/" + name + "'}");
        }
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::upgrade);
        world.machines().forEach(Machine::start);

        put("/v1/webhooks/asking", "{'url':'http://shop/asking','types':['checkout.authorized']}");
        time.passMs(30_000);
        put("/v1/webhooks/repeated", "{'url':'http://shop/repeated'}");
        put("/v1/webhooks/new", "{'url':'http://shop/new'}");
        put(
                "/v1/checkouts/c?wait=2&until=authorized",
                "{'shopper':'u','currency':'USD','payment_method':'t','capture':'manual','legs':[{'seller':'s','amount':1}]}");
        world.client().await("POST", "/v1/checkouts/c/capture", "");
        time.passMs(10_000);

        assertThat(told)
                .containsOnly(
                        "/old checkout.completed",
                        "/repeated checkout.completed",
                        "/asking checkout.authorized",
                        "/new checkout.authorized",
                        "/new checkout.completed");
    }

    private void put(String target, String json) {
        assertThat(world.client().await("PUT", target, json.replace('\'', '"')).isSuccess())
                .isTrue();
    }
}
