package pay.tessaly.simulation.reconcile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.simulation.check.Postings;
import tools.jackson.databind.JsonNode;

/**
 * A refund or a chargeback may be booked between the answer that shows a checkout final and its event, in either order.
 * Then the two differ in their returned amounts and their version, and in nothing else. Each version between them is one
 * change that the feed tells of, and those changes lead from the lower version's amounts to the higher one's.
 */
final class Amendments {
    private static final String REFUNDED = "refunded";
    private static final String CHARGED_BACK = "charged_back";
    private static final List<String> RETURNS = List.of(REFUNDED, CHARGED_BACK);

    private record Figure(String seller, String field) {}

    /** It has several figures if legs share a chargeback. */
    private record Change(Map<Figure, Long> amounts) {}

    private Amendments() {}

    /**
     * Whether an event tells of this checkout's end, but for such changes.
     *
     * @param mayBeOld whether it may have ended under release 0.2, which gave such changes no versions of their own
     */
    static boolean explain(JsonNode shown, List<JsonNode> events, boolean mayBeOld) {
        return shown.has("legs")
                && events.stream()
                        .map(event -> event.path("data"))
                        .filter(told -> told.path("id").equals(shown.path("id")))
                        .filter(told -> withoutReturns(told).equals(withoutReturns(shown)))
                        .anyMatch(told -> version(told) < version(shown)
                                ? leadsTo(told, shown, events, mayBeOld)
                                : leadsTo(shown, told, events, mayBeOld));
    }

    private static boolean leadsTo(JsonNode earlier, JsonNode later, List<JsonNode> events, boolean mayBeOld) {
        Map<Figure, Long> start = figures(earlier);
        Map<Figure, Long> growth = figures(later);
        start.forEach((figure, amount) -> growth.merge(figure, -amount, Long::sum));
        int versions = version(later) - version(earlier);
        List<Change> changes = changes(earlier.path("id"), events);
        IntStream counts =
                mayBeOld ? IntStream.rangeClosed(Math.max(1, versions - 1), changes.size()) : IntStream.of(versions);
        return versions > 0
                && addsUp(earlier)
                && addsUp(later)
                && counts.anyMatch(count -> canMake(changes, start, growth, count));
    }

    /** Each change came before the earlier version, between the two, or after the later one. */
    private static boolean canMake(
            List<Change> changes, Map<Figure, Long> start, Map<Figure, Long> growth, int versions) {
        if (changes.isEmpty() || versions < 0) {
            return versions == 0 && isZero(start) && isZero(growth);
        }
        Change change = changes.getFirst();
        List<Change> rest = changes.subList(1, changes.size());
        return canMake(rest, start, growth, versions)
                || canMake(rest, start, less(growth, change), versions - 1)
                || canMake(rest, less(start, change), growth, versions);
    }

    private static Map<Figure, Long> less(Map<Figure, Long> figures, Change change) {
        Map<Figure, Long> left = new HashMap<>(figures);
        change.amounts.forEach((figure, amount) -> left.merge(figure, -amount, Long::sum));
        return left;
    }

    private static boolean isZero(Map<Figure, Long> figures) {
        return figures.values().stream().allMatch(amount -> amount == 0);
    }

    /** A refund counts while it is pending, so one that the gateway declined came and went. One that was refused never came. */
    private static List<Change> changes(JsonNode checkout, List<JsonNode> events) {
        List<Change> changes = new ArrayList<>();
        for (JsonNode event : events) {
            JsonNode data = event.path("data");
            if (data.path("checkout").equals(checkout)) {
                String type = event.path("type").asString();
                List<Integer> signs = switch (type) {
                    case "refund.succeeded", "chargeback.booked" -> List.of(1);
                    case "refund.returned" -> data.has("refund") ? List.of(-1) : List.of();
                    case "chargeback.reversed" -> List.of(-1);
                    case "refund.failed" ->
                        data.path("reason").asString().equals("declined") ? List.of(1, -1) : List.of();
                    default -> List.of();
                };
                String field = type.startsWith("refund.") ? REFUNDED : CHARGED_BACK;
                signs.forEach(sign -> changes.add(new Change(Postings.sharesOf(data)
                        .collect(Collectors.toMap(
                                share -> new Figure(share.path("seller").asString(""), field),
                                share -> sign * share.path("amount").asLong())))));
            }
        }
        return asShown(changes);
    }

    /** A win that is booked ahead of its chargeback doesn't show, and the chargeback then shows only what is left. */
    private static List<Change> asShown(List<Change> booked) {
        Map<Figure, Long> nets = new HashMap<>();
        List<Change> shown = new ArrayList<>();
        for (Change change : booked) {
            Map<Figure, Long> amounts = new HashMap<>();
            change.amounts.forEach((figure, amount) -> {
                long net = nets.merge(figure, amount, Long::sum);
                amounts.put(
                        figure,
                        figure.field.equals(CHARGED_BACK) ? Math.max(0, net) - Math.max(0, net - amount) : amount);
            });
            if (!isZero(amounts)) {
                shown.add(new Change(amounts));
            }
        }
        return shown;
    }

    private static Map<Figure, Long> figures(JsonNode checkout) {
        Map<Figure, Long> figures = new HashMap<>();
        for (JsonNode leg : checkout.path("legs")) {
            RETURNS.forEach(field -> figures.put(
                    new Figure(leg.path("seller").asString(), field),
                    leg.path(field).asLong(0)));
        }
        return figures;
    }

    private static boolean addsUp(JsonNode checkout) {
        return RETURNS.stream()
                .allMatch(field -> checkout.path(field).asLong(0)
                        == checkout.path("legs")
                                .valueStream()
                                .mapToLong(leg -> leg.path(field).asLong(0))
                                .sum());
    }

    private static int version(JsonNode checkout) {
        return checkout.path("version").asInt();
    }

    private static JsonNode withoutReturns(JsonNode checkout) {
        JsonNode plain = checkout.deepCopy().asObject().remove(RETURNS).without("version");
        plain.path("legs").forEach(leg -> leg.asObject().remove(RETURNS));
        return plain;
    }
}
