package pay.tessaly.gatewaysimulator.stripe;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import pay.tessaly.gatewaysimulator.model.ControlJson;
import pay.tessaly.gatewaysimulator.stripe.Stored.Intent;
import pay.tessaly.gatewaysimulator.stripe.Stored.Refund;
import pay.tessaly.gatewaysimulator.stripe.Stored.Transaction;
import pay.tessaly.gatewaysimulator.stripe.Stored.Transfer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The lists, which are newest first. A page starts after an object, and not at a position. */
record Reads(Account account, String url, Form form) {
    private static final long LATEST_S = Long.MAX_VALUE / 2_000_000;
    private static final long INDEX_LAG_US = 3_600_000_000L;
    private static final Pattern CLAUSE = Pattern.compile(
            "(?<not>-?)status:'(?<status>\\w+)'|created<(?<before>\\d{1,12})|metadata\\['(?<key>\\w+)']:'(?<value>\\w+)'");

    /** Stripe has such a limit, and doesn't say what it is. */
    private static final int GROUP_MAX = 100;

    ObjectNode intents() {
        Stream<Intent> all = List.copyOf(account.stored().intents.values()).reversed().stream()
                .filter(intent -> isInPeriod(intent.createdUs));
        return page(all, intent -> intent.id, intent -> views().intent(account.expired(intent)));
    }

    /** Its index is an hour behind, which is the most that Stripe admits to. Of Stripe's query language it knows a few clauses, joined by AND. */
    ObjectNode foundIntents() {
        long indexedBeforeUs = account.backend().nowUs() - INDEX_LAG_US;
        Predicate<Intent> matches = Stream.of(form.required("query").split(" AND "))
                .map(this::clause)
                .reduce(intent -> intent.createdUs < indexedBeforeUs, Predicate::and);
        Stream<Intent> older = List.copyOf(account.stored().intents.values()).reversed().stream();
        Stream<Intent> found =
                after(form.text("page"), older, intent -> intent.id).filter(matches);
        ObjectNode json = page(found, intent -> intent.id, views()::intent).put("object", "search_result");
        JsonNode data = json.path("data");
        return json.put(
                "next_page",
                json.path("has_more").asBoolean()
                        ? data.path(data.size() - 1).path("id").asString()
                        : null);
    }

    private Predicate<Intent> clause(String text) {
        Matcher clause = CLAUSE.matcher(text);
        if (!clause.matches()) {
            throw ApiError.invalid("", "The query can't be parsed.").with("param", "query");
        } else if (clause.group("status") != null) {
            return intent -> account.status(account.expired(intent)).label().equals(clause.group("status"))
                    == clause.group("not").isEmpty();
        } else if (clause.group("before") != null) {
            return intent -> intent.createdUs < Long.parseLong(clause.group("before")) * 1_000_000;
        }
        return intent -> clause.group("value").equals(intent.metadata.get(clause.group("key")));
    }

    ObjectNode charges() {
        List<String> ids;
        if (!form.text("payment_intent").isEmpty()) {
            ids = List.of(form.text("payment_intent"));
        } else {
            ids = inGroup("pi_", () -> List.copyOf(account.stored().intents.keySet()));
        }
        if (!form.text("transfer_group").isEmpty() && ids.size() > GROUP_MAX) {
            throw ApiError.invalid("", "The transfer group has too many charges.")
                    .with("param", "transfer_group");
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
        String type = form.text("type");
        String source = form.text("source");
        Stream<Transaction> found = new Balance(account)
                .between(fromUs(), toUs()).reversed().stream()
                        .filter(row ->
                                row.listedUs() <= nowUs && allows(type, row.type()) && allows(source, row.source()));
        return page(found, Transaction::id, views()::transaction);
    }

    private static boolean allows(String filter, String value) {
        return filter.isEmpty() || filter.equals(value);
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
        List<T> found =
                after(form.text("starting_after"), all, id).limit(limit + 1L).toList();
        ObjectNode json = ControlJson.MAPPER
                .createObjectNode()
                .put("object", "list")
                .put("url", url)
                .put("has_more", found.size() > limit);
        ArrayNode data = json.putArray("data");
        found.stream().limit(limit).map(view).forEach(data::add);
        return json;
    }

    private static <T> Stream<T> after(String cursor, Stream<T> all, Function<T, String> id) {
        return cursor.isEmpty()
                ? all
                : all.dropWhile(each -> !id.apply(each).equals(cursor)).skip(1);
    }

    private Views views() {
        return new Views(account);
    }
}
