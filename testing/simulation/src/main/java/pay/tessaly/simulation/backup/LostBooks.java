package pay.tessaly.simulation.backup;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.reconcile.Trade;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Plays {@link EveryWrite}, loses all that came after a backup, and restores by the manual's steps. Every account, status and setting must
 * then be as the lost cluster had it. Only what a hold of the restore's names may differ.
 */
public final class LostBooks implements Scenario {
    private static final List<String> PLATFORM =
            List.of("fees", "tax", "tax_remitted", "refunds_due", "bank", "bad_debt", "suspense");

    /** No backup has these, and the restore has steps of its own for them. */
    private static final Set<String> NOT_REPEATED = Set.of("backup", "cluster");

    private final World world;
    private final Timeline time;
    private final Client client;
    private final EveryWrite writes;
    private final RestoreSteps steps;

    public LostBooks(World world) {
        this.world = world;
        time = world.time();
        client = world.client();
        writes = new EveryWrite(world);
        steps = new RestoreSteps(world);
        world.gateway().setWeather(Weather.INSTANT);
    }

    @Override
    public void inspect() {
        writes.begin();
        writes.play(time.random().nextInt(40));
        int recordsBefore = auditRecords().size();
        writes.takeSent();
        Copier copier = new Copier(world);
        Copier.Copy copy = copier.takeOne();
        Disk backup = copier.write(copy);
        writes.play(1 + time.random().nextInt(50));
        writes.end();
        Map<String, String> lost = books();
        List<JsonNode> records = auditRecords();
        long moved = movements();

        world.machines().forEach(Machine::kill);
        steps.start(copy.manifest(), backup, copy.manifest().placement());
        records.stream().skip(recordsBefore).forEach(this::repeat);
        steps.promote();
        sendAgain(writes.takeSent());
        steps.await("caught_up");
        steps.book();
        steps.resume("{}");
        steps.finish();
        time.passMs(10_000);

        Map<String, String> restored = books();
        lost.forEach((name, value) -> {
            boolean isSame = value.equals(restored.get(name));
            Violation.unless(isSame || isNamedByAHold(name), "%s was %s, and is %s", name, value, restored.get(name));
            time.count(isSame ? "facts that came back" : "differences that a hold names", 1);
        });
        Violation.unless(movements() == moved, "the restored cluster moved money");
    }

    /** Oldest first. */
    private List<JsonNode> auditRecords() {
        return Trade.readAll(world, "/v1/events?types=audit.recorded&after=", "", "events").stream()
                .map(event -> event.at("/data/record"))
                .sorted(Comparator.comparing(record -> record.path("timestamp").asString()))
                .toList();
    }

    private void repeat(JsonNode record) {
        JsonNode request = record.path("request");
        if (!request.isMissingNode()
                && !NOT_REPEATED.contains(record.path("type").asString().split("\\.", 2)[0])) {
            String body = request.has("body") ? request.path("body").toString() : "";
            var reply = client.await(
                    request.path("method").asString(), request.path("path").asString(), body);
            Violation.unless(reply.isSuccess(), "%s can't be repeated: %s", record, reply);
        }
    }

    /** Some services send all theirs at once, and so in any order, before each request gets its answer in turn. */
    private void sendAgain(List<EveryWrite.Sent> requests) {
        List<EveryWrite.Sent> hurried = new ArrayList<>(requests.stream()
                .filter(each -> each.method().equals("PUT") && time.seed() % 2 == 0)
                .toList());
        Collections.shuffle(hurried, time.random());
        hurried.forEach(each -> client.call(each.method(), each.path(), each.body(), _ -> {}));
        time.passMs(75_000);
        for (EveryWrite.Sent each : requests) {
            client.await(each.method(), each.path(), each.body());
            time.passMs(1500);
        }
    }

    private Map<String, String> books() {
        Map<String, String> all = new TreeMap<>();
        for (String seller : EveryWrite.SELLERS) {
            String path = "/v1/sellers/" + seller;
            JsonNode balance = client.get(path + "/balances").at("/balances/0");
            long reserve = balance.path("reserve").asLong(0);
            all.put(seller + ": reserve", Long.toString(reserve));
            all.put(
                    seller + ": with reserve",
                    Long.toString(reserve + balance.path("payable").asLong(0)));
            all.put(seller + ": pending", Long.toString(balance.path("pending").asLong(0)));
            all.put(path + "/settings", fields(client.get(path + "/settings"), "reserve", "keep", "version"));
            all.put(
                    path + "/destination",
                    fields(client.await("GET", path + "/destination", "").body(), "account", "version"));
            all.put(
                    path + "/payout-holds",
                    holdsOn(seller).filter(id -> id.startsWith("x")).toList().toString());
        }
        for (String account : PLATFORM) {
            all.put(
                    "platform:" + account,
                    fields(client.get("/v1/accounts/platform:" + account + "?currency=USD"), "balance"));
        }
        all.put(
                "/v1/payout-holds",
                client.get("/v1/payout-holds").findValuesAsString("id").toString());
        all.put("/v1/payout-schedules", client.get("/v1/payout-schedules").toString());
        writes.approvals().forEach(path -> all.put(path, fields(client.get(path), "status")));
        for (String path : writes.checkouts()) {
            JsonNode checkout = client.await("GET", path, "").body();
            all.put(path, fields(checkout, "status", "reason", "refunded", "charged_back"));
            checkout.path("legs")
                    .forEach(leg ->
                            all.put(path + '/' + leg.path("seller").asString(), fields(leg, "status", "refunded")));
        }
        return all;
    }

    private static String fields(JsonNode json, String... names) {
        return Stream.of(names).map(json::path).toList().toString();
    }

    private Stream<String> holdsOn(String seller) {
        return client.get("/v1/sellers/" + seller + "/payout-holds").findValuesAsString("id").stream();
    }

    /** A chargeback's shares can move any of the seller's balances. */
    private boolean isNamedByAHold(String name) {
        String[] parts = name.split(": ", 2);
        return parts.length == 2
                && holdsOn(parts[0])
                        .anyMatch(id -> id.startsWith("restore-")
                                || (id.startsWith("reserve-in-doubt-") && parts[1].equals("reserve")));
    }

    private long movements() {
        return world.gateway().operations().stream()
                .filter(each -> each.status() != OperationStatus.DECLINED && each.type() != OperationType.VOID)
                .count();
    }
}
