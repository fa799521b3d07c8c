package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.check.RetriesPauseAndEnd;

/** Three idle nodes that have made one sale, for scripts about calls in doubt. Callbacks are lost unless a script says otherwise. */
abstract class DoubtWorld {
    static final String PAYOUT = "/v1/sellers/a/payouts/p";
    static final String REFUND = "/v1/checkouts/sale/refunds/r";
    static final String CHECKOUT = "/v1/checkouts/order";
    static final GatewayProfile NO_BOUNDS = new GatewayProfile(30_000, 2000, true, false);
    static final Response STORED_ERROR = json(500, "{\"code\": \"internal_error\"}");

    final Timeline time = new Timeline(1, null);
    final World world;
    final List<Request> requests = new ArrayList<>();

    DoubtWorld() {
        world = new World(time, new Shape(3, 0, 1, 1, 1, 20_000, 86_400_000, 0));
        RetriesPauseAndEnd.watch(world);
        world.found();
        calm();
        order("/v1/checkouts/sale", "tok");
        time.passMs(10_000);
        world.gateway().onCall((_, request) -> requests.add(request));
    }

    final void order(String path, String token) {
        world.client().await("PUT", path, """
                {"shopper": "u", "currency": "USD", "payment_method": "%s", "legs": [
                 {"seller": "a", "amount": 1000}, {"seller": "b", "amount": 500}]}""".formatted(token));
    }

    final void payOut() {
        world.client().await("PUT", PAYOUT, "{\"currency\": \"USD\", \"amount\": 100}");
    }

    final void refund(String path) {
        world.client().await("PUT", path, "{\"seller\": \"a\", \"amount\": 10}");
    }

    /** Only the first requests meet this weather. */
    final void in(String fields, Runnable asking) {
        weather(fields);
        asking.run();
        time.passMs(100);
        calm();
    }

    final void weather(String fields) {
        world.gateway().setWeather(Weather.parse("{\"lose_callback\": 1, " + fields + '}'));
    }

    final void calm() {
        weather("\"async\": 0");
    }

    final void breach(String fields) {
        world.gateway().control("PUT", "/sim/breaches", '{' + fields + '}');
    }

    final void answer(Predicate<Request> which, Response with) {
        world.gateway().intercept(request -> which.test(request) ? with : null);
    }

    final void heal() {
        world.gateway().intercept(_ -> null);
    }

    static Response json(int status, String body) {
        return new Response(status, Headers.JSON, body.getBytes(UTF_8));
    }

    /** Null unless the request is for the feed. */
    static @Nullable Response pageOf(String feed, Request request) {
        String header = feed.lines().findFirst().orElseThrow() + '\n';
        Matcher page = Pattern.compile("/v1/settlements\\?after=([0-9]+)&limit=([0-9]+)")
                .matcher(request.target());
        return !page.matches()
                ? null
                : new Response(
                        200,
                        Headers.NONE,
                        feed.lines()
                                .skip(1 + Long.parseLong(page.group(1)))
                                .limit(Long.parseLong(page.group(2)))
                                .collect(Collectors.joining("\n", header, "\n"))
                                .getBytes(UTF_8));
    }

    static boolean isSearch(Request request) {
        return request.target().startsWith("/v1/operations?");
    }

    static boolean isWrite(Request request) {
        return request.method().equals("POST");
    }

    final long sent(String path) {
        return requests.stream().filter(each -> each.target().equals(path)).count();
    }

    final void restart(Machine machine, GatewayProfile profile) {
        machine.declare(profile);
        machine.kill();
        machine.start();
        Violation.unless(time.passUntil(world::isReady, 60_000), "the cluster didn't come back: %s", world);
        time.passMs(5000);
    }

    final void declare(GatewayProfile profile) {
        restart(world.machines().getFirst(), profile);
        time.passMs(20_000);
    }

    /** A payout stores an error, and every node crashes before it hears that. They start again 28 s later. */
    final void loseAStoredErrorInALongCrash() {
        weather("\"error_500_before\": 1, \"latency_ms\": {\"p50\": 1000, \"p99\": 1000}");
        payOut();
        time.passMs(500);
        world.machines().forEach(Machine::kill);
        calm();
        time.passMs(28_000);
        world.machines().forEach(Machine::start);
    }

    final void crashLeaders() {
        int[] shards = Stream.of(ShardKinds.CHECKOUT, ShardKinds.LEDGER)
                .flatMap(kind -> world.placement().orElseThrow().shards(kind).stream())
                .mapToInt(shard -> shard.id())
                .toArray();
        for (Machine machine : world.machines()) {
            if (Arrays.stream(shards).anyMatch(machine::leads)) {
                machine.kill();
                machine.start();
            }
        }
    }

    /** An operator's word that the call moved no money. */
    final Reply settleAsFailed(String referenceAfterCluster) {
        String reference = world.placement().orElseThrow().clusterName() + ':' + referenceAfterCluster;
        return world.client()
                .await(
                        "POST",
                        "/v1/stuck-calls/settle",
                        "{\"reference\": \"%s\", \"outcome\": \"failed\"}".formatted(reference));
    }

    final String status(String path) {
        return world.client().get(path).path("status").asString();
    }

    /** Those that haven't been declined. */
    final List<OperationRecord> made(OperationType type) {
        return world.gateway().operations().stream()
                .filter(each -> each.type() == type && each.status() != OperationStatus.DECLINED)
                .toList();
    }

    final long refundKeys() {
        return requests.stream()
                .filter(each -> each.target().equals("/v1/refunds"))
                .map(each -> each.headers().get("idempotency-key"))
                .distinct()
                .count();
    }
}
