package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import pay.tessaly.client.Approval;
import pay.tessaly.client.Order;
import pay.tessaly.client.PayoutSchedule;
import pay.tessaly.client.SellerSettings;
import pay.tessaly.client.Tessaly;
import pay.tessaly.client.TessalyException;
import pay.tessaly.client.Wait;

/** Second cards, approvals and sellers' risk, through the commands and through the Java client. */
class ControlsIT extends OnOneMarket {
    private static final Instant TOMORROW = Instant.now().plus(Duration.ofDays(1));

    @Test
    void theCommandsDoEachJob() throws Exception {
        tpay(0, "seller settings a --reserve-bps=2000 --reserve-days=90 --keep=usd=300 --group=weekly");
        assertThat(tpay(
                        1,
                        "checkout create a --shopper=u --currency=USD --leg=a:1000 --token=tok_decline --retry-until="
                                + TOMORROW))
                .contains("requires_payment_method");
        assertThat(tpay(0, "checkout retry a 2 --token=tok")).contains("completed");
        assertThat(market.balance("seller:a:reserve", "USD")).isEqualTo(200);

        String key = tpay(0, "keys create ann --scope=adjustments --daily-amount=USD=5000 --approval-above=USD=100")
                .strip();
        try (Tessaly ann = client(key)) {
            fine("a");
            var waiting = catchThrowableOfType(
                    TessalyException.Rejected.class, () -> ann.writeOffDebt("a", "big", "USD", 150, "r"));
            assertThat(tpay(0, "approvals list")).contains(waiting.approval(), "ann", "/v1/sellers/a/write-offs/big");
            assertThat(tpay(0, "approvals reject " + waiting.approval())).contains("rejected");
            assertThat(tpay(0, "approvals reopen " + waiting.approval())).contains("awaiting_approval");
            assertThat(tpay(1, "approvals approve " + waiting.approval())).contains("another key");
            assertThat(ann.approve(waiting.approval()).status()).isEqualTo(Approval.Status.COMPLETED);
        }
        tpay(0, "seller repay a r --currency=USD --amount=30 --reason=wire");
        tpay(0, "seller write-off a w --currency=USD --amount=20 --reason=small");
        assertThat(market.balance("seller:a:payable", "USD")).isZero();

        market.tpay(
                0,
                "payout-run",
                "schedule",
                "weekly",
                "--currency=USD",
                "--group=weekly",
                "--cron=0 6 * * MON",
                "--time-zone=Europe/Paris");
        assertThat(tpay(0, "payout-run schedules")).contains("0 6 * * MON", "Europe/Paris");
        assertThat(tpay(0, "verify")).endsWith("PASS\n");
    }

    @Test
    void soDoesTheJavaClient() throws Exception {
        String key = market.call("POST", "/v1/keys", "{'name':'bob','scope':'finance','daily_amount':{'USD':1000}}")
                .path("key")
                .asString();
        try (Tessaly admin = client(market.secrets.adminKey());
                Tessaly bob = client(key)) {
            SellerSettings wanted = bob.getSettings("b")
                    .withReserve(new SellerSettings.Reserve(2000, 86_400))
                    .withKeep(Map.of("USD", 300L));
            var waiting = catchThrowableOfType(TessalyException.Rejected.class, () -> bob.putSettings("b", wanted));
            assertThat(tpay(0, "approvals approve " + waiting.approval())).contains("completed");
            assertThat(bob.putSettings("b", wanted).reserve()).isEqualTo(wanted.reserve());

            Wait wait = Wait.untilFinal(Duration.ofSeconds(60));
            var order = new Order("u", "USD", "tok_decline", List.of(new Order.Leg("b", 1000, 0, 0)));
            assertThat(admin.createCheckout("b", admin.era(), order.withRetryUntil(TOMORROW), wait)
                            .status())
                    .hasToString("REQUIRES_PAYMENT_METHOD");
            assertThat(admin.createAttempt("b", 2, "tok", wait).attempts()).hasSize(2);

            fine("b");
            assertThat(bob.repayDebt("b", "r", "USD", 150, "wire").kind()).isEqualTo("debt_repaid");
            assertThat(bob.writeOffDebt("b", "w", "USD", 50, "small").kind()).isEqualTo("debt_written_off");
            assertThat(market.balance("seller:b:payable", "USD")).isZero();
        }
    }

    @Test
    void theJavaClientKeepsSchedules() throws Exception {
        try (Tessaly admin = client(market.secrets.adminKey())) {
            Instant firstAt = TOMORROW.truncatedTo(ChronoUnit.SECONDS);
            var daily = PayoutSchedule.Terms.every(Duration.ofDays(1), "EUR")
                    .withMinimum(500)
                    .withGroup("daily")
                    .withFirstAt(firstAt);
            var made = new PayoutSchedule(
                    "daily", PayoutSchedule.Status.ACTIVE, "EUR", 500, "daily", 86_400L, null, null, firstAt, null);
            assertThat(admin.createSchedule("daily", daily)).isEqualTo(made);
            var yearly = PayoutSchedule.Terms.cron("0 6 1 JUL *", ZoneId.of("Europe/Paris"), "EUR")
                    .withGateway("gateway-1");
            assertThat(admin.createSchedule("yearly", yearly))
                    .extracting(PayoutSchedule::cron, PayoutSchedule::timeZone, PayoutSchedule::gateway)
                    .containsExactly("0 6 1 JUL *", "Europe/Paris", "gateway-1");
            assertThat(admin.listSchedules()).contains(made);

            admin.stopSchedule("daily");
            assertThat(admin.getSchedule("daily").status()).isEqualTo(PayoutSchedule.Status.STOPPED);
            assertThat(admin.listSchedules())
                    .extracting(PayoutSchedule::id)
                    .contains("yearly")
                    .doesNotContain("daily");
        }
    }

    /** It leaves a debt of 200. */
    private void fine(String seller) {
        market.call(
                "PUT",
                "/v1/sellers/" + seller + "/adjustments/fine",
                "{'currency':'USD','amount':1000,'debit':'seller:%s:payable','credit':'platform:adjustments','reason':'r'}"
                        .formatted(seller));
    }

    private Tessaly client(String key) {
        return new Tessaly(market.cluster.nodeUrls(), key);
    }

    private String tpay(int status, String command) throws IOException, InterruptedException {
        return market.tpay(status, command.split(" "));
    }
}
