import generated.ApiClient;
import generated.ApiException;
import generated.api.ApprovalsApi;
import generated.api.LedgerApi;
import generated.api.OperationsApi;
import generated.api.PaymentsApi;
import generated.api.PayoutRunsApi;
import generated.api.RiskApi;
import generated.model.Adjustment;
import generated.model.Approval;
import generated.model.AttemptRequest;
import generated.model.Capture;
import generated.model.Checkout;
import generated.model.DebtRequest;
import generated.model.KeyRequest;
import generated.model.Money;
import generated.model.Order;
import generated.model.OrderLeg;
import generated.model.PayoutSchedule;
import generated.model.PayoutScheduleRequest;
import generated.model.RefundRequest;
import generated.model.Reserve;
import generated.model.Scope;
import generated.model.SellerSettingsRequest;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Run by OpenApiIT beside the sources that openapi-generator wrote. It prints what it sees. */
public final class GeneratedClientTour {
    private static final BigDecimal WAIT = BigDecimal.valueOf(60);
    private static final DateTimeFormatter DAY_AND_HOUR = DateTimeFormatter.ofPattern("EEE H", Locale.ENGLISH);
    private static final long AMOUNT = 900_000_000_000L;

    public static void main(String[] arguments) throws ApiException {
        ApiClient client = new ApiClient();
        client.updateBaseUri(arguments[0]);
        client.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + System.getenv("TPAY_KEY")));
        PaymentsApi payments = new PaymentsApi(client);
        LedgerApi ledger = new LedgerApi(client);
        String era = payments.getEra().getEra();

        Order order = new Order()
                .shopper("u-1")
                .currency("gbp")
                .paymentMethod("tok_visa")
                .addLegsItem(new OrderLeg().seller("gen").amount(AMOUNT).fee(100L));
        System.out.println("checkout "
                + payments.createCheckout("gen-1", order, WAIT, null, era, "ann")
                        .getStatus());

        order.capture(Capture.MANUAL);
        System.out.println("manual "
                + payments.createCheckout("gen-2", order, WAIT, "authorized", era, null)
                        .getStatus());
        Checkout canceled = payments.cancelCheckout("gen-2", WAIT, null, null);
        System.out.println("cancel " + canceled.getStatus() + " " + canceled.getReason());
        try {
            payments.createCheckout("gen-1", order, null, null, era, null);
        } catch (ApiException reused) {
            System.out.println("reuse " + reused.getCode());
        }

        Order retried = new Order()
                .shopper("u-1")
                .currency("gbp")
                .paymentMethod("tok_decline")
                .retryUntil(OffsetDateTime.now().plusHours(1))
                .addLegsItem(new OrderLeg().seller("other").amount(5L));
        var settings =
                new SellerSettingsRequest().reserve(new Reserve().bps(4000).holdS(86_400));
        new RiskApi(client).putSellerSettings("other", settings, null);
        System.out.println("declined "
                + payments.createCheckout("gen-3", retried, WAIT, null, era, null)
                        .getStatus());
        AttemptRequest card = new AttemptRequest().paymentMethod("tok_visa");
        System.out.println("attempt "
                + payments.createAttempt("gen-3", 2, card, WAIT, null, null).getStatus());

        System.out.println(
                "reserve " + ledger.getAccount("seller:other:reserve", "GBP").getBalance());
        approve(client, arguments[0], era);
        endDebt(client);
        var schedule = new PayoutScheduleRequest()
                .currency("GBP")
                .group("weekly")
                .cron("0 6 * * MON")
                .timeZone("Europe/Paris");
        PayoutSchedule weekly = new PayoutRunsApi(client).addPayoutSchedule("gen-weekly", schedule, null);
        System.out.println("schedule "
                + weekly.getNextAt()
                        .atZoneSameInstant(ZoneId.of("Europe/Paris"))
                        .format(DAY_AND_HOUR));

        RefundRequest half = new RefundRequest().seller("gen").amount(AMOUNT / 2);
        System.out.println("refund fee "
                + payments.createRefund("gen-1", "r", half, WAIT, era, null).getFee());
        Money money = new Money().currency("GBP").amount(50L);
        System.out.println("payout "
                + payments.createPayout("gen", "p", money, WAIT, era, null).getStatus());
        System.out.println(
                "payable " + ledger.getAccount("seller:gen:payable", "GBP").getBalance());
        System.out.println("entries "
                + ledger.getCheckoutEntries("gen-1", null, null).getEntries().size());
        OperationsApi operations = new OperationsApi(client);
        System.out.println("nodes " + operations.getCluster().getNodes().size());
        try {
            operations.clearLeaderZone("0", "once", null);
        } catch (ApiException dated) {
            String version = dated.getResponseHeaders()
                    .firstValue("Tpay-Settings-Version")
                    .orElseThrow();
            operations.clearLeaderZone(version, "once", null);
            System.out.println("changed after " + dated.getCode());
        }
    }

    private static void endDebt(ApiClient client) throws ApiException {
        var fine = new Adjustment().currency("GBP").amount(30L).reason("a fine");
        new LedgerApi(client)
                .postAdjustment(
                        "gen-debtor",
                        "a",
                        fine.debit("seller:gen-debtor:payable").credit("platform:adjustments"),
                        null);
        RiskApi risk = new RiskApi(client);
        DebtRequest part = new DebtRequest().currency("GBP").amount(15L).reason("as agreed");
        System.out.println(
                "debt " + risk.createRepayment("gen-debtor", "r", part, null).getKind() + " "
                        + risk.createWriteOff("gen-debtor", "w", part, null).getKind());
    }

    private static void approve(ApiClient admin, String url, String era) throws ApiException {
        KeyRequest asked =
                new KeyRequest().name("gen-clerk").scope(Scope.PAYOUTS).putDailyAmountItem("GBP", 1L);
        // The generator starts each map empty, and an empty limit is refused as a likely mistake.
        asked.maxAmount(null).approvalAbove(null);
        String version = "0";
        try {
            new OperationsApi(admin).createKey(version, asked, null, null);
        } catch (ApiException dated) {
            version = dated.getResponseHeaders()
                    .firstValue("Tpay-Settings-Version")
                    .orElseThrow();
        }
        String key =
                new OperationsApi(admin).createKey(version, asked, null, null).getKey();
        ApiClient clerk = new ApiClient();
        clerk.updateBaseUri(url);
        clerk.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + key));
        try {
            new PaymentsApi(clerk)
                    .createPayout("other", "p", new Money().currency("GBP").amount(5L), WAIT, era, null);
        } catch (ApiException waiting) {
            System.out.println("limited " + waiting.getCode());
        }
        ApprovalsApi approvals = new ApprovalsApi(admin);
        Approval waiting = approvals.listApprovals().getApprovals().stream()
                .filter(each -> each.getKey().equals("gen-clerk"))
                .findFirst()
                .orElseThrow();
        Approval done = approvals.approve(waiting.getId(), null);
        System.out.println("approval " + done.getStatus() + " by " + done.getDecidedBy());
    }
}
