package pay.tessaly.gatewaysimulator.stripe;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import pay.tessaly.gatewaysimulator.model.ControlJson;
import pay.tessaly.gatewaysimulator.stripe.Stored.Intent;
import pay.tessaly.gatewaysimulator.stripe.Stored.Refund;
import pay.tessaly.gatewaysimulator.stripe.Stored.Transaction;
import pay.tessaly.gatewaysimulator.stripe.Stored.Transfer;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The lists, which are newest first. A page starts after an object, and not at a position. */
record Reads(Account account, String url, Form form) {
    private static final long LATEST_S = Long.MAX_VALUE / 2_000_000;

    ObjectNode intents() {
        Stream<Intent> all = List.copyOf(account.stored().intents.values()).reversed().stream()
                .filter(intent -> isInPeriod(intent.createdUs));
        return page(all, intent -> intent.id, intent -> views().intent(account.expired(intent)));
    }

    ObjectNode charges() {
        List<String> ids;
        if (!form.text("payment_intent").isEmpty()) {
            ids = List.of(form.text("payment_intent"));
        } else {
            ids = inGroup("pi_", () -> List.copyOf(account.stored().intents.keySet()));
        }
        Stream<Intent> charged = ids.reversed().stream()
                .map(id -> account.intent(id, 400))
                .filter(intent -> account.hasCharge(intent) && isShown(account.chargedUs(intent)));
        return page(charged, Intent::chargeId, views()::charge);
    }

    ObjectNode refunds() {
        boolean isOfOne =
                !form.text("charge").isEmpty() || !form.text("payment_intent").isEmpty();
        List<String> ids = isOfOne
                ? new Outflows(account).refundedBy(form).refunds
                : List.copyOf(account.stored().refunds.keySet());
        return page(
                ids.reversed().stream().map(account::refund).filter(refund -> isShown(refund.createdUs())),
                Refund::id,
                views()::refund);
    }

    ObjectNode transfers() {
        String destination = form.text("destination");
        Stream<Transfer> found =
                inGroup("tr_", () -> List.copyOf(account.stored().transfers.keySet())).reversed().stream()
                        .map(account::transfer)
                        .filter(each -> isShown(each.createdUs())
                                && (destination.isEmpty() || destination.equals(each.destination())));
        return page(found, Transfer::id, views()::transfer);
    }

    ObjectNode transactions() {
        long nowUs = account.backend().nowUs();
        Stream<Transaction> found = new Balance(account)
                .between(fromUs(), toUs()).reversed().stream()
                        .filter(row ->
                                row.listedUs() <= nowUs && has("type", row.type()) && has("source", row.source()));
        return page(found, Transaction::id, views()::transaction);
    }

    private boolean has(String name, String value) {
        return form.text(name).isEmpty() || form.text(name).equals(value);
    }

    private List<String> inGroup(String prefix, Supplier<List<String>> all) {
        String group = form.text("transfer_group");
        return group.isEmpty() ? all.get() : account.members(group, prefix);
    }

    /** Stripe says that lists don't lag. The breach of the search's lag shows what follows if they do. */
    private boolean isShown(long createdUs) {
        long lagUs = account.backend().breaches().searchLagMs() * 1000;
        return isInPeriod(createdUs)
                && (lagUs == 0 || createdUs + lagUs <= account.backend().nowUs());
    }

    private boolean isInPeriod(long createdUs) {
        return createdUs >= fromUs() && createdUs < toUs();
    }

    private long fromUs() {
        return 1_000_000 * Math.max(time("created[gte]", 0), time("created[gt]", -1) + 1);
    }

    private long toUs() {
        return 1_000_000 * Math.min(time("created[lt]", LATEST_S), time("created[lte]", LATEST_S) + 1);
    }

    private long time(String name, long standard) {
        return form.number(name, standard, 0, LATEST_S);
    }

    private <T> ObjectNode page(Stream<T> all, Function<T, String> id, Function<T, ObjectNode> view) {
        int limit = (int) form.number("limit", 10, 1, 100);
        String after = form.text("starting_after");
        Stream<T> rest = after.isEmpty()
                ? all
                : all.dropWhile(each -> !id.apply(each).equals(after)).skip(1);
        List<T> found = rest.limit(limit + 1L).toList();
        ObjectNode json = ControlJson.MAPPER
                .createObjectNode()
                .put("object", "list")
                .put("url", url)
                .put("has_more", found.size() > limit);
        ArrayNode data = json.putArray("data");
        found.stream().limit(limit).map(view).forEach(data::add);
        return json;
    }

    private Views views() {
        return new Views(account);
    }
}
