package pay.tessaly.simulation.support;

import static pay.tessaly.simulation.support.StoriesAddUp.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Orders with metadata, racing partial and full refunds, and searches, all while nodes fail. */
public final class SupportDesk implements Scenario {
    private static final List<String> SHOPPERS = List.of("ann", "bob", "cy");
    private static final String DECLINED = "tok_decline";

    private static final class Order {
        final String id;
        final String shopper;
        final String token;
        final boolean hasMetadata;

        /** Those that a client has been told are saved. */
        final List<String> refunds = new ArrayList<>();

        boolean isFullyRefunded;

        Order(String id, String shopper, String token, boolean hasMetadata) {
            this.id = id;
            this.shopper = shopper;
            this.token = token;
            this.hasMetadata = hasMetadata;
        }

        String path() {
            return "/v1/checkouts/" + id;
        }
    }

    private final World world;
    private final Timeline time;
    private final List<Order> saved = new ArrayList<>();

    /** Each full refund's parts, as first shown. */
    private final Map<String, List<String>> parts = new TreeMap<>();

    private int asked;
    private int open;

    public SupportDesk(World world) {
        this.world = world;
        time = world.time();
        time.repeat(time.between(40, 150), world::isFaulty, this::act);
    }

    private void act() {
        asked++;
        switch (saved.isEmpty() ? 0 : time.random().nextInt(10)) {
            case 0, 1, 2, 3 -> buy();
            case 4, 5 -> refund(recent());
            case 6 -> refundAll(recent());
            case 7 -> list(recent());
            default -> search(time.any(SHOPPERS));
        }
    }

    private Order recent() {
        return time.any(saved.subList(Math.max(0, saved.size() - 8), saved.size()));
    }

    private void buy() {
        String token = time.any(List.of("tok_ok", "tok_ok", "tok_ok", DECLINED, "tok_decline_second_capture"));
        Order order = new Order("o" + asked, time.any(SHOPPERS), token, time.chance(0.5));
        boolean isManual = time.chance(0.25);
        String body = """
                {"shopper": "%s", "currency": "USD", "payment_method": "%s", "capture": "%s", "metadata": {%s},
                 "legs": [{"seller": "s2", "amount": 1000, "fee": 90, "tax": 70}, {"seller": "s1", "amount": 300}]}""".formatted(
                        order.shopper,
                        token,
                        isManual ? "manual" : "automatic",
                        order.hasMetadata ? "\"cart\": \"of " + order.id + '"' : "");
        send("PUT", order.path(), body, _ -> {
            saved.add(order);
            open++;
            time.afterMs(isManual ? time.random().nextLong(2000) : 0, () -> {
                open--;
                if (isManual) {
                    send("POST", order.path() + "/capture", "", _ -> finish(order.path()));
                } else {
                    finish(order.path());
                }
            });
        });
    }

    private void refund(Order order) {
        String id = "r" + asked;
        String reason = time.chance(0.5) ? "" : "broken";
        String path = order.path() + "/refunds/" + id;
        String body = "{\"seller\": \"s2\", \"amount\": %d, \"refund_reason\": \"%s\"}"
                .formatted(time.between(1, 600), reason);
        send("PUT", path, body, reply -> {
            Violation.unless(
                    reply.text("refund_reason").equals(reason)
                            && (reason.isEmpty() || reply.text("key").equals("admin")),
                    "a refund lost its reason or its key: %s",
                    reply);
            order.refunds.add(id);
            finish(path);
        });
    }

    /** It is sent again later, when a declined part may have left money to refund. */
    private void refundAll(Order order) {
        String path = order.path() + "/full-refunds/f" + asked;
        Consumer<Reply> check = reply -> {
            if (reply.status() == 409) {
                Violation.unless(!parts.containsKey(path), "a full refund that was saved is refused: %s", reply);
                return;
            }
            List<JsonNode> refunds = reply.body().path("refunds").valueStream().toList();
            List<String> shown = refunds.stream()
                    .map(part -> text(part, "id") + " of " + part.path("amount"))
                    .toList();
            Violation.unless(
                    parts.computeIfAbsent(path, _ -> shown).equals(shown), "%s was first %s", reply, parts.get(path));
            order.isFullyRefunded = true;
            refunds.forEach(part -> order.refunds.add(text(part, "id")));
            refunds.forEach(part -> finish(order.path() + "/refunds/" + text(part, "id")));
            time.count("parts of full refunds", refunds.size());
        };
        String body = "{\"refund_reason\": \"never came\"}";
        send("PUT", path + "?wait=3", body, check.andThen(_ -> send("PUT", path, body, check)));
    }

    private void list(Order order) {
        List<String> known = List.copyOf(order.refunds);
        world.client().call("GET", order.path() + "/refunds?limit=200", "", reply -> {
            if (reply.isSuccess()) {
                Violation.unless(ids(reply, "refunds").containsAll(known), "one of %s is missing in %s", known, reply);
            }
        });
    }

    private void search(String shopper) {
        List<String> known = saved.stream()
                .filter(order -> order.shopper.equals(shopper))
                .map(order -> order.id)
                .toList();
        world.client().call("GET", "/v1/search/checkouts?limit=200&shopper=" + shopper, "", reply -> {
            if (!reply.isSuccess()) {
                return;
            }
            List<String> ids = ids(reply, "checkouts");
            Violation.unless(
                    reply.body()
                                    .path("checkouts")
                                    .valueStream()
                                    .allMatch(each -> text(each, "shopper").equals(shopper))
                            && ids.stream().distinct().count() == ids.size(),
                    "a search shows a checkout twice, or another shopper's: %s",
                    reply);
            if (reply.body().path("complete").asBoolean()
                    && !reply.body().path("more").asBoolean()) {
                Violation.unless(ids.containsAll(known), "one of %s is missing in %s", known, reply);
                time.count("complete searches under faults", 1);
            }
        });
    }

    private static List<String> ids(Reply reply, String field) {
        return reply.body()
                .path(field)
                .valueStream()
                .map(each -> text(each, "id"))
                .toList();
    }

    private void finish(String path) {
        send("GET", path + "?wait=5", "", reply -> {
            if (!reply.body().has("finished_at")
                    && !List.of("succeeded", "failed").contains(reply.text("status"))) {
                finish(path);
            }
        });
    }

    private void send(String method, String target, String body, Consumer<Reply> then) {
        open++;
        world.client().insist(method, target, body, reply -> {
            open--;
            Violation.unless(
                    reply.isSuccess()
                            || List.of("checkout_not_completed", "already_compensated")
                                    .contains(reply.text("code")),
                    "a call was refused: %s",
                    reply);
            then.accept(reply);
        });
    }

    @Override
    public String unfinished() {
        return open == 0 ? "" : open + " of the support desk's calls are open";
    }

    @Override
    public void inspect() {
        saved.forEach(this::checkEnd);
    }

    private void checkEnd(Order order) {
        JsonNode checkout = world.client().get(order.path());
        Violation.unless(
                text(checkout.path("metadata"), "cart").equals(order.hasMetadata ? "of " + order.id : ""),
                "the metadata of %s changed",
                checkout);
        // One with metadata was made after any upgrade.
        Violation.unless(
                !order.hasMetadata || !order.token.equals(DECLINED) || checkout.has("decline_code"),
                "%s doesn't say why it was declined",
                checkout);
        JsonNode refunds =
                world.client().get(order.path() + "/refunds?limit=200").path("refunds");
        long refunded = checkout.path("refunded").asLong(0);
        Violation.unless(
                refunded == sumWhere(refunds, "status", "succeeded"),
                "%s disagrees with its refunds %s",
                checkout,
                refunds);
        if (order.isFullyRefunded) {
            long declined = sumWhere(refunds, "reason", "declined");
            Violation.unless(
                    refunded <= 1300 && refunded + declined >= 1300, "a full refund didn't return all of %s", checkout);
        }
    }

    private static long sumWhere(JsonNode refunds, String field, String value) {
        return refunds.valueStream()
                .filter(refund -> text(refund, field).equals(value))
                .mapToLong(refund -> refund.path("amount").asLong())
                .sum();
    }
}
