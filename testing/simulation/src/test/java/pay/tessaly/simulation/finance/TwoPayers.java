package pay.tessaly.simulation.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** A small cluster with the gateways "gateway-1" and "gateway-2", by their numbers. Single quotes stand for double ones. */
final class TwoPayers {
    static final long BANK_TAKES_MS = 30_000;

    final Timeline time = new Timeline(1, null);
    final World world;
    private int orders;

    TwoPayers() {
        this(FeatureLevel.LATEST, World::addGateway);
    }

    TwoPayers(FeatureLevel build, Consumer<World> addSecond) {
        world = new World(time, new Shape(3, 0, 1, 2, 3, 20_000, 86_400_000, 0), build);
        addSecond.accept(world);
        world.found();
        world.endFaultyTime();
        world.gateways().forEach(each -> each.setWeather(Weather.INSTANT));
    }

    Reply call(String method, String path, String body) {
        return world.client().await(method, path, body.replace('\'', '"'));
    }

    /** Returns the checkout's id. */
    String sell(int gateway, String seller, long amount) {
        String id = "c" + orders++;
        String order =
                "{'shopper':'u','currency':'USD','payment_methods':[{'gateway':'gateway-%d','token':'tok'}],'legs':[{'seller':'%s','amount':%d}]}"
                        .formatted(gateway, seller, amount);
        assertThat(call("PUT", "/v1/checkouts/" + id + "?wait=9", order).text("status"))
                .isEqualTo("completed");
        return id;
    }

    void refund(String checkout, String seller, long amount) {
        call(
                "PUT",
                "/v1/checkouts/" + checkout + "/refunds/r?wait=2",
                "{'seller':'%s','amount':%d}".formatted(seller, amount));
    }

    Reply payOut(String seller, long amount) {
        return call(
                "PUT",
                "/v1/sellers/" + seller + "/payouts/p" + orders++ + "?wait=2",
                "{'currency':'USD','amount':" + amount + '}');
    }

    void startRun(String id) {
        call("PUT", "/v1/payout-runs/" + id, "{'currency':'USD'}");
        time.passMs(5000);
    }

    /** Its status, what it has paid, and what it lists as unpaid. */
    String run(String id) {
        JsonNode run = world.client().get("/v1/payout-runs/" + id);
        return run.path("status").asString()
                + ' '
                + run.at("/paid/amount").asLong()
                + world.client()
                        .get("/v1/payout-runs/" + id + "/unpaid")
                        .path("unpaid")
                        .valueStream()
                        .map(each -> ", " + each.path("reason").asString() + ' '
                                + each.path("amount").asLong())
                        .collect(Collectors.joining());
    }

    CardGateway gateway(int number) {
        return world.gateways().get(number - 1);
    }

    void keepPending(int gateway) {
        gateway(gateway)
                .setWeather(Weather.parse(
                        "{\"async\": 1, \"latency_ms\": {\"p50\": %d, \"p99\": %<d}}".formatted(BANK_TAKES_MS)));
    }

    void addRow(int gateway, String kind, long amount) {
        gateway(gateway).control("POST", "/sim/" + kind, "{\"currency\": \"USD\", \"amount\": " + amount + '}');
        time.passMs(15_000);
    }

    List<Long> payoutsAt(int gateway) {
        return gateway(gateway).operations().stream()
                .filter(each -> each.type() == OperationType.PAYOUT)
                .map(OperationRecord::amount)
                .toList();
    }

    long heldAt(int gateway) {
        return -world.client()
                .get("/v1/accounts/gateway:gateway-" + gateway + ":clearing?currency=USD")
                .path("balance")
                .asLong();
    }

    JsonNode summary() {
        return world.client()
                .get("/v1/ledger-summary?from=2027-01-01&to=2027-02-01")
                .at("/currencies/0");
    }

    /** Has the first gateway do something to its latest operation of this type. */
    void tell(String control, OperationType type) {
        String operation = gateway(1).operations().stream()
                .filter(each -> each.type() == type)
                .toList()
                .getLast()
                .id();
        gateway(1).control("POST", "/sim/" + control, "{\"operation\": \"" + operation + "\"}");
        time.passMs(15_000);
    }

    /** On the latest build. */
    void restartAll() {
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::upgrade);
        world.machines().forEach(Machine::start);
        assertThat(time.passUntil(world::isReady, 60_000)).isTrue();
        time.passMs(30_000);
    }
}
