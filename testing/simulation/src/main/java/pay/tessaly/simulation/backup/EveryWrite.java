package pay.tessaly.simulation.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** A marketplace's days, in which its services and its staff make every kind of write that concerns the books, one at a time. */
final class EveryWrite {
    static final List<String> SELLERS = List.of("a", "b", "c", "d", "e");

    /** A request that a service keeps, and sends again after a restore. */
    record Sent(String method, String path, String body) {}

    private record Order(String path, List<String> sellers) {}

    private final World world;
    private final Timeline time;
    private final Client client;
    private final List<Sent> sent = new ArrayList<>();
    private final List<Order> orders = new ArrayList<>();
    private final List<Order> undecided = new ArrayList<>();
    private final List<String> approvals = new ArrayList<>();
    private final List<String> removable = new ArrayList<>();

    /** By route, as OpenAPI names it. */
    private final Map<String, Runnable> kinds = new TreeMap<>();

    private int count;

    EveryWrite(World world) {
        this.world = world;
        time = world.time();
        client = world.client();
        addPayments();
        addChanges();
    }

    private void addPayments() {
        kinds.put("PUT /v1/checkouts/{id}", () -> undecided.add(place("manual")));
        kinds.put("POST /v1/checkouts/{id}/capture", () -> decide("/capture"));
        kinds.put("POST /v1/checkouts/{id}/cancel", () -> decide("/cancel"));
        kinds.put("POST /v1/checkouts/{id}/legs/{seller}/capture", () -> decideLegs("/capture"));
        kinds.put("POST /v1/checkouts/{id}/legs/{seller}/cancel", () -> decideLegs("/cancel"));
        kinds.put("POST /v1/checkouts/{id}/legs/{seller}/release", () -> {
            Order order = time.any(orders);
            pay("POST", order.path + "/legs/" + time.any(order.sellers) + "/release", "");
        });
        kinds.put("PUT /v1/checkouts/{checkout}/refunds/{id}", () -> {
            Order order = time.any(orders);
            pay(
                    "PUT",
                    order.path + "/refunds/" + id(),
                    "{'seller':'%s','amount':%d}".formatted(time.any(order.sellers), amount()));
        });
        kinds.put(
                "PUT /v1/checkouts/{checkout}/full-refunds/{id}",
                () -> pay("PUT", time.any(orders).path + "/full-refunds/" + id(), "{}"));
        kinds.put("PUT /v1/sellers/{seller}/payouts/{id}", () -> {
            String seller = time.any(SELLERS);
            pay(
                    "PUT",
                    "/v1/sellers/" + seller + "/payouts/" + id(),
                    "{'currency':'USD','amount':%d}".formatted(Math.max(100, payable(seller))));
        });
    }

    private void addChanges() {
        kinds.put("PUT /v1/sellers/{seller}/adjustments/{id}", () -> {
            String seller = time.any(SELLERS);
            String own = "seller:" + seller + ":payable";
            List<String> sides = time.any(List.of(
                    List.of(own, "platform:fees"), List.of("platform:fees", own), List.of("platform:tax", own)));
            change(
                    "PUT",
                    "/v1/sellers/" + seller + "/adjustments/" + id(),
                    "{'debit':'%s','credit':'%s','currency':'USD','amount':%d,'reason':'r'}"
                            .formatted(
                                    sides.getFirst(),
                                    sides.getLast(),
                                    time.random().nextInt(1, 60)));
        });
        kinds.put(
                "PUT /v1/tax-remittances/{id}",
                () -> change(
                        "PUT",
                        "/v1/tax-remittances/" + id(),
                        "{'currency':'USD','amount':%d}".formatted(time.between(1, 400))));
        kinds.put("PUT /v1/sellers/{seller}/repayments/{id}", () -> settleDebt("repayments"));
        kinds.put("PUT /v1/sellers/{seller}/write-offs/{id}", () -> settleDebt("write-offs"));
        kinds.put("PUT /v1/sellers/{seller}/settings", this::changeSettings);
        kinds.put("PUT /v1/sellers/{seller}/destination", () -> {
            String path = "/v1/sellers/" + time.any(SELLERS) + "/destination";
            change("PUT", path, "{'account':'acct_%s','if_version':%d}".formatted(id(), versionOf(path)));
        });
        kinds.put("PUT /v1/payout-holds/{id}", () -> add("/v1/payout-holds/", "{'reason':'r'}"));
        kinds.put("DELETE /v1/payout-holds/{id}", () -> remove("/v1/payout-holds/"));
        kinds.put(
                "PUT /v1/sellers/{seller}/payout-holds/{id}",
                () -> add("/v1/sellers/" + time.any(SELLERS) + "/payout-holds/", "{'reason':'r'}"));
        kinds.put("DELETE /v1/sellers/{seller}/payout-holds/{id}", () -> remove("/v1/sellers/"));
        kinds.put(
                "PUT /v1/payout-schedules/{id}",
                () -> add(
                        "/v1/payout-schedules/",
                        time.any(List.of(
                                "{'currency':'USD','every_s':86400}",
                                "{'currency':'USD','every_s':86400,'first_at':'2031-01-01T00:00:00Z'}",
                                "{'currency':'USD','cron':'0 6 1 7 *'}"))));
        kinds.put("DELETE /v1/payout-schedules/{id}", () -> remove("/v1/payout-schedules/"));
        kinds.put("POST /v1/approvals/{id}/reject", () -> change("POST", time.any(approvals) + "/reject", ""));
        kinds.put("POST /v1/approvals/{id}/reopen", () -> change("POST", time.any(approvals) + "/reopen", ""));
    }

    List<String> routes() {
        return List.copyOf(kinds.keySet());
    }

    /** Gives some sellers reserves, and has a clerk ask for what needs approval. */
    void begin() {
        changeSettings();
        changeSettings();
        changeSettings();
        place("automatic");
        String key = change(
                        "POST",
                        "/v1/keys",
                        "{'name':'clerk','scope':'adjustments','daily_amount':{'USD':99},'approval_above':{'USD':1}}")
                .text("key");
        time.passMs(2000);
        for (String seller : List.of("a", "b")) {
            String body = json(
                    "{'debit':'platform:fees','credit':'seller:%s:payable','currency':'USD','amount':9,'reason':'r'}"
                            .formatted(seller));
            client.callWithKey(
                    key, world.anyMachine(), "PUT", "/v1/sellers/" + seller + "/adjustments/asked", body, _ -> {});
        }
        time.passMs(2000);
        client.get("/v1/approvals")
                .path("approvals")
                .forEach(
                        each -> approvals.add("/v1/approvals/" + each.path("id").asString()));
    }

    void play(int steps) {
        for (int step = 0; step < steps; step++) {
            if (time.chance(0.25)) {
                place("automatic");
            } else if (time.chance(0.06)) {
                chargeBack();
            } else {
                String route = time.any(routes());
                kinds.getOrDefault(route, () -> {}).run();
            }
        }
        time.passMs(10_000);
    }

    /** A hold that nobody decides on is left to the other suites. */
    void end() {
        while (!undecided.isEmpty()) {
            decide("/capture");
        }
        time.passMs(10_000);
    }

    /** Those since the last call. */
    List<Sent> takeSent() {
        List<Sent> since = List.copyOf(sent);
        sent.clear();
        return since;
    }

    List<String> checkouts() {
        return orders.stream().map(Order::path).toList();
    }

    List<String> approvals() {
        return approvals;
    }

    private Order place(String capture) {
        int first = time.random().nextInt(SELLERS.size() - 1);
        var order = new Order("/v1/checkouts/" + id(), SELLERS.subList(first, first + (int) time.between(1, 2)));
        String legs = order.sellers.stream()
                .map(seller -> "{'seller':'%s','amount':%d,'fee':30,'tax':40,'payable_on_release':%b}"
                        .formatted(seller, 200 + amount(), time.chance(0.3)))
                .collect(Collectors.joining(","));
        pay(
                "PUT",
                order.path,
                "{'shopper':'u','currency':'USD','payment_method':'tok','capture':'%s','legs':[%s]}"
                        .formatted(capture, legs));
        orders.add(order);
        return order;
    }

    private Order takeUndecided() {
        return undecided.isEmpty() ? place("manual") : undecided.removeFirst();
    }

    private void decide(String verb) {
        pay("POST", takeUndecided().path + verb, "");
    }

    private void decideLegs(String firstVerb) {
        Order order = takeUndecided();
        order.sellers.forEach(seller -> pay(
                "POST",
                order.path + "/legs/" + seller + (seller.equals(order.sellers.getFirst()) ? firstVerb : "/capture"),
                ""));
    }

    private void chargeBack() {
        List<OperationRecord> captures = world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.CAPTURE && each.status() == OperationStatus.SUCCEEDED)
                .toList();
        OperationRecord capture = time.any(captures);
        world.gateway()
                .control(
                        "POST",
                        "/sim/chargebacks",
                        json("{'operation':'%s','amount':%d}"
                                .formatted(capture.id(), Math.min(capture.amount(), amount()))));
        time.passMs(8000);
    }

    private void settleDebt(String how) {
        for (String seller : SELLERS) {
            long debt = -payable(seller);
            if (debt > 0) {
                change(
                        "PUT",
                        "/v1/sellers/%s/%s/%s".formatted(seller, how, id()),
                        "{'currency':'USD','amount':%d,'reason':'r'}".formatted(time.between(1, debt)));
            }
        }
    }

    private void changeSettings() {
        String path = "/v1/sellers/" + time.any(SELLERS) + "/settings";
        change(
                "PUT",
                path,
                "{'reserve':{'bps':%d,'hold_s':864000},'keep':{'USD':%d},'if_version':%d}"
                        .formatted(
                                time.any(List.of(0, 1000, 1000, 5000)), time.any(List.of(0, 0, 50)), versionOf(path)));
    }

    private void add(String prefix, String body) {
        String path = prefix + id();
        change("PUT", path, body);
        removable.add(path);
    }

    private void remove(String prefix) {
        List<String> paths =
                removable.stream().filter(each -> each.startsWith(prefix)).toList();
        paths.forEach(path -> change("DELETE", path, ""));
        removable.removeAll(paths);
    }

    private long payable(String seller) {
        JsonNode balances = client.get("/v1/sellers/" + seller + "/balances");
        return balances.at("/balances/0/payable").asLong(0);
    }

    private long versionOf(String path) {
        return client.await("GET", path, "").number("version");
    }

    private void pay(String method, String path, String body) {
        if (change(method, path, body).isSuccess() || !path.endsWith("/release")) {
            sent.add(new Sent(method, path, json(body)));
        }
    }

    private Reply change(String method, String path, String body) {
        Reply reply = client.await(method, path, json(body));
        time.count(reply.isSuccess() ? "writes taken" : "writes refused", 1);
        time.passMs(1500);
        return reply;
    }

    private static String json(String text) {
        return text.replace('\'', '"');
    }

    private long amount() {
        return time.random().nextInt(100, 1500);
    }

    private String id() {
        return "x" + ++count;
    }
}
