package pay.tessaly.simulation.finance;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Checks what the finance team was told against the whole journal and the gateway's record. */
final class Books {
    static final String TAX = "/v1/accounts/platform:tax?currency=USD";
    private static final int LAST_MINIMUM = 100;

    private final World world;
    private final Client client;
    private final List<JsonNode> runs;
    private final List<JsonNode> journal;

    /** Ends with one more run, which must leave no seller above its minimum but those whom the gateway declined. */
    Books(World world) {
        this.world = world;
        client = world.client();
        awaitRuns();
        client.await("PUT", "/v1/payout-runs/last", "{\"currency\":\"USD\",\"minimum\":" + LAST_MINIMUM + '}');
        runs = awaitRuns();
        journal = all("/v1/journal?limit=1000", "entries");
    }

    static String statement(String seller, long limit) {
        return "/v1/sellers/" + seller + "/statement?currency=USD&limit=" + limit;
    }

    private List<JsonNode> awaitRuns() {
        for (int seconds = 0; seconds < 60; seconds++) {
            List<JsonNode> found = all("/v1/payout-runs?limit=7", "runs");
            if (found.stream().allMatch(run -> run.has("finished_at"))) {
                return found;
            }
            world.time().passMs(1000);
        }
        throw new Violation("a payout run never ends", null);
    }

    void checkRuns() {
        for (JsonNode run : runs) {
            List<JsonNode> own = with(journal, "payout", run.path("payout_id").asString());
            List<JsonNode> reserved = with(own, "kind", "payout_reserved");
            Violation.unless(
                    reserved.stream()
                                            .map(entry -> entry.path("seller"))
                                            .distinct()
                                            .count()
                                    == reserved.size()
                            && own.size() == 2 * reserved.size()
                            && reserved.stream()
                                    .allMatch(entry ->
                                            amount(entry) > run.path("minimum").asLong())
                            && matches(run.path("paid"), with(own, "kind", "payout_paid"))
                            && matches(run.path("declined"), with(own, "kind", "payout_failed")),
                    "the summary %s doesn't fit the entries %s",
                    run,
                    own);
            world.time()
                    .count(
                            (run.has("schedule") ? "scheduled runs " : "runs ")
                                    + run.path("status").asString(),
                            1);
            List.of("paid", "declined", "held")
                    .forEach(fate -> world.time()
                            .count(
                                    "sellers " + fate + " in runs",
                                    run.path(fate).path("count").asLong()));
        }
        for (String seller : FinanceTeam.SELLERS) {
            List<JsonNode> own = with(journal, "seller", seller);
            long payable = own.stream().mapToLong(Books::payableChange).sum();
            boolean declined = !with(with(own, "payout", "run-last"), "kind", "payout_failed")
                    .isEmpty();
            Violation.unless(payable <= LAST_MINIMUM || declined, "the last run left %s with %d", seller, payable);
            Violation.unless(
                    texts(all("/v1/sellers/" + seller + "/payouts?limit=3", "payouts"), "id")
                            .equals(texts(with(own, "kind", "payout_reserved"), "payout")
                                    .reversed()),
                    "the list of the payouts of %s is wrong",
                    seller);
        }
    }

    private static boolean matches(JsonNode tally, List<JsonNode> entries) {
        return tally.path("count").asLong() == entries.size()
                && tally.path("amount").asLong()
                        == entries.stream().mapToLong(Books::amount).sum();
    }

    void checkRemittances(List<Reply> replies) {
        List<String> posted = new ArrayList<>();
        for (Reply reply : replies) {
            world.time().count("remittances " + reply.text("status"), 1);
            if (reply.text("status").equals("posted")) {
                posted.add(reply.text("entry"));
            }
        }
        checkSame("remittances", posted, with(journal, "kind", "tax_remitted"));
        Reply tax = client.await("GET", TAX, "");
        checkHeld(tax, tax);
    }

    /** A sum over shards isn't of one instant, so the debits of one read are held against the credits of the next. */
    static void checkHeld(Reply earlier, Reply later) {
        Violation.unless(
                earlier.body().required("debits").asLong()
                        <= later.body().required("credits").asLong(),
                "more tax was taken than held: %s",
                earlier);
    }

    void checkAdjustments(List<Reply> replies) {
        checkSame(
                "adjustments",
                replies.stream().map(reply -> reply.text("id")).toList(),
                with(journal, "kind", "adjustment"));
    }

    void checkEntriesOf(String checkout) {
        JsonNode answer = client.get("/v1/checkouts/" + checkout + "/entries");
        checkSame(
                "entries of " + checkout,
                texts(answer.path("entries").valueStream().toList(), "id"),
                with(journal, "checkout", checkout));
    }

    private static void checkSame(String what, List<String> ids, List<JsonNode> entries) {
        Violation.unless(
                ids.stream()
                        .sorted()
                        .toList()
                        .equals(texts(entries, "id").stream().sorted().toList()),
                "the %s are said to be %s, but the journal has %s",
                what,
                ids,
                entries);
    }

    /** Each statement that was read on the way is a start of the final one. */
    void checkStatements(List<Reply> earlier) {
        for (String seller : FinanceTeam.SELLERS) {
            List<JsonNode> own = with(journal, "seller", seller);
            List<JsonNode> lines = all(statement(seller, world.time().between(1, 200)), "entries");
            Violation.unless(texts(lines, "id").equals(texts(own, "id")), "the statement of %s is wrong", seller);
            long payable = 0;
            for (JsonNode line : lines) {
                payable += payableChange(line);
                Violation.unless(
                        payable >= 0 && line.at("/balance/payable").asLong() == payable, "a wrong balance: %s", line);
            }
            for (Reply reply : earlier) {
                List<JsonNode> seen = reply.body().path("entries").valueStream().toList();
                Violation.unless(
                        !reply.text("seller").equals(seller)
                                || (seen.size() <= lines.size() && seen.equals(lines.subList(0, seen.size()))),
                        "a statement changed afterwards: %s",
                        reply);
            }
        }
    }

    /** A replica whose damage is first noticed now is copied again, and is out of reach until then. */
    void checkVerification(String heads) {
        for (int attempt = 0; ; attempt++) {
            world.time().passUntil(world::isReady, 60_000);
            Reply reply;
            do {
                world.time().passMs(100);
                reply = client.await("PUT", "/v1/verifications/last" + attempt, heads);
            } while (reply.text("status").equals("running"));
            if (reply.text("status").equals("passed")) {
                long entries = reply.body()
                        .path("shards")
                        .valueStream()
                        .mapToLong(shard -> shard.path("entries").asLong())
                        .sum();
                Violation.unless(entries == journal.size(), "%d entries exist, but: %s", journal.size(), reply);
                return;
            }
            Violation.unless(
                    attempt < 3
                            && reply.body().findValues("faults").stream()
                                    .flatMap(JsonNode::valueStream)
                                    .allMatch(fault -> fault.asString().contains("answer")),
                    "the verification fails: %s",
                    reply);
            world.time().passMs(5000);
        }
    }

    void checkGateway() {
        Set<String> booked = new HashSet<>(texts(with(journal, "kind", "payout_paid"), "gateway_operation"));
        for (OperationRecord operation : world.gateway().operations()) {
            if (operation.payout() != null && operation.status() == OperationStatus.SUCCEEDED) {
                Violation.unless(booked.remove(operation.id()), "the gateway paid %s, which has no entry", operation);
            }
        }
        Violation.unless(booked.isEmpty(), "the gateway never paid %s", booked);
    }

    private List<JsonNode> all(String target, String list) {
        List<JsonNode> items = new ArrayList<>();
        for (JsonNode page = client.get(target);
                ;
                page = client.get(target + "&after=" + page.path("next").asString())) {
            page.path(list).forEach(items::add);
            if (!page.path("more").asBoolean()) {
                return items;
            }
        }
    }

    private static List<JsonNode> with(List<JsonNode> entries, String field, String value) {
        return entries.stream()
                .filter(entry -> entry.path(field).asString("").equals(value))
                .toList();
    }

    private static List<String> texts(List<JsonNode> items, String field) {
        return items.stream().map(item -> item.path(field).asString()).toList();
    }

    private static long amount(JsonNode entry) {
        return entry.at("/postings/0/debit").asLong();
    }

    private static long payableChange(JsonNode entry) {
        return entry.path("postings")
                .valueStream()
                .filter(posting -> posting.path("account").asString().endsWith(":payable"))
                .mapToLong(posting ->
                        posting.path("credit").asLong() - posting.path("debit").asLong())
                .sum();
    }
}
