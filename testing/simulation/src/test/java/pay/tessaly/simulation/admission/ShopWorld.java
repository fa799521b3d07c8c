package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.ArrayList;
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

/** Three nodes with one shard of each kind unless more are asked for, for scripts about what payments share. Callbacks are lost. */
abstract class ShopWorld {
    final Timeline time = new Timeline(1, null);
    final World world;
    final Shop shop;
    final GatewayFront front;

    ShopWorld() {
        this(1, 1);
    }

    ShopWorld(int checkoutShards, int ledgerShards) {
        world = new World(time, new Shape(3, 0, 1, checkoutShards, ledgerShards, 1 << 20, 86_400_000, 0));
        shop = new Shop(world);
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

    /** Gives the gateway a rate, and waits until every node has heard of it. */
    final void declare(String field, int perS) {
        assertThat(world.client()
                        .await("PUT", "/v1/gateways/gateway-1", "{\"%s\": %d}".formatted(field, perS))
                        .body()
                        .path(field)
                        .asInt())
                .isEqualTo(perS);
        time.passMs(2000);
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

    /** Those that were accepted, by their state a minute later. */
    record Refunds(List<String> made, List<String> late) {
        void expectNoneLate() {
            assertThat(made).isNotEmpty();
            assertThat(late.size()).as("late, beside %s in time", made.size()).isZero();
        }
    }

    /** It starts in 5 s, and repeats none that is refused. */
    final Refunds askForRefunds(int count, long everyMs) {
        Refunds refunds = new Refunds(new ArrayList<>(), new ArrayList<>());
        for (int i = 0; i < count; i++) {
            String path = refundOf(i);
            Runnable check = () -> world.client()
                    .call(
                            "GET",
                            path,
                            "",
                            read -> (read.text("status").equals("succeeded") ? refunds.made : refunds.late).add(path));
            time.afterMs(
                    5000 + everyMs * i,
                    () -> world.client().call("PUT", path, "{\"seller\": \"s0\", \"amount\": 10}", reply -> {
                        if (reply.isSuccess()) {
                            time.afterMs(60_000, check);
                        }
                    }));
        }
        return refunds;
    }

    final void takeOneRefundEvery(long everyMs) {
        takeOneRefundEvery(everyMs, _ -> true);
    }

    final void takeOneRefundEvery(long everyMs, Predicate<Request> mayWin) {
        takeOneEvery("/v1/refunds", everyMs, mayWin);
    }

    final void takeOneEvery(String target, long everyMs, Predicate<Request> mayWin) {
        long[] nextMs = {0};
        answer(
                request -> {
                    if (!request.target().equals(target)) {
                        return false;
                    }
                    boolean tooSoon = !mayWin.test(request) || time.nowMs() < nextMs[0];
                    nextMs[0] = tooSoon ? nextMs[0] : time.nowMs() + everyMs;
                    return tooSoon;
                },
                429);
    }

    static String refundOf(int checkout) {
        return "/v1/checkouts/c" + checkout + "/refunds/r";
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
