package pay.tessaly.simulation.carts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import pay.tessaly.simulation.reconcile.Trade;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Follows the events in parts and by type, with a key that must see no token, while holds, adjustments and runs are made. */
public final class Warehouse implements Scenario {
    private static final String TOKEN = "tok_secret";
    private static final String HOLD = """
        {"shopper": "u", "currency": "EUR", "payment_method": "%s", "capture": "manual",
         "legs": [{"seller": "w1", "amount": 100}, {"seller": "w2", "amount": 200}]}""".formatted(TOKEN);
    private static final String ADJUSTMENT = """
        {"debit": "platform:fees", "credit": "seller:ID:payable", "currency": "EUR", "amount": 5, "reason": "r"}""";
    private static final List<String> TYPES = List.of(
            "checkout.authorized",
            "checkout.compensated",
            "leg.captured",
            "adjustment.posted",
            "run.finished",
            "hold.placed",
            "audit.recorded",
            "payout.paid");

    private final World world;
    private final Timeline time;
    private final String key;
    private final List<Reader> parts;
    private final List<String> types;
    private final Reader byType;

    /** Each event's type and the id of its subject. */
    private final Set<String> expected = new TreeSet<>();

    private int made;
    private int open;

    private final class Reader {
        private final String target;
        private final List<JsonNode> events = new ArrayList<>();
        private String cursor = "";

        Reader(String query) {
            target = "/v1/events?limit=5&" + query + "&after=";
            open++;
            readOn();
        }

        private void readOn() {
            world.client().callWithKey(key, world.anyMachine(), "GET", target + cursor, "", reply -> {
                Violation.unless(reply.isSuccess() || reply.isRetriable(), "events can't be followed: %s", reply);
                Violation.unless(!reply.body().toString().contains(TOKEN), "an export key sees a token: %s", reply);
                reply.body().path("events").forEach(events::add);
                cursor = reply.body().path("next").asString(cursor);
                if (world.isFaulty()) {
                    time.afterMs(200, this::readOn);
                } else {
                    open--;
                }
            });
        }

        List<JsonNode> readToEnd() {
            long untilMs = time.nowMs() + 60_000;
            while (true) {
                JsonNode page = world.client().get(target + cursor);
                page.path("events").forEach(events::add);
                if (!page.path("more").asBoolean()) {
                    return events;
                }
                Violation.unless(time.nowMs() < untilMs, "%s never ends", target);
                cursor = page.path("next").asString();
            }
        }
    }

    /** It lets time pass, so it is made before any fault is drawn. */
    public Warehouse(World world) {
        this.world = world;
        time = world.time();
        key = world.client()
                .await("POST", "/v1/keys", "{\"name\": \"warehouse\", \"scope\": \"export\"}")
                .text("key");
        time.passMs(2000);
        int count = (int) time.between(2, 5);
        parts = IntStream.range(0, count)
                .mapToObj(part -> new Reader("parts=" + count + "&part=" + part))
                .toList();
        types = List.of(time.any(TYPES), time.any(TYPES), time.any(TYPES));
        byType = new Reader("types=" + String.join(",", types));
        time.repeat(150, world::isFaulty, this::act);
    }

    private void act() {
        String id = "w" + made++;
        if (made % 20 == 1) {
            ask("PUT", "/v1/payout-runs/" + id, "{\"currency\": \"EUR\"}", _ -> expected.add("run.finished " + id));
        } else if (made % 10 == 4) {
            String hold = "/v1/sellers/" + id + "/payout-holds/" + id;
            ask("PUT", hold, "{\"reason\": \"fraud\"}", _ -> expected.add("hold.placed " + id));
        } else if (made % 5 == 2) {
            ask(
                    "PUT",
                    "/v1/sellers/" + id + "/adjustments/a",
                    ADJUSTMENT.replace("ID", id),
                    _ -> expected.add("adjustment.posted " + id));
        } else {
            ask("PUT", "/v1/checkouts/" + id + "?wait=2&until=authorized", HOLD, reply -> {
                if (reply.text("status").equals("authorized")) {
                    expected.add("checkout.authorized " + id);
                }
                String next = time.any(List.of("/capture", "/cancel", "/legs/w1/capture", "/legs/w2/cancel"));
                ask("POST", "/v1/checkouts/" + id + next, "", _ -> {});
            });
        }
    }

    private void ask(String method, String target, String body, Consumer<Reply> ifTaken) {
        open++;
        world.client().insist(method, target, body, reply -> {
            if (reply.isSuccess()) {
                ifTaken.accept(reply);
            }
            open--;
        });
    }

    @Override
    public String unfinished() {
        return open > 0 ? "the warehouse has calls open" : "";
    }

    @Override
    public void inspect() {
        time.passMs(90_000);
        List<JsonNode> all = Trade.readAll(world, "/v1/events?limit=1000&after=", "", "events");
        List<String> names = namesOf(all);
        Violation.unless(new TreeSet<>(names).size() == names.size(), "the feed repeats an event: %s", names);
        expected.forEach(name -> Violation.unless(names.contains(name), "the feed lacks %s", name));

        List<JsonNode> inParts =
                parts.stream().flatMap(part -> part.readToEnd().stream()).toList();
        Violation.unless(namesOf(inParts).equals(names), "the parts have %s, and the feed %s", namesOf(inParts), names);
        Map<String, Integer> versions = new HashMap<>();
        inParts.stream().filter(event -> event.at("/data/legs").isArray()).forEach(event -> {
            int version = event.at("/data/version").asInt();
            Violation.unless(
                    versions.merge(event.at("/data/id").asString(), version, Math::max) == version,
                    "%s is out of order",
                    event);
        });

        List<String> wanted = names.stream()
                .filter(name -> types.contains(name.substring(0, name.indexOf(' '))))
                .toList();
        Violation.unless(
                namesOf(byType.readToEnd()).equals(wanted),
                "%s gave %s, not %s",
                types,
                namesOf(byType.events),
                wanted);
        all.forEach(event -> time.count("events: " + event.path("type").asString(), 1));
    }

    private static List<String> namesOf(List<JsonNode> events) {
        return events.stream()
                .map(event -> {
                    String type = event.path("type").asString();
                    String subject = switch (type) {
                        case "checkout.authorized", "run.finished", "hold.placed" -> "/data/id";
                        case "adjustment.posted" -> "/data/seller";
                        default -> "/id";
                    };
                    return type + ' ' + event.at(subject).asString();
                })
                .sorted()
                .toList();
    }
}
