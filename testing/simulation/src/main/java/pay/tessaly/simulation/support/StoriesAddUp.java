package pay.tessaly.simulation.support;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import pay.tessaly.simulation.check.Postings;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * On a settled cluster, searches find exactly the checkouts that the event feed has told of, and each checkout's amounts
 * and refunds agree with the feed. It needs no traffic of its own, so it can follow any scenario.
 */
public record StoriesAddUp(World world) implements Scenario {
    /** Small, so that most answers need a cursor. */
    private static final int PAGE = 7;

    private static final int MAX_LOOKED_AT = 25;

    @Override
    public void inspect() {
        List<JsonNode> events = readAll("/v1/events?limit=1000", "events");
        Map<String, Set<String>> byShopper = new TreeMap<>();
        data(events, "checkout.completed", "checkout.compensated")
                .forEach(checkout -> byShopper
                        .computeIfAbsent(text(checkout, "shopper"), _ -> new TreeSet<>())
                        .add(text(checkout, "id")));
        sample(List.copyOf(byShopper.entrySet())).forEach(each -> checkShopper(each.getKey(), each.getValue()));
        sample(byShopper.values().stream().flatMap(Set::stream).toList()).forEach(id -> checkOrder(id, events));
        List<JsonNode> entries = readAll("/v1/journal?limit=1000", "entries").stream()
                .filter(entry -> Set.of("sale", "capture_held", "capture_reversed", "refund_paid", "chargeback")
                        .contains(text(entry, "kind")))
                .toList();
        sample(entries).forEach(this::checkOperation);
    }

    private <T> List<T> sample(List<T> all) {
        return all.size() <= MAX_LOOKED_AT
                ? all
                : Stream.generate(() -> world.time().any(all))
                        .limit(MAX_LOOKED_AT)
                        .toList();
    }

    private void checkShopper(String shopper, Set<String> expected) {
        List<JsonNode> found = search("shopper=" + shopper);
        List<String> ids = found.stream()
                .filter(checkout -> checkout.has("finished_at"))
                .map(checkout -> text(checkout, "id"))
                .sorted()
                .toList();
        Violation.unless(
                ids.equals(List.copyOf(expected)), "a search for %s found %s, and not %s", shopper, ids, expected);
        world.time().count("checkouts found by shopper", ids.size());
    }

    private void checkOperation(JsonNode entry) {
        List<String> ids = search("gateway_operation=" + text(entry, "gateway_operation")).stream()
                .map(checkout -> text(checkout, "id"))
                .toList();
        Violation.unless(ids.equals(List.of(text(entry, "checkout"))), "the operation of %s found %s", entry, ids);
    }

    private void checkOrder(String id, List<JsonNode> events) {
        List<JsonNode> refunds = readAll("/v1/checkouts/" + id + "/refunds?limit=2", "refunds");
        List<String> cameBack = data(events, "refund.returned")
                .filter(fact -> text(fact, "checkout").equals(id))
                .map(fact -> fact.path("refund").asString(""))
                .toList();
        List<JsonNode> told = data(events, "refund.succeeded", "refund.failed")
                .filter(refund -> text(refund, "checkout").equals(id))
                .map(refund -> cameBack.contains(text(refund, "id"))
                        ? refund.deepCopy().asObject().put("failed_late", true)
                        : refund)
                .toList();
        Violation.unless(
                refunds.size() == told.size() && refunds.containsAll(told),
                "%s lists the refunds %s, and the feed has %s",
                id,
                refunds,
                told);
        JsonNode checkout = world.client().get("/v1/checkouts/" + id);
        for (JsonNode leg : checkout.path("legs")) {
            String seller = text(leg, "seller");
            long refunded = sum(data(events, "refund.succeeded"), id, seller)
                    - sum(data(events, "refund.returned").filter(fact -> fact.has("refund")), id, seller);
            long chargedBack = sum(data(events, "chargeback.booked"), id, seller)
                    - sum(data(events, "chargeback.reversed"), id, seller);
            Violation.unless(
                    leg.path("refunded").asLong(0) == refunded
                            && leg.path("charged_back").asLong(0) == chargedBack,
                    "%s had %d refunded and %d charged back in %s",
                    seller,
                    refunded,
                    chargedBack,
                    checkout);
            world.time().count("legs that showed a refund", Long.signum(refunded));
            world.time().count("legs that showed a chargeback", Long.signum(chargedBack));
        }
    }

    private static long sum(Stream<JsonNode> facts, String checkout, String seller) {
        return facts.filter(fact -> text(fact, "checkout").equals(checkout))
                .flatMap(Postings::sharesOf)
                .filter(share -> text(share, "seller").equals(seller))
                .mapToLong(fact -> fact.path("amount").asLong())
                .sum();
    }

    private static Stream<JsonNode> data(List<JsonNode> events, String... types) {
        return events.stream()
                .filter(event -> Set.of(types).contains(text(event, "type")))
                .map(event -> event.path("data"));
    }

    /** It first gives a new leader's index the time to catch up. */
    private List<JsonNode> search(String query) {
        String target = "/v1/search/checkouts?" + query + "&limit=" + PAGE;
        for (int tries = 0; !world.client().get(target).path("complete").asBoolean(); tries++) {
            Violation.unless(tries < 10, "the search index never caught up");
            world.time().passMs(1000);
        }
        return readAll(target, "checkouts");
    }

    private List<JsonNode> readAll(String target, String field) {
        List<JsonNode> items = new ArrayList<>();
        String after = "";
        JsonNode page;
        do {
            page = world.client().get(target + "&after=" + after);
            page.path(field).forEach(items::add);
            after = text(page, "next");
        } while (page.path("more").asBoolean());
        return items;
    }

    static String text(JsonNode node, String field) {
        return node.path(field).asString("");
    }
}
