package pay.tessaly.simulation.admission;

import java.net.URI;
import java.util.List;
import java.util.function.Predicate;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.check.RetriesPauseAndEnd;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Three nodes with one shard of each kind, for scripts about what payments share. Callbacks are lost. */
abstract class ShopWorld {
    final Timeline time = new Timeline(1, null);
    final World world = new World(time, new Shape(3, 0, 1, 1, 1, 1 << 20, 86_400_000, 0));
    final Shop shop = new Shop(world);
    final GatewayFront front;

    ShopWorld() {
        RetriesPauseAndEnd.watch(world);
        world.found();
        front = new GatewayFront(world);
        weather("\"async\": 0");
    }

    final void weather(String fields) {
        world.gateway()
                .setWeather(Weather.parse(
                        "{\"lose_callback\": 1, \"latency_ms\": {\"p50\": 50, \"p99\": 100}, " + fields + '}'));
    }

    final void answer(Predicate<Request> which, int status) {
        world.gateway().intercept(request -> {
            if (which.test(request)) {
                return new Response(status, Headers.NONE, new byte[0]);
            }
            return front.answer(request);
        });
    }

    static String challenged(int legs, int timeoutS) {
        return Shop.order(
                        0,
                        legs,
                        "\"three_d_secure\": {\"return_url\": \"shop://back\", \"timeout_s\": %d},".formatted(timeoutS))
                .replace("\"tok\"", "\"tok_3ds\"");
    }

    final Reply challenge(String id, int timeoutS) {
        return world.client().await("PUT", "/v1/checkouts/" + id + "?wait=9", challenged(1, timeoutS));
    }

    final List<Reply> challengeMany(int count, int timeoutS) {
        return shop.runJob(
                count, i -> new Shop.Call("PUT", "/v1/checkouts/w" + i + "?wait=9", challenged(1, timeoutS)));
    }

    /** @param button {@code pass} or {@code fail} */
    final void press(Reply waiting, String button) {
        String page = URI.create(waiting.body().at("/action/url").asString()).getPath();
        world.gateway().control("POST", page + '/' + button, "");
    }

    /** Its status, and its reason if it has one. */
    final String ending(String id) {
        var checkout = world.client().get("/v1/checkouts/" + id);
        return (checkout.path("status").asString()
                        + ' '
                        + checkout.path("reason").asString(""))
                .strip();
    }

    /** Places holds, and comes back 30 s before the first of them expires. The nodes are off in between. */
    final void ageHolds(int count) {
        long expiresMs = time.nowMs() + 7 * 86_400_000L;
        shop.runJob(
                count,
                i -> new Shop.Call(
                        "PUT",
                        "/v1/checkouts/h" + i + "?wait=9&until=authorized",
                        Shop.order(0, 1, "\"capture\": \"manual\",")));
        world.machines().forEach(Machine::kill);
        time.passMs(expiresMs - 45_000 - time.nowMs());
        world.machines().forEach(Machine::start);
        time.passMs(15_000);
    }
}
