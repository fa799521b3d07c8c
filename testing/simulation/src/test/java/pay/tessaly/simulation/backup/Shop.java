package pay.tessaly.simulation.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** A small cluster that a test trades on, loses and restores. Every leg is of 1000. */
final class Shop {
    static final String MANUAL = "\"capture\": \"manual\",";

    static final Response DOWN = new Response(502, Headers.NONE, new byte[0]);

    private static final long DAY_MS = 86_400_000;

    final World world;
    final RestoreSteps steps;
    private Copier.@Nullable Copy copy;
    private @Nullable Disk backup;

    Shop() {
        this(FeatureLevel.LATEST);
    }

    Shop(FeatureLevel build) {
        this(3, 1, 2, DAY_MS, build, _ -> {});
    }

    Shop(int nodes, int checkoutShards, int ledgerShards) {
        this(nodes, checkoutShards, ledgerShards, DAY_MS, FeatureLevel.LATEST, _ -> {});
    }

    static Shop withTwoGateways() {
        return new Shop(3, 1, 2, DAY_MS, FeatureLevel.LATEST, World::addGateway);
    }

    static Shop atStripe() {
        return new Shop(
                3, 1, 2, DAY_MS, FeatureLevel.LATEST, world -> world.gateway().playStripe());
    }

    static Shop withKeysKeptFor(long keyTtlMs) {
        return new Shop(3, 1, 2, keyTtlMs, FeatureLevel.LATEST, _ -> {});
    }

    private Shop(
            int nodes,
            int checkoutShards,
            int ledgerShards,
            long keyTtlMs,
            FeatureLevel build,
            Consumer<World> beforeFounding) {
        world = new World(
                new Timeline(1, null),
                new Shape(nodes, 0, 1, checkoutShards, ledgerShards, 20_000, keyTtlMs, 0),
                build);
        steps = new RestoreSteps(world);
        beforeFounding.accept(world);
        world.found();
        world.endFaultyTime();
        world.gateway().setWeather(Weather.INSTANT);
    }

    Reply call(String method, String path, String body) {
        return world.client().await(method, path, body);
    }

    Reply order(String id, String fields, String... sellers) {
        List<String> legs = Stream.of(sellers)
                .map(seller -> "{\"seller\": \"" + seller + "\", \"amount\": 1000}")
                .toList();
        return call("PUT", "/v1/checkouts/" + id + "?wait=2", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", %s "legs": %s}""".formatted(fields, legs));
    }

    void sell(String id, String... sellers) {
        assertThat(order(id, "", sellers).text("status")).isEqualTo("completed");
    }

    Reply post(String checkoutPath) {
        return call("POST", "/v1/checkouts/" + checkoutPath + "?wait=5", "");
    }

    Reply postOnce(String checkoutPath) {
        List<Reply> replies = new ArrayList<>();
        world.client().call("POST", "/v1/checkouts/" + checkoutPath, "", replies::add);
        world.time().passUntil(() -> !replies.isEmpty(), 20_000);
        return replies.getFirst();
    }

    Reply refund(String checkout, String seller, long amount) {
        return call(
                "PUT",
                "/v1/checkouts/" + checkout + "/refunds/r?wait=5",
                "{\"seller\": \"%s\", \"amount\": %d}".formatted(seller, amount));
    }

    Reply payOut(String seller, String id, int waitS) {
        return call(
                "PUT",
                "/v1/sellers/" + seller + "/payouts/" + id + "?wait=" + waitS,
                "{\"currency\": \"USD\", \"amount\": 1000}");
    }

    /** From now on the gateway answers every call to this path so, and makes nothing. */
    void refuse(String path, int status) {
        world.gateway()
                .intercept(request ->
                        request.target().equals(path) ? new Response(status, Headers.JSON, new byte[0]) : null);
    }

    void chargeBack(String checkout) {
        String capture = made(OperationType.CAPTURE).stream()
                .filter(each -> checkout.equals(each.checkout()))
                .findFirst()
                .orElseThrow()
                .id();
        world.gateway().control("POST", "/sim/chargebacks", "{\"operation\": \"" + capture + "\"}");
        world.time().passMs(5000);
    }

    /** The first operation of this type is declined after all. */
    void failLate(OperationType type) {
        String operation = made(type).getFirst().id();
        world.gateway().control("POST", "/sim/failures", "{\"operation\": \"" + operation + "\"}");
        world.time().passMs(5000);
    }

    long payable(String seller) {
        return world.client()
                .get("/v1/accounts/seller:" + seller + ":payable?currency=USD")
                .path("balance")
                .asLong();
    }

    /** Waits for reconciliation to have judged everything. */
    void assertBooksAgree() {
        world.time().passMs(30_000);
        JsonNode totals = world.client().get("/v1/reconciliation");
        assertThat(totals.path("open_breaks").asInt()).as("%s", totals).isZero();
        assertThat(totals.path("totals_match").asBoolean()).as("%s", totals).isTrue();
        assertThat(steps.verify()).isEqualTo("passed");
    }

    List<OperationRecord> made(OperationType type) {
        return world.gateway().operations().stream()
                .filter(each -> each.type() == type && each.status() != OperationStatus.DECLINED)
                .toList();
    }

    void backUp() {
        backUp(Copier::start);
    }

    void backUp(Consumer<Copier> start) {
        Copier copier = new Copier(world);
        start.accept(copier);
        assertThat(world.time().passUntil(() -> !copier.copies().isEmpty(), 60_000))
                .isTrue();
        copy = copier.copies().getFirst();
        backup = copier.write(copy);
    }

    void restoreAndPromote() {
        restore();
        steps.promote();
    }

    void restore() {
        restore(_ -> null);
    }

    /** @param answers in the gateway's place, from when the restored nodes start */
    void restore(Function<Request, @Nullable Response> answers) {
        world.machines().forEach(Machine::kill);
        world.time().passMs(1000);
        world.gateway().intercept(answers);
        world.gateway().setWeather(Weather.INSTANT);
        steps.start(
                requireNonNull(copy).manifest(),
                requireNonNull(backup),
                copy.manifest().placement());
    }
}
