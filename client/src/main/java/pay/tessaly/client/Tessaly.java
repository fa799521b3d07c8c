package pay.tessaly.client;

import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * Checkouts, refunds, payouts and balances. Make one and share it between threads.
 *
 * <p>The caller chooses each id and should save it with its {@link Era} before the call, since those make a repeat safe. A
 * declined payment is no exception: it is a result, with its status and reason.
 */
public final class Tessaly implements AutoCloseable {
    static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private final Connection connection;

    public Tessaly(List<URI> nodes, String key) {
        this(new Connection(nodes, key, Retries.DEFAULT));
    }

    public Tessaly(Connection connection) {
        this.connection = connection;
    }

    /** A client whose writes are saved with this person's name. It is cheap, and shares this one's connections: close only one. */
    public Tessaly actingFor(String person) {
        return new Tessaly(connection.actingFor(person));
    }

    /** The present one, for a payment that has never been sent. It may be kept until a new payment gets {@code old_era}. */
    public Era era() throws TessalyException, InterruptedException {
        return new Era(connection.send("GET", "/v1/era", "").json().path("era").asString());
    }

    public Checkout createCheckout(String id, Era era, Order order, Wait wait)
            throws TessalyException, InterruptedException {
        return create(Paths.checkout(id), era, order.toJson(), wait, Checkout.class);
    }

    public Checkout getCheckout(String id, Wait wait) throws TessalyException, InterruptedException {
        return call("GET", Paths.checkout(id), "", "", wait, Checkout.class);
    }

    /** For when the shopper is back from a {@link Checkout#action}. The gateway is asked at once how it went. The wait ends at a decline too. */
    public Checkout resumeCheckout(String id, Wait wait) throws TessalyException, InterruptedException {
        return call("POST", Paths.checkout(id), Connection.RESUME, "", wait, Checkout.class);
    }

    /**
     * Tries another card after a decline. The wait ends at the next decline or challenge too.
     *
     * @param number see {@link Checkout#nextAttempt}. If another card has taken it, the code is {@code id_reused}
     */
    public Checkout createAttempt(String checkout, int number, String paymentMethod, Wait wait)
            throws TessalyException, InterruptedException {
        return attempt(checkout, number, Map.of("payment_method", paymentMethod), wait);
    }

    /** It goes to the first of these gateways that is healthy, and fails over to a later one. */
    public Checkout createAttempt(String checkout, int number, List<Order.PaymentMethod> paymentMethods, Wait wait)
            throws TessalyException, InterruptedException {
        return attempt(checkout, number, Map.of("payment_methods", paymentMethods), wait);
    }

    private Checkout attempt(String checkout, int number, Map<String, ?> body, Wait wait)
            throws TessalyException, InterruptedException {
        return call(
                "PUT",
                Paths.checkout(checkout),
                Paths.attempt(number),
                JSON.writeValueAsString(body),
                wait,
                Checkout.class);
    }

    public Checkout captureCheckout(String id, Wait wait) throws TessalyException, InterruptedException {
        return call("POST", Paths.checkout(id), "/capture", "", wait, Checkout.class);
    }

    public Checkout cancelCheckout(String id, Wait wait) throws TessalyException, InterruptedException {
        return call("POST", Paths.checkout(id), "/cancel", "", wait, Checkout.class);
    }

    /** Captures one leg of a manual checkout. The wait ends with that leg, or once it {@linkplain Checkout#awaitsOtherLegs awaits the others}. */
    public Checkout captureLeg(String checkout, String seller, LegTerms terms, Wait wait)
            throws TessalyException, InterruptedException {
        return JSON.treeToValue(
                connection.sendAndAwaitLeg(checkout, seller, "/capture", terms.toJson(), wait), Checkout.class);
    }

    /** Captures all of the leg. */
    public Checkout captureLeg(String checkout, String seller, Wait wait)
            throws TessalyException, InterruptedException {
        return captureLeg(checkout, seller, LegTerms.WHOLE, wait);
    }

    public Checkout cancelLeg(String checkout, String seller, Wait wait) throws TessalyException, InterruptedException {
        return JSON.treeToValue(connection.sendAndAwaitLeg(checkout, seller, "/cancel", "", wait), Checkout.class);
    }

    public Refund createRefund(String checkout, String id, Era era, String seller, long amount, Wait wait)
            throws TessalyException, InterruptedException {
        return createRefund(checkout, id, era, seller, amount, RefundNote.NONE, wait);
    }

    public Refund createRefund(
            String checkout, String id, Era era, String seller, long amount, RefundNote note, Wait wait)
            throws TessalyException, InterruptedException {
        return createRefund(checkout, id, era, seller, RefundTerms.of(amount), note, wait);
    }

    /** @param leg a seller, or the name of a platform leg */
    public Refund createRefund(
            String checkout, String id, Era era, String leg, RefundTerms terms, RefundNote note, Wait wait)
            throws TessalyException, InterruptedException {
        String body = note.toJson(terms.fieldsFor(leg));
        return create(Paths.refund(checkout, id), era, body, wait, Refund.class);
    }

    public Refund getRefund(String checkout, String id, Wait wait) throws TessalyException, InterruptedException {
        return call("GET", Paths.refund(checkout, id), "", "", wait, Refund.class);
    }

    /** Gives back all that remains of the order. */
    public FullRefund refundAll(String checkout, String id, Era era, RefundNote note, Wait wait)
            throws TessalyException, InterruptedException {
        return create(Paths.fullRefund(checkout, id), era, note.toJson(Map.of()), wait, FullRefund.class);
    }

    /** Gives back all that remains of one seller's leg. */
    public FullRefund refundAll(String checkout, String id, Era era, String seller, RefundNote note, Wait wait)
            throws TessalyException, InterruptedException {
        String body = note.toJson(Map.of("seller", seller));
        return create(Paths.fullRefund(checkout, id), era, body, wait, FullRefund.class);
    }

    public FullRefund getFullRefund(String checkout, String id, Wait wait)
            throws TessalyException, InterruptedException {
        return call("GET", Paths.fullRefund(checkout, id), "", "", wait, FullRefund.class);
    }

    /** The pending ones first, and then the last to end. */
    public List<Refund> listRefunds(String checkout) throws TessalyException, InterruptedException {
        List<Refund> refunds = new ArrayList<>();
        forEach(Paths.checkout(checkout) + "/refunds?limit=1000", "refunds", Refund.class, refunds::add);
        return refunds;
    }

    /** @param after the last page's {@link Found#next}, or empty for the first */
    public Found findByShopper(String shopper, String after) throws TessalyException, InterruptedException {
        return search(Paths.path("shopper={}&after={}", shopper, after));
    }

    /** @param operation the gateway's id of an authorization, capture, void, refund or chargeback */
    public Found findByOperation(String operation) throws TessalyException, InterruptedException {
        return search(Paths.path("gateway_operation={}", operation));
    }

    private Found search(String query) throws TessalyException, InterruptedException {
        return JSON.readValue(
                connection.send("GET", "/v1/search/checkouts?" + query, "").text(), Found.class);
    }

    public Payout createPayout(String seller, String id, Era era, String currency, long amount, Wait wait)
            throws TessalyException, InterruptedException {
        String body = JSON.writeValueAsString(Map.of("currency", currency, "amount", amount));
        return create(Paths.payout(seller, id), era, body, wait, Payout.class);
    }

    /** Draws it on this gateway, whatever that holds. */
    public Payout createPayout(
            String seller, String id, Era era, String currency, long amount, String gateway, Wait wait)
            throws TessalyException, InterruptedException {
        String body = JSON.writeValueAsString(Map.of("currency", currency, "amount", amount, "gateway", gateway));
        return create(Paths.payout(seller, id), era, body, wait, Payout.class);
    }

    public Payout getPayout(String seller, String id, Wait wait) throws TessalyException, InterruptedException {
        return call("GET", Paths.payout(seller, id), "", "", wait, Payout.class);
    }

    public PayoutSchedule createSchedule(String id, PayoutSchedule.Terms terms)
            throws TessalyException, InterruptedException {
        return schedule("PUT", id, terms.toJson());
    }

    public PayoutSchedule getSchedule(String id) throws TessalyException, InterruptedException {
        return schedule("GET", id, "");
    }

    /** It can't be started again. A run that it has begun goes on. */
    public PayoutSchedule stopSchedule(String id) throws TessalyException, InterruptedException {
        return schedule("DELETE", id, "");
    }

    /** The active ones. */
    public List<PayoutSchedule> listSchedules() throws TessalyException, InterruptedException {
        return list("/v1/payout-schedules", "schedules", PayoutSchedule.class);
    }

    private PayoutSchedule schedule(String method, String id, String body)
            throws TessalyException, InterruptedException {
        return JSON.readValue(connection.send(method, Paths.schedule(id), body).text(), PayoutSchedule.class);
    }

    public SellerSettings getSettings(String seller) throws TessalyException, InterruptedException {
        return SellerSettings.of(
                connection.send("GET", Paths.settings(seller), "").json());
    }

    /** If they have changed since their version was read, the code is {@code settings_changed}. */
    public SellerSettings putSettings(String seller, SellerSettings settings)
            throws TessalyException, InterruptedException {
        return SellerSettings.of(connection
                .send("PUT", Paths.settings(seller), settings.toJson())
                .json());
    }

    /** Books what a seller in debt has paid into the platform's bank account. */
    public JournalEntry repayDebt(String seller, String id, String currency, long amount, String reason)
            throws TessalyException, InterruptedException {
        return settleDebt(Paths.repayment(seller, id), currency, amount, reason);
    }

    public JournalEntry writeOffDebt(String seller, String id, String currency, long amount, String reason)
            throws TessalyException, InterruptedException {
        return settleDebt(Paths.writeOff(seller, id), currency, amount, reason);
    }

    private JournalEntry settleDebt(String path, String currency, long amount, String reason)
            throws TessalyException, InterruptedException {
        String body = JSON.writeValueAsString(Map.of("currency", currency, "amount", amount, "reason", reason));
        return JSON.readValue(connection.send("PUT", path, body).text(), JournalEntry.class);
    }

    /** Those that await approval or are being made, oldest first. */
    public List<Approval> listApprovals() throws TessalyException, InterruptedException {
        return list("/v1/approvals", "approvals", Approval.class);
    }

    public Approval getApproval(String id) throws TessalyException, InterruptedException {
        return approval("GET", id, "");
    }

    /** Makes another key's request. The status is {@code COMPLETED}, or {@code FAILED} if the request was refused. */
    public Approval approve(String id) throws TessalyException, InterruptedException {
        return approval("POST", id, "/approve");
    }

    public Approval reject(String id) throws TessalyException, InterruptedException {
        return approval("POST", id, "/reject");
    }

    /** Asks again for one that was rejected, failed or expired. */
    public Approval reopen(String id) throws TessalyException, InterruptedException {
        return approval("POST", id, "/reopen");
    }

    private Approval approval(String method, String id, String action) throws TessalyException, InterruptedException {
        return JSON.readValue(
                connection.send(method, Paths.approval(id) + action, "").text(), Approval.class);
    }

    /** @param account such as {@code seller:s-17:payable} or {@code platform:fees} */
    public Balance getBalance(String account, String currency) throws TessalyException, InterruptedException {
        return JSON.readValue(
                connection.send("GET", Paths.account(account, currency), "").text(), Balance.class);
    }

    /** Makes a deferred leg's funds payable now. It can be repeated. */
    public Funds releaseFunds(String checkout, String seller) throws TessalyException, InterruptedException {
        return JSON.readValue(
                connection
                        .send("POST", Paths.leg(checkout, seller) + "/release", "")
                        .text(),
                Funds.class);
    }

    public Funds getFunds(String checkout, String seller) throws TessalyException, InterruptedException {
        return JSON.readValue(
                connection
                        .send("GET", Paths.leg(checkout, seller) + "/funds", "")
                        .text(),
                Funds.class);
    }

    /** Visits the seller's legs that have something pending, newest first. */
    public void forEachPending(String seller, Consumer<Funds> action) throws TessalyException, InterruptedException {
        forEach(Paths.path("/v1/sellers/{}/pending-funds?limit=1000", seller), "funds", Funds.class, action);
    }

    /** Visits each payable balance that is below zero. */
    public void forEachDebt(Consumer<Debt> action) throws TessalyException, InterruptedException {
        forEach("/v1/debts?limit=1000", "debts", Debt.class, action);
    }

    /** Visits the entries that were posted from {@code from} to just before {@code to}, each seller's in order. */
    public void exportJournal(Instant from, Instant to, Consumer<JournalEntry> action)
            throws TessalyException, InterruptedException {
        String target = Paths.path("/v1/journal?limit=1000&from={}&to={}", from.toString(), to.toString());
        forEach(target, "entries", JournalEntry.class, action);
    }

    /** @param after a page's {@link EventPage#next}, empty for the first event, or {@code now} */
    public EventPage readEvents(EventSelection wanted, String after) throws TessalyException, InterruptedException {
        String target = Paths.path("/v1/events?limit=1000&after={}&types={}", after, String.join(",", wanted.types()))
                + "&part=" + wanted.part() + "&parts=" + wanted.parts();
        return JSON.readValue(connection.send("GET", target, "").text(), EventPage.class);
    }

    /** For a list that has no pages. */
    private <T> List<T> list(String target, String field, Class<T> type) throws TessalyException, InterruptedException {
        return connection
                .send("GET", target, "")
                .json()
                .path(field)
                .valueStream()
                .map(each -> JSON.treeToValue(each, type))
                .toList();
    }

    /** Follows a list to its end. The target has a query already. */
    private <T> void forEach(String target, String field, Class<T> type, Consumer<T> action)
            throws TessalyException, InterruptedException {
        String after = "";
        for (boolean more = true; more; ) {
            JsonNode page = connection
                    .send("GET", target + Paths.path("&after={}", after), "")
                    .json();
            page.path(field).forEach(item -> action.accept(JSON.treeToValue(item, type)));
            after = page.path("next").asString("");
            more = page.required("more").asBoolean();
        }
    }

    private <T> T create(String path, Era era, String body, Wait wait, Class<T> type)
            throws TessalyException, InterruptedException {
        return JSON.treeToValue(connection.inEra(era).sendAndWait("PUT", path, "", body, wait), type);
    }

    private <T> T call(String method, String path, String action, String body, Wait wait, Class<T> type)
            throws TessalyException, InterruptedException {
        return JSON.treeToValue(connection.sendAndWait(method, path, action, body, wait), type);
    }

    @Override
    public void close() {
        connection.close();
    }
}
