package pay.tessaly.cli.payments;

import static pay.tessaly.cli.remote.Remote.fields;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.Money;
import pay.tessaly.client.LegTerms;
import pay.tessaly.client.Order;
import pay.tessaly.client.Paths;
import pay.tessaly.client.RefundTerms;
import pay.tessaly.client.Wait;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(name = "checkout", description = "Take a payment, refund it, or find why it is stuck.")
public final class CheckoutCommands extends PaymentCommand {
    private static final String ID = "The checkout's id.";
    private static final String ONE_LEG =
            "Only this leg of a --manual checkout. The others must then end one by one too.";

    static final class LegParser implements ITypeConverter<Order.Leg> {
        private static final Pattern LEG =
                Pattern.compile("([^:]+):([0-9]{1,18})(?::([0-9]{1,18})(?::([0-9]{1,18}))?)?");

        @Override
        public Order.Leg convert(String text) {
            Matcher parts = LEG.matcher(text);
            if (!parts.matches()) {
                throw new TypeConversionException(
                        "expected a seller and whole minor units, such as s-17:2599:260:193, but found '" + text + "'");
            }
            return new Order.Leg(parts.group(1), number(parts, 2), number(parts, 3), number(parts, 4));
        }

        private static long number(Matcher parts, int group) {
            return parts.group(group) == null ? 0 : Long.parseLong(parts.group(group));
        }
    }

    /** What is bought. */
    static final class Cart {
        @Option(names = "--shopper", required = true, paramLabel = "ID", description = "Who pays.")
        private String shopper;

        @Option(names = "--currency", required = true, paramLabel = "CODE", description = "Such as USD.")
        private String currency;

        @Mixin
        private TokenOptions card;

        @Option(
                names = "--leg",
                converter = LegParser.class,
                paramLabel = "SELLER:AMOUNT[:FEE[:TAX]]",
                description = "One for each seller, in minor units. The amount includes the tax.")
        private List<Order.Leg> legs = new ArrayList<>();

        @Mixin
        private FundingOptions funding;

        @Option(names = "--manual", description = "Only authorize, until `checkout capture`.")
        private boolean manual;

        @Option(
                names = "--timeout",
                paramLabel = "SECONDS",
                description = "Undo it if it isn't captured by then. Default: " + Order.DEFAULT_TIMEOUT_S + ".")
        private long timeoutS = Order.DEFAULT_TIMEOUT_S;

        @Option(
                names = "--payable",
                paramLabel = "SELLER=TIME|release",
                description =
                        "Keep a seller's share pending until a time such as 2027-02-01T00:00:00Z, or `funds release`.")
        private Map<String, String> payable = new HashMap<>();

        @Option(
                names = "--metadata",
                paramLabel = "NAME=VALUE",
                description = "A label of your own. It can be repeated.")
        private Map<String, String> metadata = new HashMap<>();

        @Option(
                names = "--return-url",
                paramLabel = "URL",
                description = "Allow 3-D Secure. A challenged shopper comes back here.")
        private @Nullable URI returnUrl;

        @Option(
                names = "--challenge-timeout",
                paramLabel = "SECONDS",
                description = "How long that shopper has. Default: 600.")
        private @Nullable Long challengeTimeoutS;

        @Option(
                names = "--retry-until",
                paramLabel = "TIME",
                description =
                        "Until a time such as 2027-02-01T09:30:00Z, a decline leaves it waiting for `checkout retry`.")
        private @Nullable Instant retryUntil;

        private Order withChallenge(Order order) {
            if (returnUrl == null) {
                if (challengeTimeoutS != null) {
                    throw CommandFailure.misuse("--challenge-timeout needs --return-url");
                }
                return order;
            }
            return challengeTimeoutS == null
                    ? order.withThreeDSecure(returnUrl)
                    : order.withThreeDSecure(returnUrl, Duration.ofSeconds(challengeTimeoutS));
        }

        Order order() {
            Order order = new Order(
                    shopper,
                    currency,
                    card.token(),
                    funding.addTo(PayableTerms.apply(payable, legs)),
                    Order.Capture.AUTOMATIC,
                    timeoutS,
                    metadata,
                    null,
                    card.methods(),
                    retryUntil);
            return withChallenge(manual ? order.withManualCapture() : order);
        }
    }

    @Command(
            description = "Charge a shopper for one or more sellers.",
            footer = {
                "",
                "Example: tpay checkout create order-1 --shopper u-1 --currency USD \\",
                "           --token tok_visa --leg s-17:2599:260:193 --leg s-88:1000"
            })
    void create(
            @Parameters(paramLabel = "ID", description = ID) String id,
            @Mixin Cart cart,
            @Mixin EraOption era,
            @Mixin Patience patience)
            throws InterruptedException {
        String path = Paths.checkout(id);
        String order = cart.order().toJson();
        if (cart.manual) {
            Wait wait = Wait.untilAuthorized(patience.afterWrite().limit());
            expect(era.on(remote()).callAndWait("PUT", path, "", order, wait), "authorized", "completed");
        } else {
            expect(era.on(remote()).callAndWait("PUT", path, "", order, patience.afterWrite()), "completed");
        }
    }

    @Command(description = "Go on with a checkout whose shopper is back from 3-D Secure.")
    void resume(@Parameters(paramLabel = "ID", description = ID) String id, @Mixin Patience patience)
            throws InterruptedException {
        goOn("POST", id, "/resume", "", patience);
    }

    @Command(
            description = "Try another card for a declined checkout that has --retry-until.",
            footer = {"", "Example: tpay checkout retry order-1 2 --token tok_other"})
    void retry(
            @Parameters(paramLabel = "ID", description = ID) String id,
            @Parameters(paramLabel = "NUMBER", description = "The attempt's. The order itself is 1.") int number,
            @Mixin TokenOptions card,
            @Mixin Patience patience)
            throws InterruptedException {
        goOn("PUT", id, Paths.attempt(number), card.toJson(), patience);
    }

    private void goOn(String method, String id, String action, String body, Patience patience)
            throws InterruptedException {
        String path = Paths.checkout(id);
        if (remote().get(path).path("capture").asString("").equals("manual")) {
            Wait wait = Wait.untilAuthorized(patience.afterWrite().limit());
            expect(remote().callAndWait(method, path, action, body, wait), "authorized", "completed");
        } else {
            expect(remote().callAndWait(method, path, action, body, patience.afterWrite()), "completed");
        }
    }

    @Command(description = "Show a checkout and its legs.")
    void get(@Parameters(paramLabel = "ID", description = ID) String id, @Mixin Patience patience)
            throws InterruptedException {
        read(Paths.checkout(id), patience);
    }

    /** One leg, and how much of it. */
    static final class Shipment {
        @Option(
                names = "--seller",
                required = true,
                paramLabel = "ID",
                description = ONE_LEG + " For a leg of the platform, give its name.")
        private String seller;

        @Option(names = "--amount", paramLabel = "MINOR_UNITS", description = "Default: all of the leg.")
        private @Nullable Long amount;

        @Option(names = "--fee", paramLabel = "MINOR_UNITS", description = "Default: its share of the amount.")
        private @Nullable Long fee;

        @Option(names = "--tax", paramLabel = "MINOR_UNITS", description = "Default: its share of the amount.")
        private @Nullable Long tax;

        @Option(
                names = "--capture-id",
                paramLabel = "ID",
                description =
                        "Such as the parcel's number. A capture under another is refused. Needed for half the leg or less.")
        private @Nullable String id;
    }

    @Command(
            description = "Take the money that a --manual checkout holds, or one seller's part.",
            footer = {"", "Example: tpay checkout capture order-1 --seller s-17 --capture-id parcel-1 --amount 1300"})
    void capture(
            @Parameters(paramLabel = "ID", description = ID) String id,
            @ArgGroup(exclusive = false) @Nullable Shipment leg,
            @Mixin Patience patience)
            throws InterruptedException {
        if (leg != null) {
            requireRepeatable(id, leg);
            String terms = new LegTerms(leg.amount, leg.fee, leg.tax, leg.id).toJson();
            expectLeg(
                    remote().callAndAwaitLeg(id, leg.seller, "/capture", terms, patience.afterWrite()),
                    leg.seller,
                    "captured");
            return;
        }
        expect(remote().callAndWait("POST", Paths.checkout(id), "/capture", "", patience.afterWrite()), "completed");
    }

    /** The cluster refuses the repeat of an unnamed capture that leaves room for another, since it may be a second parcel. */
    private void requireRepeatable(String checkout, Shipment leg) throws InterruptedException {
        if (leg.id == null
                && leg.amount != null
                && leg.amount
                        <= legOf(remote().get(Paths.checkout(checkout)), leg.seller)
                                        .path("amount")
                                        .asLong(0)
                                / 2) {
            throw CommandFailure.misuse(
                    "a capture of half the leg or less needs --capture-id, such as the parcel's number, so that a repeat isn't taken for a second parcel");
        }
    }

    @Command(description = "Undo a checkout that hasn't completed, or drop one seller's leg.")
    void cancel(
            @Parameters(paramLabel = "ID", description = ID) String id,
            @Option(
                            names = {"--seller", "--platform"},
                            paramLabel = "ID",
                            description = ONE_LEG)
                    @Nullable
                    String seller,
            @Mixin Patience patience)
            throws InterruptedException {
        if (seller != null) {
            expectLeg(remote().callAndAwaitLeg(id, seller, "/cancel", "", patience.afterWrite()), seller, "canceled");
            return;
        }
        expect(remote().callAndWait("POST", Paths.checkout(id), "/cancel", "", patience.afterWrite()), "compensated");
    }

    @Command(
            description =
                    "After a restore, say that every cancel of a manual checkout has been sent again, so that the rest can be captured.")
    void confirm(@Parameters(paramLabel = "ID", description = ID) String id) throws InterruptedException {
        output.say(remote().call("POST", Paths.checkout(id) + "/confirm"), "The checkout is confirmed.");
    }

    /** How much goes back, and who bears it. */
    static final class RefundAmounts {
        @Option(names = "--amount", required = true, paramLabel = "MINOR_UNITS", description = Money.MINOR_UNITS)
        private long amount;

        @Option(names = "--fee", paramLabel = "MINOR_UNITS", description = "The fee that goes back. Default: pro rata.")
        private @Nullable Long fee;

        @Option(names = "--tax", paramLabel = "MINOR_UNITS", description = "The tax that goes back. Default: pro rata.")
        private @Nullable Long tax;

        @Option(
                names = "--platform-share",
                paramLabel = "MINOR_UNITS",
                description = "What the platform bears in the seller's place.")
        private long platformShare;
    }

    @Command(
            description = "Give back all or part of one seller's leg.",
            footer = {"", "Example: tpay checkout refund order-1 refund-1 --seller s-17 --amount 1300"})
    void refund(
            @Parameters(paramLabel = "CHECKOUT", description = ID) String checkout,
            @Parameters(paramLabel = "ID", description = "An id for this refund.") String id,
            @Option(
                            names = {"--seller", "--platform"},
                            required = true,
                            paramLabel = "ID",
                            description = "Whose leg.")
                    String seller,
            @Mixin RefundAmounts amounts,
            @Mixin RefundNoteOptions note,
            @Mixin EraOption era,
            @Mixin Patience patience)
            throws InterruptedException {
        String body = note.toJson(
                new RefundTerms(amounts.amount, amounts.fee, amounts.tax, amounts.platformShare).fieldsFor(seller));
        expect(
                era.on(remote()).callAndWait("PUT", Paths.refund(checkout, id), "", body, patience.afterWrite()),
                "succeeded");
    }

    @Command(
            name = "refund-all",
            description = "Give back all that remains of an order.",
            footer = {"", "Example: tpay checkout refund-all order-1 refund-2 --reason 'never arrived'"})
    void refundAll(
            @Parameters(paramLabel = "CHECKOUT", description = ID) String checkout,
            @Parameters(paramLabel = "ID", description = "An id for this refund.") String id,
            @Option(
                            names = {"--seller", "--platform"},
                            paramLabel = "ID",
                            description = "Only this seller's leg.")
                    @Nullable
                    String seller,
            @Mixin RefundNoteOptions note,
            @Mixin EraOption era,
            @Mixin Patience patience)
            throws InterruptedException {
        String body = note.toJson(fields("seller", seller));
        expect(
                era.on(remote()).callAndWait("PUT", Paths.fullRefund(checkout, id), "", body, patience.afterWrite()),
                "succeeded");
    }

    @Command(description = "List a checkout's refunds.")
    void refunds(@Parameters(paramLabel = "ID", description = ID) String id) throws InterruptedException {
        printAll(
                Paths.checkout(id) + "/refunds",
                "refunds",
                "created_at",
                "id",
                "status",
                "failed_late",
                "seller",
                "platform",
                "amount",
                "key",
                "refund_reason",
                "reason");
    }

    @Command(description = "Find checkouts by their shopper, or by an operation's id at the gateway.")
    void find(@ArgGroup(multiplicity = "1") SearchTerm term) throws InterruptedException {
        term.printMatches(remote(), output);
    }

    @Command(name = "get-refund", description = "Show a refund.")
    void getRefund(
            @Parameters(paramLabel = "CHECKOUT", description = ID) String checkout,
            @Parameters(paramLabel = "ID", description = "The refund's id.") String id,
            @Mixin Patience patience)
            throws InterruptedException {
        read(Paths.refund(checkout, id), patience);
    }

    @Command(description = "List the checkouts that have waited longest, and why.")
    void stuck(
            @Option(
                            names = "--for",
                            defaultValue = "10",
                            paramLabel = "SECONDS",
                            description = "The least wait. Default: ${DEFAULT-VALUE}.")
                    int forS,
            @Option(
                            names = "--limit",
                            defaultValue = "20",
                            paramLabel = "N",
                            description = "How many to show. Default: ${DEFAULT-VALUE}.")
                    int limit)
            throws InterruptedException {
        new Timeline(output).printStuck(remote(), forS, limit);
    }

    @Command(description = "Show a checkout's gateway calls, and what it is waiting for.")
    void timeline(@Parameters(paramLabel = "ID", description = ID) String id) throws InterruptedException {
        new Timeline(output).printOne(remote().get(Paths.checkout(id) + "/timeline"));
    }

    @Command(description = "Retry a checkout's open calls now. They keep their keys, so it is safe.")
    void redrive(@Parameters(paramLabel = "ID", description = ID) String id) throws InterruptedException {
        new Timeline(output).printOne(remote().call("POST", Paths.checkout(id) + "/redrive"));
    }

    @Command(description = "A checkout's ledger entries, with those of its refunds.")
    void entries(@Parameters(paramLabel = "ID", description = ID) String id) throws InterruptedException {
        output.list(
                remote().get(Paths.checkout(id) + "/entries").path("entries"),
                "posted_at",
                "id",
                "kind",
                "seller",
                "platform",
                "refund",
                "gateway_operation");
    }
}
