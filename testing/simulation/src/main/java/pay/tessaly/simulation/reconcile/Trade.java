package pay.tessaly.simulation.reconcile;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Checkouts, refunds and payouts whose clients never give up, so that each has a known end. */
public final class Trade {
    private final World world;
    private final Timeline time;
    private final List<String> checkouts = new ArrayList<>();

    /** The first answer that showed each final, by its path. */
    private final Map<String, Reply> endings = new TreeMap<>();

    private int asked;
    private int open;

    Trade(World world) {
        this.world = world;
        time = world.time();
        time.repeat(time.between(60, 400), world::isFaulty, this::act);
    }

    private void act() {
        asked++;
        int draw = time.random().nextInt(10);
        if (draw < 6 || checkouts.isEmpty()) {
            String path = "/v1/checkouts/c" + asked;
            checkouts.add(path);
            ask(path, """
                    {"shopper": "u", "currency": "%s", "payment_method": "%s", "legs": [
                     {"seller": "s1", "amount": 1000, "fee": 90, "tax": 70}, {"seller": "s%d", "amount": %d}]}""".formatted(
                            time.any(List.of("USD", "USD", "EUR")),
                            time.chance(0.15) ? "tok_decline_second_capture" : "tok_ok",
                            time.between(2, 6),
                            time.between(1, 5000)));
        } else if (draw < 8) {
            ask(
                    time.any(checkouts) + "/refunds/r" + asked,
                    "{\"seller\": \"s1\", \"amount\": " + time.between(1, 1000) + '}');
        } else {
            ask(
                    "/v1/sellers/s" + time.between(1, 6) + "/payouts/p" + asked,
                    "{\"currency\": \"USD\", \"amount\": " + time.between(1, 500) + '}');
        }
    }

    private void ask(String path, String json) {
        open++;
        world.client().insist("PUT", path + "?wait=5", json, reply -> {
            open--;
            if (reply.status() == 200) {
                endings.put(path, reply);
            } else {
                // A refund gets 404 until its checkout is saved.
                Violation.unless(reply.status() == 202 || reply.status() == 404, "a payment was refused: %s", reply);
                open++;
                time.afterMs(500, () -> {
                    open--;
                    ask(path, json);
                });
            }
        });
    }

    Map<String, Reply> endings() {
        return endings;
    }

    String unfinished() {
        return open == 0 ? "" : open + " payments aren't final";
    }

    /** Every item of a list or a feed. The target ends with {@code after=}. */
    public static List<JsonNode> readAll(World world, String target, String after, String field) {
        List<JsonNode> items = new ArrayList<>();
        JsonNode page = world.client().get(target + after);
        page.path(field).forEach(items::add);
        if (page.path("more").asBoolean(page.has("next"))) {
            items.addAll(readAll(world, target, page.path("next").asString(), field));
        }
        return items;
    }
}
