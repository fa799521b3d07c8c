package pay.tessaly.cli.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.stripe.StripeSettings;
import tools.jackson.databind.JsonNode;

/** Takes a few payments through a scratch cluster, and then compares its ledger with what Stripe lists. */
final class StripeChecks {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration POLL = Duration.ofMillis(250);
    private static final long SALE = 6000;
    private static final long REFUND = 1000;
    private static final long PAYOUT = 2000;

    /** Its money is available at once, so that a transfer can follow. */
    private static final String CARD = "pm_card_bypassPending";

    private interface Check {
        void run() throws InterruptedException;
    }

    private final AdminClient node;
    private final StripeAccess stripe;
    private final String currency;
    private final @Nullable String destination;
    private final long startS;

    /** What Stripe should have kept for each order and seller in the end. */
    private final Map<String, Long> expected =
            new TreeMap<>(Map.of("sale", SALE - REFUND, "saved", SALE, "part", SALE - 2000, "disputed", SALE));

    private String cluster = "";
    private boolean passed = true;

    /** @param startS by Stripe's clock, just before the cluster was started */
    StripeChecks(AdminClient node, StripeAccess stripe, String currency, @Nullable String destination, long startS) {
        this.node = node;
        this.stripe = stripe;
        this.currency = currency.toUpperCase(Locale.ROOT);
        this.destination = destination;
        this.startS = startS;
    }

    /**
     * Prints a line for each check, and returns whether none failed.
     *
     * @param others the currencies in which the account is said to settle, beside its default one
     */
    boolean run(Set<String> others) throws InterruptedException {
        cluster = node.require("GET", "/v1/cluster", "").path("cluster").asString("");
        check("a sale with two sellers is captured once", () -> order("sale", CARD, "", "completed"));
        check("a declined card ends its order", () -> order("declined", "pm_card_chargeDeclined", "", "compensated"));
        check("a cancel frees a hold", () -> {
            order("canceled", CARD, "'capture': 'manual',", "authorized");
            cancel("canceled");
        });
        check("a cancel that races a capture leaves the shopper uncharged, or loses", this::raceCancel);
        check("a saved card is charged without its shopper", () -> {
            String customer = stripe.create("/v1/customers").path("id").asString("");
            order("saved", customer + ":pm_card_visa:off_session", "", "completed");
        });
        check("a capture of one leg frees the other", this::captureOneLeg);
        for (String other : new TreeSet<>(others)) {
            check("a sale in " + other + " isn't converted", () -> sellIn(other));
        }
        check("a challenge keeps its page, and a cancel ends it", () -> {
            order(
                    "challenged",
                    "pm_card_authenticationRequired",
                    "'three_d_secure': {'return_url': 'https://example.com/'},",
                    "requires_action");
            comparePage("challenged");
            cancel("challenged");
        });
        check(
                "a refund is paid once",
                () -> make(
                        "/v1/checkouts/sale/refunds/r",
                        "{'seller': 'bo', 'amount': %d}".formatted(REFUND),
                        "succeeded"));
        if (destination == null) {
            System.out.println("untested  a seller is paid once: give --destination");
        } else {
            check("a seller is paid once", () -> {
                write("PUT", "/v1/sellers/ann/destination", "{'account': '%s'}".formatted(destination));
                make(
                        "/v1/sellers/ann/payouts/p",
                        "{'currency': '%s', 'amount': %d}".formatted(currency, PAYOUT),
                        "paid");
            });
        }
        check("a transfer that Stripe refuses fails with Stripe's code", this::refuseTransfer);
        check("the search for open holds is accepted", () -> {
            for (String query : StripeSettings.queriesOfHolds(startS)) {
                stripe.get("/v1/payment_intents/search?query=" + URLEncoder.encode(query, UTF_8));
            }
        });
        check("a dispute is booked", () -> {
            order("disputed", "pm_card_createDispute", "", "completed");
            await(
                    "/v1/checkouts/disputed",
                    "has no chargeback",
                    shown -> shown.at("/legs/0/charged_back").asLong(0) > 0);
        });
        check("Stripe has each payment once, and no hold is left", this::compareObjects);
        check("the ledger has what Stripe's balance gained", this::compareBalance);
        return passed;
    }

    private void check(String name, Check check) throws InterruptedException {
        try {
            check.run();
            System.out.println("ok        " + name);
        } catch (CommandFailure failure) {
            passed = false;
            System.out.println("FAILED    " + name + ": " + failure.getMessage());
        }
    }

    private static String orderOf(String currency, String card, String more) {
        return "{'shopper': 'check', 'currency': '%s', 'payment_method': '%s', %s 'legs': [{'seller': 'ann', 'amount': %d, 'fee': 900}, {'seller': 'bo', 'amount': 2000}]}"
                .formatted(currency, card, more, SALE - 2000);
    }

    private void order(String id, String card, String more, String status) throws InterruptedException {
        make("/v1/checkouts/" + id, orderOf(currency, card, more), status);
    }

    private void cancel(String id) throws InterruptedException {
        write("POST", "/v1/checkouts/" + id + "/cancel", "");
        awaitStatus("/v1/checkouts/" + id, "compensated");
    }

    private void captureOneLeg() throws InterruptedException {
        order("part", CARD, "'capture': 'manual',", "authorized");
        write("POST", "/v1/checkouts/part/legs/ann/capture", "");
        write("POST", "/v1/checkouts/part/legs/bo/cancel", "");
        awaitStatus("/v1/checkouts/part", "completed");
    }

    private void sellIn(String other) throws InterruptedException {
        make("/v1/checkouts/" + other, orderOf(other, CARD, ""), "completed");
        expected.put(other, SALE);
        String charge = intentOf(other).path("latest_charge").asString("");
        Instant deadline = Instant.now().plus(PATIENCE);
        String target = "/v1/balance_transactions?source=" + charge;
        JsonNode rows = stripe.get(target).path("data");
        while (rows.isEmpty()) {
            require(Instant.now().isBefore(deadline), "after two minutes, Stripe lists no transaction for it");
            Thread.sleep(POLL);
            rows = stripe.get(target).path("data");
        }
        String settled = rows.path(0).path("currency").asString("");
        require(
                settled.equalsIgnoreCase(other),
                "Stripe settled it in " + settled + "; take it out of " + StripeSettings.CURRENCIES_VARIABLE);
    }

    private void comparePage(String id) throws InterruptedException {
        String shown =
                node.require("GET", "/v1/checkouts/" + id, "").at("/action/url").asString("");
        require(
                !shown.isEmpty()
                        && shown.equals(intentOf(id)
                                .at("/next_action/redirect_to_url/url")
                                .asString("")),
                "the checkout shows another page than its intent has");
    }

    private JsonNode intentOf(String checkout) throws InterruptedException {
        return own("payment_intents").stream()
                .filter(each -> referenceOf(each).contains(':' + checkout + ':'))
                .findFirst()
                .orElseThrow(() -> new CommandFailure("Stripe lists no intent for it"));
    }

    private void refuseTransfer() throws InterruptedException {
        String path = "/v1/sellers/bo/payouts/refused";
        write("PUT", "/v1/sellers/bo/destination", "{'account': 'acct_missing'}");
        make(path, "{'currency': '%s', 'amount': 500}".formatted(currency), "failed");
        require(node.require("GET", path, "").has("decline_code"), path + " has no decline_code");
    }

    private void raceCancel() throws InterruptedException {
        order("raced", CARD, "'capture': 'manual',", "authorized");
        write("POST", "/v1/checkouts/raced/capture", "");
        node.send("POST", "/v1/checkouts/raced/cancel", "");
        await("/v1/checkouts/raced", "doesn't end", shown -> shown.has("finished_at"));
    }

    private void make(String path, String json, String status) throws InterruptedException {
        write("PUT", path, json);
        awaitStatus(path, status);
    }

    private void write(String method, String path, String json) throws InterruptedException {
        Instant deadline = Instant.now().plus(PATIENCE);
        AdminClient.Answer answer = node.send(method, path, json.replace('\'', '"'));
        while (answer.isRetriable() && Instant.now().isBefore(deadline)) {
            Thread.sleep(POLL);
            answer = node.send(method, path, json.replace('\'', '"'));
        }
        require(answer.status() / 100 == 2, path + " was refused: " + answer.text());
    }

    private void awaitStatus(String path, String status) throws InterruptedException {
        JsonNode last =
                await(path, "isn't " + status, shown -> statusOf(shown).equals(status) || shown.has("finished_at"));
        require(
                statusOf(last).equals(status),
                "%s is %s (%s)"
                        .formatted(
                                path,
                                statusOf(last),
                                last.path("decline_code")
                                        .asString(last.path("reason").asString(""))));
    }

    private JsonNode await(String path, String otherwise, Predicate<JsonNode> condition) throws InterruptedException {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (true) {
            AdminClient.Answer answer = node.get(path);
            if (answer.isOk() && condition.test(answer.json())) {
                return answer.json();
            }
            require(Instant.now().isBefore(deadline), "after two minutes, " + path + ' ' + otherwise);
            // It has the cluster read Stripe's transactions now.
            node.get("/v1/reconciliation?refresh=true");
            Thread.sleep(POLL);
        }
    }

    private static String statusOf(JsonNode object) {
        return object.path("status").asString("");
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new CommandFailure(otherwise);
        }
    }

    private static String referenceOf(JsonNode object) {
        return object.path("metadata").path(RoughRelay.LABEL + "reference").asString("");
    }

    private List<JsonNode> own(String list) throws InterruptedException {
        return stripe.list(list, startS).stream()
                .filter(each -> referenceOf(each).startsWith(cluster + ':'))
                .toList();
    }

    private void compareObjects() throws InterruptedException {
        Map<String, Long> kept = new TreeMap<>();
        for (String list : List.of("payment_intents", "refunds", "transfers")) {
            List<JsonNode> found = own(list);
            require(
                    found.stream().map(StripeChecks::referenceOf).distinct().count() == found.size(),
                    "two of its " + list + " have one reference");
            for (JsonNode each : found) {
                require(
                        !List.of("requires_capture", "requires_action").contains(statusOf(each)),
                        each.path("id").asString() + " is still open");
                long net = list.equals("payment_intents")
                        ? each.path("amount_received").asLong()
                        : -each.path("amount").asLong();
                kept.merge(referenceOf(each).split(":")[2], net, Long::sum);
            }
        }
        kept.values().removeIf(net -> net == 0);
        if (statusOf(node.get("/v1/checkouts/raced").json()).equals("completed")) {
            expected.put("raced", SALE);
        }
        if (destination != null) {
            expected.put("ann", -PAYOUT);
        }
        require(kept.equals(expected), "Stripe has moved " + kept + ", and should have " + expected);
    }

    private void compareBalance() throws InterruptedException {
        Instant asked = Instant.now();
        JsonNode status = await(
                "/v1/reconciliation",
                "hasn't come to rest",
                shown -> shown.path("at_rest").asBoolean(false)
                        && shown.path("lag_ms").asLong(Long.MAX_VALUE)
                                < Duration.between(asked, Instant.now()).toMillis());
        require(
                status.path("open_breaks").asLong(0) == 0,
                "breaks are open: " + node.get("/v1/reconciliation/breaks").text());
        JsonNode balance = stripe.get("/v1/balance");
        long held = Stream.of("available", "pending")
                .flatMap(part -> balance.path(part).valueStream())
                .filter(each -> each.path("currency").asString("").equalsIgnoreCase(currency))
                .mapToLong(each -> each.path("amount").asLong())
                .sum();
        JsonNode clearing = node.require("GET", "/v1/accounts/gateway:clearing?currency=" + currency, "");
        long booked =
                clearing.path("debits").asLong() - clearing.path("credits").asLong();
        require(held == booked, "Stripe has " + held + ", and the ledger has " + booked);
    }
}
