package pay.tessaly.cli.stripe;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.CommandFailure;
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

    /** Prints a line for each check, and returns whether none failed. */
    boolean run() throws InterruptedException {
        cluster = node.require("GET", "/v1/cluster", "").path("cluster").asString("");
        check("a sale with two sellers is captured once", () -> order("sale", CARD, "", "completed"));
        check("a declined card ends its order", () -> order("declined", "pm_card_chargeDeclined", "", "compensated"));
        check("a cancel frees a hold", () -> {
            order("canceled", CARD, "'capture': 'manual',", "authorized");
            cancel("canceled");
        });
        check("a cancel that races a capture leaves the shopper uncharged, or loses", this::raceCancel);
        check("a challenge has a page, and a cancel ends it", () -> {
            order(
                    "challenged",
                    "pm_card_authenticationRequired",
                    "'three_d_secure': {'return_url': 'https://example.com/'},",
                    "requires_action");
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

    private String orderOf(String card, String more) {
        return "{'shopper': 'check', 'currency': '%s', 'payment_method': '%s', %s 'legs': [{'seller': 'ann', 'amount': %d, 'fee': 900}, {'seller': 'bo', 'amount': 2000}]}"
                .formatted(currency, card, more, SALE - 2000);
    }

    private void order(String id, String card, String more, String status) throws InterruptedException {
        make("/v1/checkouts/" + id, orderOf(card, more), status);
    }

    private void cancel(String id) throws InterruptedException {
        write("POST", "/v1/checkouts/" + id + "/cancel", "");
        awaitStatus("/v1/checkouts/" + id, "compensated");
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
        return object.at("/metadata/tpay_reference").asString("");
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
        Map<String, Long> expected = new TreeMap<>(Map.of("sale", SALE - REFUND, "disputed", SALE));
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
        long listed = stripe.list("balance_transactions", startS).stream()
                .collect(Collectors.summingLong(each -> each.path("net").asLong()));
        JsonNode clearing = node.require("GET", "/v1/accounts/gateway:clearing?currency=" + currency, "");
        long booked =
                clearing.path("debits").asLong() - clearing.path("credits").asLong();
        require(listed == booked, "Stripe lists " + listed + ", and the ledger has " + booked);
    }
}
