package pay.tessaly.simulation.pending;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import pay.tessaly.simulation.reconcile.LateFacts;
import pay.tessaly.simulation.reconcile.Trade;
import pay.tessaly.simulation.record.JournalReader;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** A {@link Marketplace} beside all late facts. At rest, every read of pending funds must agree with the journal. */
public final class DeferredLegs implements Scenario {
    private static final List<String> CURRENCIES = List.of("USD", "EUR");

    private final World world;
    private final Timeline time;
    private final Marketplace market;
    private final LateFacts lateFacts;

    public DeferredLegs(World world) {
        this.world = world;
        time = world.time();
        market = new Marketplace(world);
        lateFacts = new LateFacts(world);
    }

    @Override
    public String unfinished() {
        return market.unfinished();
    }

    @Override
    public void inspect() {
        time.passUntil(world::isReady, 60_000);
        lateFacts.awaitFailures();
        time.passMs(Marketplace.MAX_DELAY_MS);
        // A late fact may still be on its way. The reads count only if no entry was posted meanwhile.
        JournalReader reader = new JournalReader(world);
        List<JsonNode> journal;
        Violation found;
        do {
            journal = List.copyOf(reader.readToEnd());
            found = null;
            try {
                checkReads(journal);
            } catch (Violation violation) {
                found = violation;
            }
        } while (reader.readToEnd().size() > journal.size());
        if (found != null) {
            throw found;
        }
        journal.stream()
                .map(entry -> entry.path("kind").asString())
                .filter(kind -> kind.startsWith("funds_"))
                .forEach(kind -> time.count(kind, 1));
        checkVerifies();
    }

    private void checkReads(List<JsonNode> journal) {
        Replay replay = new Replay(market.legs(), journal);
        List<String> pending = new ArrayList<>();
        List<String> released = new ArrayList<>();
        for (Replay.Share share : replay.shares()) {
            Reply funds = checkFunds(share);
            if (funds.text("status").equals("released")) {
                released.add(funds.body().toString());
            } else if (funds.number("amount") > 0) {
                pending.add(funds.body().toString());
            }
        }
        List<JsonNode> listed = new ArrayList<>();
        Marketplace.SELLERS.forEach(
                seller -> listed.addAll(readAll("/v1/sellers/" + seller + "/pending-funds?limit=3", "funds")));
        requireSame("pending funds", pending, listed, JsonNode::toString);
        List<JsonNode> events = readAll("/v1/events?limit=1000", "events");
        events.removeIf(event -> !event.path("type").asString().equals("funds.released"));
        requireSame("events", released, events, event -> event.path("data").toString());
        checkBalances(replay);
        checkPeriod(journal);
        readAll("/v1/payout-runs?limit=5", "runs").forEach(run -> checkReturns(run, journal));
        market.legs().stream()
                .map(leg -> leg.checkout)
                .distinct()
                .forEach(checkout -> checkEntriesOf(checkout, journal));
    }

    private void checkReturns(JsonNode run, List<JsonNode> journal) {
        Map<String, Long> bySeller = new HashMap<>();
        for (JsonNode entry : journal) {
            if (entry.path("kind").asString().equals("payout_returned")
                    && entry.path("payout").equals(run.path("payout_id"))) {
                bySeller.merge(
                        entry.path("seller").asString(),
                        entry.at("/postings/0/debit").asLong(),
                        Long::sum);
            }
        }
        long amount = bySeller.values().stream().mapToLong(Long::longValue).sum();
        time.count("returned payouts of runs", bySeller.size());
        Violation.unless(
                !run.has("returned")
                        || (run.at("/returned/count").asInt() == bySeller.size()
                                && run.at("/returned/amount").asLong() == amount),
                "%s came back of %s",
                bySeller,
                run);
    }

    private void checkEntriesOf(String checkout, List<JsonNode> journal) {
        Reply listed = world.client().await("GET", "/v1/checkouts/" + checkout + "/entries", "");
        if (listed.body().path("final").asBoolean(false)) {
            requireSame(
                    "entries of " + checkout,
                    journal.stream()
                            .filter(entry -> entry.path("checkout").asString("").equals(checkout))
                            .map(JsonNode::toString)
                            .toList(),
                    listed.body().path("entries").valueStream().toList(),
                    JsonNode::toString);
        }
    }

    private Reply checkFunds(Replay.Share share) {
        Leg leg = share.leg;
        Reply funds = world.client().await("GET", leg.path() + "/funds", "");
        Violation.unless(funds.isSuccess() == (share.sold && leg.isDeferred()), "leg %s reads %s", leg, funds);
        if (funds.isSuccess()) {
            leg.saw(funds);
            boolean isPending = funds.text("status").equals("pending");
            Violation.unless(!isPending || leg.payableAtMs == Leg.ON_RELEASE, "funds missed their time: %s", funds);
            Violation.unless(
                    isPending
                            ? share.pending == Math.max(0, share.earned) && funds.number("amount") == share.pending
                            : share.pending == 0,
                    "the journal has %d pending of the %d earned, but %s",
                    share.pending,
                    share.earned,
                    funds);
        } else {
            share.check(Long.MIN_VALUE, "the end");
        }
        return funds;
    }

    private void checkBalances(Replay replay) {
        List<String> debts = new ArrayList<>();
        for (String seller : Marketplace.SELLERS) {
            for (String currency : CURRENCIES) {
                long pending = replay.balance(seller, "pending", currency);
                long payable = replay.balance(seller, "payable", currency);
                JsonNode account =
                        world.client().get("/v1/accounts/seller:" + seller + ":pending?currency=" + currency);
                JsonNode statement =
                        world.client().get("/v1/sellers/" + seller + "/statement?order=newest&currency=" + currency);
                Violation.unless(
                        account.path("balance").asLong() == pending
                                && statement.at("/closing/pending").asLong() == pending
                                && statement.at("/entries/0/balance/pending").asLong(0) == pending,
                        "%s has %d %s pending, but reads %s and %s",
                        seller,
                        pending,
                        currency,
                        account,
                        statement.path("closing"));
                if (payable < 0) {
                    debts.add(seller + ' ' + currency + ' ' + -payable + ' ' + pending);
                }
            }
        }
        time.count("debts", debts.size());
        requireSame(
                "debts",
                debts,
                readAll("/v1/debts?limit=1", "debts"),
                debt -> String.join(
                        " ", debt.valueStream().map(JsonNode::asString).toList()));
    }

    /** The export of a period has exactly the entries of its times. */
    private void checkPeriod(List<JsonNode> journal) {
        if (journal.isEmpty()) {
            return;
        }
        Instant from = postedAt(time.any(journal));
        Instant to = from.plusMillis(time.between(1, 10_000));
        List<String> expected = journal.stream()
                .filter(entry ->
                        !postedAt(entry).isBefore(from) && postedAt(entry).isBefore(to))
                .map(JsonNode::toString)
                .toList();
        String target = "/v1/journal?from=" + from + "&to=" + to + "&limit=" + time.between(5, 200);
        requireSame("entries of " + target, expected, readAll(target, "entries"), JsonNode::toString);
    }

    private static Instant postedAt(JsonNode entry) {
        return Instant.parse(entry.path("posted_at").asString());
    }

    private void checkVerifies() {
        Reply result = world.client().await("PUT", "/v1/verifications/v", "{}");
        for (int tries = 0; result.status() == 202 && tries < 100; tries++) {
            time.passMs(500);
            result = world.client().await("PUT", "/v1/verifications/v", "{}");
        }
        Violation.unless(result.text("status").equals("passed"), "the books don't verify: %s", result);
    }

    private List<JsonNode> readAll(String target, String field) {
        return Trade.readAll(world, target + "&after=", "", field);
    }

    private static void requireSame(
            String what, List<String> expected, List<JsonNode> found, Function<JsonNode, String> form) {
        List<String> wanted = expected.stream().sorted().toList();
        List<String> got = found.stream().map(form).sorted().toList();
        Violation.unless(got.equals(wanted), "the %s should be %s, but are %s", what, wanted, got);
    }
}
