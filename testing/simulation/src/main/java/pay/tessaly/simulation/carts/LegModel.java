package pay.tessaly.simulation.carts;

import java.math.BigInteger;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import tools.jackson.databind.JsonNode;

/**
 * What one leg must have left in each account. It goes by the order, the client's calls and the gateway's true record, which
 * have no order of events, and shares no code with the rules. It takes each refund's rounding from its answer, and bounds it.
 */
final class LegModel {
    private static final String FEES = "platform:fees";
    private static final String TAX = "platform:tax";
    private static final String GOODWILL = "platform:goodwill";

    private final Cart cart;
    private final JsonNode ordered;
    private final JsonNode shown;
    private final JsonNode sold;
    private final String name;
    private final List<JsonNode> refunds;
    private final List<OperationRecord> operations;
    private final Map<String, Long> posted;

    /** The accounts that haven't been accounted for yet. */
    private final Map<String, Long> rest;

    /** @param posted the balances of the leg's entries, by account */
    LegModel(
            Cart cart,
            int leg,
            JsonNode checkout,
            List<JsonNode> allRefunds,
            List<OperationRecord> ofCheckout,
            Map<String, Long> posted) {
        this.cart = cart;
        this.posted = posted;
        rest = new TreeMap<>(posted);
        ordered = cart.order.path("legs").path(leg);
        shown = checkout.path("legs").path(leg);
        sold = shown.has("capture") ? shown.path("capture") : ordered;
        name = Orders.nameOf(ordered);
        refunds = allRefunds.stream()
                .filter(refund -> Orders.nameOf(refund).equals(name))
                .toList();
        operations =
                ofCheckout.stream().filter(each -> name.equals(each.seller())).toList();
    }

    /** Returns what the leg leaves at the gateway that is nobody's yet. */
    long check(Timeline time) {
        long atGateway = total(OperationType.CAPTURE) - total(OperationType.REFUND) - disputed();
        long earnedByCard = 0;
        if (shown.path("status").asString().equals("captured")) {
            checkSale();
            refunds.forEach(this::checkRefund);
            earnedByCard = checkWhatIsKept(time);
        }
        rest.keySet().removeAll(List.of("gateway:clearing", "platform:suspense"));
        require(rest.values().stream().allMatch(balance -> balance == 0), "has touched other accounts: " + rest);
        return atGateway - earnedByCard;
    }

    private void checkSale() {
        long asked = cart.calls.stream()
                .filter(call -> call.target().endsWith('/' + name + "/capture")
                        && call.body().has("amount"))
                .mapToLong(call -> number(call.body(), "amount"))
                .findAny()
                .orElse(number(ordered, "amount"));
        require(number(sold, "amount") == asked, "is captured for another amount");
        requireTendersInProportion(List.of(sold), ordered);
        requireCalls(each -> each.type() == OperationType.CAPTURE, sold);
    }

    private void checkRefund(JsonNode refund) {
        if (refund.path("reason").asString("").equals("exceeds_captured")) {
            return;
        }
        String id = refund.path("id").asString();
        if (refund.path("status").asString().equals("succeeded")) {
            requireCalls(each -> id.equals(each.refund()), refund);
        }
        JsonNode asked = requestOf(refund);
        for (String field : List.of("amount", "fee", "tax", "platform_share")) {
            require(
                    !asked.has(field) || number(asked, field) == number(refund, field),
                    "has a refund with another " + field);
        }
    }

    private void requireCalls(Predicate<OperationRecord> isOwn, JsonNode funded) {
        long card = Orders.cardOf(funded);
        List<Long> made =
                operations.stream().filter(isOwn).map(OperationRecord::amount).toList();
        require(
                made.equals(card == 0 ? List.of() : List.of(card)),
                "has made " + made + " at the gateway for " + funded);
    }

    /** Returns the card's part of it. */
    private long checkWhatIsKept(Timeline time) {
        List<JsonNode> standing = refunds.stream().filter(this::stands).toList();
        boolean hasFailed = Orders.cardOf(sold) > 0 && total(OperationType.CAPTURE) == 0;
        long cardLeft = Orders.cardOf(sold) - sum(standing, Orders::cardOf);
        require(cardLeft >= 0, "has refunded the card more than it paid");
        Orders.fundingOf(sold).forEach((source, paid) -> {
            long back = sum(standing, refund -> Orders.fundingOf(refund).getOrDefault(source, 0L));
            require(back <= paid, "has given " + source + " more than it paid");
            require(
                    take("platform:funding:" + source) == (hasFailed ? 0 : back - paid),
                    "has left " + source + " wrong");
        });
        if (!cart.hasMovedChargeback
                && operations.stream()
                        .allMatch(each ->
                                each.status() == OperationStatus.SUCCEEDED && each.type() != OperationType.CHARGEBACK)
                && refunds.stream()
                        .noneMatch(refund -> refund.path("reason").asString("").equals("declined"))) {
            requireTendersInProportion(standing, sold);
            require(
                    sum(standing, "amount") == number(sold, "amount")
                            || cart.calls.stream()
                                    .noneMatch(call -> call.target().contains("/full-refunds/")),
                    "isn't refunded in full");
        }
        long kept = hasFailed ? 0 : number(sold, "amount") - sum(standing, "amount");
        long charged = hasFailed ? 0 : Math.min(disputed(), cardLeft);
        checkPlatform(standing, kept, charged, hasFailed);
        long earned = ordered.has("platform")
                ? take("platform:revenue:" + name)
                : take("seller:" + name + ":payable") + take("seller:" + name + ":pending");
        require(earned + take(FEES) + take(TAX) + take(GOODWILL) == kept - charged, "has earned another sum");
        boolean isPending = shown.has("payable_on_release")
                && cart.calls.stream().noneMatch(call -> call.target().endsWith('/' + name + "/release"));
        require(
                balance("seller:" + name + ":pending") == (isPending ? Math.max(0, earned) : 0),
                "has other funds pending");
        if (sum(standing, "amount") == number(sold, "amount")
                && standing.stream().noneMatch(this::isChosen)
                && !hasFailed
                && total(OperationType.CHARGEBACK) == 0) {
            require(posted.values().stream().allMatch(each -> each == 0), "isn't back where it began");
            time.count("legs refunded to the cent", 1);
        }
        return hasFailed ? 0 : cardLeft - charged;
    }

    private void checkPlatform(List<JsonNode> standing, long kept, long charged, boolean hasFailed) {
        JsonNode allocation = cart.calls.stream()
                .filter(call -> disputed() > 0
                        && call.target().contains("/allocation")
                        && call.reply().isSuccess()
                        && Orders.nameOf(call.reply().body()).equals(name))
                .map(Cart.Call::body)
                .findAny()
                .orElse(Orders.object());
        long allocated = number(allocation, "fee") + number(allocation, "tax") + number(allocation, "platform_share");
        long moved = allocated == 0
                ? 0
                : Math.min(
                        charged,
                        product(allocated, disputed())
                                .divide(BigInteger.valueOf(total(OperationType.CHARGEBACK)))
                                .longValueExact());
        long movedShare = -balance(GOODWILL) - sum(standing, "platform_share");
        if (hasFailed || (allocated == 0 && standing.stream().noneMatch(this::isChosen))) {
            require(movedShare == 0, "has cost the platform another share");
            requireShare(balance(FEES), number(sold, "fee"), kept, number(sold, "amount"), 1);
            requireShare(balance(TAX), number(sold, "tax"), kept, number(sold, "amount"), 1);
            return;
        }
        long movedFee = number(sold, "fee") - returnedBy(standing, "fee") - balance(FEES);
        long movedTax = number(sold, "tax") - returnedBy(standing, "tax") - balance(TAX);
        require(balance(FEES) >= 0 && balance(TAX) >= 0, "has given back more fee or tax than it had");
        require(movedFee + movedTax + movedShare == moved, "should have moved " + moved + " to the platform");
        // A part that is won and a seller who bears less each round once.
        requireShare(movedFee, number(allocation, "fee"), moved, Math.max(1, allocated), 2);
        requireShare(movedTax, number(allocation, "tax"), moved, Math.max(1, allocated), 2);
    }

    /** The refund of all the rest returns all that it doesn't state, even if its own amount has no room for that. */
    private long returnedBy(List<JsonNode> standing, String part) {
        JsonNode last =
                standing.stream().max(Comparator.comparing(this::firstMadeAt)).orElse(Orders.object());
        JsonNode asked = requestOf(last);
        boolean hasGivenWay = isChosen(last) && balance(part.equals("fee") ? FEES : TAX) != 0;
        return sum(standing, "amount") == number(sold, "amount") && !asked.has(part) && !hasGivenWay
                ? number(sold, part)
                : sum(standing, part);
    }

    private void requireTendersInProportion(List<JsonNode> parts, JsonNode whole) {
        long part = sum(parts, "amount");
        requireShare(sum(parts, Orders::cardOf), Orders.cardOf(whole), part, number(whole, "amount"), 1);
        Orders.fundingOf(whole)
                .forEach((source, paid) -> requireShare(
                        sum(parts, each -> Orders.fundingOf(each).getOrDefault(source, 0L)),
                        paid,
                        part,
                        number(whole, "amount"),
                        1));
    }

    /** Nothing and all are exact. */
    private void requireShare(long found, long value, long part, long whole, long units) {
        BigInteger error = product(found, whole).subtract(product(value, part)).abs();
        require(
                error.compareTo(product(whole, part % whole == 0 ? 0 : units)) <= 0,
                "has %d as %d/%d of %d".formatted(found, part, whole, value));
    }

    private boolean stands(JsonNode refund) {
        return refund.path("status").asString().equals("succeeded")
                && operations.stream()
                        .noneMatch(each -> refund.path("id").asString().equals(each.refund())
                                && each.status() != OperationStatus.SUCCEEDED);
    }

    private boolean isChosen(JsonNode refund) {
        JsonNode asked = requestOf(refund);
        return asked.has("fee") || asked.has("tax") || number(asked, "platform_share") > 0;
    }

    /** Empty for a part of a full refund. */
    private JsonNode requestOf(JsonNode refund) {
        return callOf(refund).map(Cart.Call::body).orElse(Orders.object());
    }

    /** A restore dates a refund that gave the card nothing by its resending, and so after those that followed it. */
    private Instant firstMadeAt(JsonNode refund) {
        JsonNode first = callOf(refund).map(call -> call.reply().body()).orElse(refund);
        return Instant.parse(first.path("created_at").asString());
    }

    private Optional<Cart.Call> callOf(JsonNode refund) {
        return cart.calls.stream()
                .filter(call -> call.target().contains("/refunds/")
                        && call.reply().body().path("id").equals(refund.path("id")))
                .findFirst();
    }

    private long disputed() {
        return total(OperationType.CHARGEBACK) - total(OperationType.CHARGEBACK_REVERSAL);
    }

    private long total(OperationType type) {
        return operations.stream()
                .filter(each -> each.type() == type && each.status() == OperationStatus.SUCCEEDED)
                .mapToLong(OperationRecord::amount)
                .sum();
    }

    private long balance(String account) {
        return posted.getOrDefault(account, 0L);
    }

    private long take(String account) {
        rest.remove(account);
        return balance(account);
    }

    private static long sum(List<JsonNode> all, String field) {
        return sum(all, each -> number(each, field));
    }

    private static long sum(List<JsonNode> all, ToLongFunction<JsonNode> part) {
        return all.stream().mapToLong(part).sum();
    }

    private static long number(JsonNode object, String field) {
        return object.path(field).asLong(0);
    }

    private static BigInteger product(long one, long other) {
        return BigInteger.valueOf(one).multiply(BigInteger.valueOf(other));
    }

    private void require(boolean holds, String otherwise) {
        Violation.unless(
                holds,
                "leg %s of %s %s%n leg %s%n posted %s%n refunds %s%n operations %s%n calls %s",
                name,
                cart.id,
                otherwise,
                shown,
                posted,
                refunds,
                operations,
                cart.calls);
    }
}
