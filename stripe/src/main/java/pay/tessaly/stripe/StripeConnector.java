package pay.tessaly.stripe;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Fanout;
import pay.tessaly.engine.connector.Connector;
import pay.tessaly.engine.connector.Errand;
import pay.tessaly.engine.connector.Errand.Failure;
import pay.tessaly.engine.connector.Operation;
import pay.tessaly.engine.gateway.OpenHolds;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.http.Request;
import pay.tessaly.money.saga.OperationRef;
import tools.jackson.databind.JsonNode;

/** Takes card payments into a platform's Stripe account, and pays sellers by transfers to their connected accounts. */
public final class StripeConnector implements Connector {
    private static final Logger LOG = LoggerFactory.getLogger(StripeConnector.class);

    /** The node sends a key again for half of this. */
    private static final long KEY_TTL_MS = 86_400_000;

    private final Events events;
    private final Set<String> currencies;

    /**
     * @param webhookSecret empty if Stripe sends no events
     * @param currencies those in which the account settles, beside its default one
     */
    public StripeConnector(String webhookSecret, Set<String> currencies) {
        events = new Events(webhookSecret);
        this.currencies = Set.copyOf(currencies);
    }

    @Override
    public String name() {
        return "stripe";
    }

    @Override
    public long keyTtlMs() {
        return KEY_TTL_MS;
    }

    @Override
    public boolean canCapture(long amount, String currency) {
        return Amounts.fitsCard(amount, currency) && amount >= Amounts.leastCharge(currency);
    }

    /**
     * Stripe doesn't show a platform its own bank accounts, and its balance may lack a new currency or keep one that it now converts. So
     * only the default currency is taken from Stripe.
     */
    @Override
    public void account(Errand errand, Consumer<Account> then) {
        var api = new Api(errand);
        api.get(
                "account",
                new Form(),
                "account",
                account -> api.get("balance", new Form(), "balance", balance -> {
                    Set<String> settled = new TreeSet<>(currencies);
                    settled.add(account.path("default_currency").asString("").toUpperCase(Locale.ROOT));
                    if (!account.at("/settings/payouts/schedule/interval")
                            .asString("manual")
                            .equals("manual")) {
                        LOG.warn(
                                "Stripe pays this account's balance to its bank by itself, which leaves nothing for sellers; make its payouts manual");
                    }
                    then.accept(new Account(
                            Api.idIn(account) + (balance.path("livemode").asBoolean(false) ? ":live" : ":test"),
                            settled));
                }));
    }

    @Override
    public void balance(Errand errand, String currency, Consumer<Balance> then) {
        new Api(errand).get("balance", new Form(), "balance", balance -> {
            List<JsonNode> available = partsOf(balance.path("available"), currency);
            List<JsonNode> pending = partsOf(balance.path("pending"), currency);
            then.accept(new Balance(ofCards(available), ofCards(pending)));
        });
    }

    @Override
    public void totals(Errand errand, Consumer<Map<String, Long>> then) {
        new Api(errand).get("balance", new Form(), "balance", balance -> {
            Map<String, Long> totals = new TreeMap<>();
            Stream.of("available", "pending")
                    .flatMap(part -> balance.path(part).valueStream())
                    .forEach(each -> totals.merge(Amounts.currencyOf(each), Amounts.in(each, "amount"), Long::sum));
            then.accept(totals);
        });
    }

    private static List<JsonNode> partsOf(JsonNode amounts, String currency) {
        return amounts.valueStream()
                .filter(each -> Amounts.currencyOf(each).equals(currency))
                .toList();
    }

    /** A transfer draws only on the money that came from cards. Stripe needn't divide a balance by its sources. */
    private static long ofCards(List<JsonNode> parts) {
        return parts.stream()
                .mapToLong(each -> each.has("source_types")
                        ? Amounts.fromStripe(each.at("/source_types/card").asLong(0), Amounts.currencyOf(each))
                        : Amounts.in(each, "amount"))
                .sum();
    }

    @Override
    public void create(Errand errand, Order order, Consumer<Operation> then) {
        var api = new Api(errand);
        switch (order.type()) {
            case "authorization" -> new Intents(api).authorize(order, then);
            case "capture" -> new Intents(api).capture(order, then);
            case "void" -> new Intents(api).release(order, then);
            case "refund" -> new Outflows(api).refund(order, then);
            case "payout" -> new Outflows(api).transfer(order, then);
            default -> errand.fail(Failure.REJECTED);
        }
    }

    @Override
    public void read(Errand errand, String id, Consumer<Operation> then) {
        var api = new Api(errand);
        var intents = new Intents(api);
        String hold = id.replaceFirst(Intent.VOID_SUFFIX + '$', "");
        if (!hold.equals(id) && Api.isId(hold)) {
            intents.readVoid(hold, then);
            return;
        }
        switch (Api.isId(id) ? id.substring(0, id.indexOf('_')) : "") {
            case "pi" -> intents.read(id, intent -> intents.showHold(intent, then));
            case "ch", "py" ->
                intents.readCharge(id, intent -> {
                    if (intent.isCaptured()) {
                        then.accept(intent.capture());
                    } else {
                        errand.fail(Failure.NO_SUCH_OPERATION);
                    }
                });
            case "re", "pyr" ->
                api.get("refunds/" + id, new Form(), "refund", json -> then.accept(Outflows.refundIn(json)));
            case "tr" ->
                api.get("transfers/" + id, new Form(), "transfer", json -> then.accept(Outflows.transferIn(json)));
            default -> errand.fail(Failure.NO_SUCH_OPERATION);
        }
    }

    @Override
    public void search(Errand errand, String reference, Consumer<List<Operation>> then) {
        var api = new Api(errand);
        var intents = new Intents(api);
        List<Operation> found = new ArrayList<>();
        Runnable answer = () -> then.accept(found.stream()
                .filter(each -> each.reference().equals(reference))
                .toList());
        OperationRef ref = References.parseAny(reference);
        if (ref == null) {
            answer.run();
        } else if (ref.kind() == OperationRef.Kind.PAYOUT) {
            api.listAll("transfers", form -> form.with("transfer_group", Labels.groupOf(reference)), transfers -> {
                transfers.forEach(each -> found.add(Outflows.transferIn(each)));
                answer.run();
            });
        } else {
            intents.ofCheckout(reference, all -> {
                BiConsumer<Intent, Runnable> show = (intent, next) -> {
                    Consumer<List<Operation>> add = shown -> {
                        found.addAll(shown);
                        next.run();
                    };
                    switch (ref.kind()) {
                        case AUTHORIZATION -> intents.showHold(intent, hold -> add.accept(List.of(hold)));
                        case CAPTURE -> add.accept(intent.isCaptured() ? List.of(intent.capture()) : List.of());
                        case VOID ->
                            add.accept(
                                    showsVoid(intent, all, reference, ref)
                                            ? List.of(intent.voided(reference, Labels.VOID.metadata(intent.json())))
                                            : List.of());
                        default -> refundsOf(api, intent, add);
                    }
                };
                Fanout.inTurn(all.iterator(), show, answer);
            });
        }
    }

    /** Release 0.7 labelled no void. While another intent has a hold or was captured, such a one may have been only a spare. */
    private static boolean showsVoid(Intent intent, List<Intent> all, String reference, OperationRef ref) {
        String labelled = Labels.VOID.reference(intent.json());
        if (!labelled.isEmpty()) {
            return labelled.equals(reference) && (intent.isReleased() || intent.isCaptured());
        }
        return ref.part().isEmpty()
                && intent.isReleased()
                && all.stream().noneMatch(each -> each.is("requires_capture") || each.isCaptured());
    }

    private static void refundsOf(Api api, Intent intent, Consumer<List<Operation>> then) {
        if (intent.isCaptured()) {
            api.listAll(
                    "refunds",
                    form -> form.with("charge", Api.idIn(intent.charge())),
                    refunds ->
                            then.accept(refunds.stream().map(Outflows::refundIn).toList()));
        } else {
            then.accept(List.of());
        }
    }

    @Override
    public void holds(Errand errand, String after, Consumer<OpenHolds> then) {
        new Holds(new Api(errand)).list(after, then);
    }

    @Override
    public void transactions(Errand errand, long fromS, long toS, String after, Consumer<Page> then) {
        new Transactions(new Api(errand)).list(fromS, toS, after, then);
    }

    @Override
    public @Nullable Subject subjectOf(Request event, long wallMs) {
        return events.subjectOf(event, wallMs);
    }
}
