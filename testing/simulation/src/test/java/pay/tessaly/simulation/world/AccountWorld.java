package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.FeatureLevel;

/** Three nodes, not yet founded, for scripts about a gateway's account and profile. */
abstract class AccountWorld {
    static final String PLAIN = "\"payment_method\": \"tok\"";

    final Timeline time = new Timeline(1, null);
    final World world;

    AccountWorld() {
        this(FeatureLevel.LATEST);
    }

    AccountWorld(FeatureLevel build) {
        world = new World(time, Shape.small(time).withNodes(3, 0).withKeyTtlMs(86_400_000), build);
    }

    static String at(String gateway) {
        return "\"payment_methods\": [{\"gateway\": \"%s\", \"token\": \"tok\"}]".formatted(gateway);
    }

    static void setAccount(CardGateway gateway, String account) {
        gateway.state("{\"account\": \"" + account + "\"}");
    }

    final void found() {
        world.watchGateway();
        world.found();
    }

    /** It is sent once, so a refusal shows. */
    final Reply order(String id, String fields) {
        List<Reply> replies = new ArrayList<>();
        world.client().call("PUT", "/v1/checkouts/" + id, """
                {"shopper": "u", "currency": "USD", %s, "legs": [{"seller": "s", "amount": 1000}]}""".formatted(fields), replies::add);
        assertThat(time.passUntil(() -> !replies.isEmpty(), 15_000)).isTrue();
        return replies.getFirst();
    }

    final Reply put(String gateway, String json) {
        return world.client().await("PUT", "/v1/gateways/" + gateway, json);
    }

    final void retire(String gateway) {
        for (String state : List.of("draining", "retired")) {
            assertThat(put(gateway, "{\"state\": \"" + state + "\"}").status()).isEqualTo(200);
            time.passMs(10_000);
        }
    }

    final String text(String path, String field) {
        return world.client().get(path).path(field).asString("");
    }

    final void restartAllAfter(Runnable change) {
        world.machines().forEach(Machine::kill);
        change.run();
        world.machines().forEach(Machine::start);
        time.passMs(30_000);
    }

    final void assertKeepsToSixCallsASecond() {
        time.passMs(5000);
        int before = world.gateway().operations().size();
        long startedUs = time.nowUs();

        for (int number = 0; number < 60; number++) {
            order("c" + number, PLAIN);
        }
        time.passMs(5000);

        // One second's worth may come at once.
        int most = (int) (6 * ((time.nowUs() - startedUs) / 1_000_000 + 2));
        assertThat(most).isLessThan(120);
        assertThat(world.gateway().operations().size() - before).isBetween(2, most);
    }

    final void assertUnready(String why) {
        assertThat(world.machines())
                .allSatisfy(machine -> assertThat(machine.node().whyNotReady()).contains(why));
    }
}
