package pay.tessaly.shop;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import pay.tessaly.client.Checkout;
import pay.tessaly.client.Connection;
import pay.tessaly.client.Era;
import pay.tessaly.client.FullRefund;
import pay.tessaly.client.Payout;
import pay.tessaly.client.Refund;
import pay.tessaly.client.Retries;
import pay.tessaly.client.Tessaly;
import pay.tessaly.client.TessalyException;
import pay.tessaly.client.Wait;
import pay.tessaly.shop.Shop.Parcel;
import tools.jackson.databind.JsonNode;

/** Plays the shopper, three sellers and the accountant of one order, against the simulated gateway. */
public record OneOrder(Shop shop, Connection connection, String order) {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(200);
    private static final String BOOKS = "alder-books";
    private static final String MUGS = "copperleaf";
    private static final String LAMPS = "lumen";

    public static void main(String[] arguments) throws TessalyException, InterruptedException, IOException {
        String urls = System.getenv("TPAY_URL");
        String key = System.getenv("TPAY_KEY");
        if (urls == null || key == null) {
            System.err.println("Run ./tpay up, and paste the two exports that it prints here.");
            System.exit(2);
            return;
        }
        var connection =
                new Connection(Arrays.stream(urls.split(",")).map(URI::create).toList(), key, Retries.DEFAULT);
        try (Tessaly pay = new Tessaly(connection)) {
            String order = arguments.length > 0 ? arguments[0] : "order-" + System.currentTimeMillis();
            // An order that is named may be a repeat, so its era must come from whoever saved it.
            Era era = arguments.length > 0 ? new Era(System.getenv().getOrDefault("TPAY_ERA", "")) : pay.era();
            OneOrder day = new OneOrder(new Shop(pay, era), connection, order);
            day.checkOut();
            day.ship();
            day.deliverAndRefund();
            day.payOut();
            day.reconcile();
        }
    }

    private void checkOut() throws TessalyException, InterruptedException, IOException {
        List<Parcel> cart = List.of(new Parcel(BOOKS, 4000, 800), new Parcel(MUGS, 3000), new Parcel(LAMPS, 5000));
        Checkout placed = shop.placeOrder(order, "ada", "tok_3ds", cart);
        tell("The shopper orders from three sellers", placed.status(), Checkout.Status.REQUIRES_ACTION, "");

        // The simulated issuer's page has this button.
        URI pass = URI.create(Objects.requireNonNull(placed.action()).url() + "/pass");
        try (HttpClient browser =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            browser.send(
                    HttpRequest.newBuilder(pass)
                            .timeout(PATIENCE)
                            .POST(HttpRequest.BodyPublishers.noBody())
                            .build(),
                    HttpResponse.BodyHandlers.discarding());
        }
        tell("She passes 3-D Secure", shop.shopperReturned(order).status(), Checkout.Status.AUTHORIZED, "");
    }

    private void ship() throws TessalyException, InterruptedException {
        for (Parcel sent : List.of(new Parcel(BOOKS, 4000), new Parcel(MUGS, 1500))) {
            Checkout.Leg leg = shop.shipped(order, "parcel-of-" + sent.seller(), sent);
            tell(
                    sent.seller() + (sent.total() == leg.amount() ? " ships" : " ships half"),
                    leg.status(),
                    "captured",
                    "%d of %d, %s"
                            .formatted(
                                    Objects.requireNonNull(leg.capture()).amount(),
                                    leg.amount(),
                                    balances(sent.seller())));
        }
        tell(LAMPS + " is out of stock", shop.outOfStock(order, LAMPS).status(), "canceled", "");
        tell("The platform charges for shipping", shop.chargeShipping(order).status(), "captured", "");
        Checkout ended = shop.pay().getCheckout(order, Wait.untilFinal(PATIENCE));
        tell("The rest of the hold is released", ended.status(), Checkout.Status.COMPLETED, "");
    }

    private void deliverAndRefund() throws TessalyException, InterruptedException {
        for (String seller : List.of(BOOKS, MUGS)) {
            tell(seller + " delivers", shop.delivered(order, seller).status(), "released", balances(seller));
        }
        Refund book = shop.returned(order, "return-1", new Parcel(BOOKS, 1000), "unwanted");
        tell("She returns one book", book.status(), Refund.Status.SUCCEEDED, book.amount() + ", " + balances(BOOKS));
        tell(
                "Some of that goes back to the coupon",
                book.funding().getFirst().source(),
                "spring-sale",
                Long.toString(book.funding().getFirst().amount()));
        Refund late = shop.apologize(order, "complaint-1", BOOKS, 200, "late");
        tell(
                "The platform makes up for a delay",
                late.status(),
                Refund.Status.SUCCEEDED,
                late.amount() + ", " + balances(BOOKS));
        FullRefund mugs = shop.returnedAll(order, "return-2", MUGS, "broken");
        tell("The mugs are broken", mugs.status(), Refund.Status.SUCCEEDED, mugs.amount() + ", " + balances(MUGS));
    }

    private void payOut() throws TessalyException, InterruptedException {
        Payout payout = shop.payOut(BOOKS, order, shop.payable(BOOKS));
        tell(BOOKS + " is paid out", payout.status(), Payout.Status.PAID, payout.amount() + ", " + balances(BOOKS));
    }

    /** The nodes read the gateway's settlement feed all the time, so this only waits for them to catch up. */
    private void reconcile() throws TessalyException, InterruptedException {
        long endNanos = System.nanoTime() + PATIENCE.toNanos();
        JsonNode books = connection.send("GET", "/v1/reconciliation", "").json();
        while (!isReconciled(books) && System.nanoTime() < endNanos) {
            Thread.sleep(POLL);
            books = connection.send("GET", "/v1/reconciliation", "").json();
        }
        tell(
                "The books",
                isReconciled(books) ? "reconciled" : books,
                "reconciled",
                "the gateway holds %s, and the ledger says %s"
                        .formatted(books.at("/currencies/0/gateway"), books.at("/currencies/0/ledger")));
    }

    private static boolean isReconciled(JsonNode books) {
        return books.path("totals_match").asBoolean()
                && books.path("at_rest").asBoolean()
                && books.path("open_breaks").asLong() == 0;
    }

    private String balances(String seller) throws TessalyException, InterruptedException {
        return "pending %d, payable %d".formatted(shop.pending(seller), shop.payable(seller));
    }

    private static void tell(String what, Object status, Object expected, String more) {
        String shown = status.toString().toLowerCase(Locale.ROOT);
        System.out.println("%-38s %-16s %s".formatted(what, shown, more).stripTrailing());
        if (!shown.equalsIgnoreCase(expected.toString())) {
            throw new IllegalStateException(what + ": expected " + expected + ", but it is " + status);
        }
    }
}
