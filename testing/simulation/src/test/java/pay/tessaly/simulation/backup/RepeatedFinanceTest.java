package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.Reply;

/** Finance repeats, in a restored cluster, what it did after the backup. */
class RepeatedFinanceTest {
    private static final String TAXED = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok",
             "legs": [{"seller": "a", "amount": 1000, "tax": 400}]}""";

    private static final String REMITTANCE = "/v1/tax-remittances/vat";
    private static final String TERMS = "{\"currency\": \"USD\", \"amount\": 400}";

    private final Shop shop = new Shop();

    @Test
    void aRemittanceIsPostedBeforeTheSalesWhoseTaxItTookAreBack() {
        remitAndLose();

        assertThat(remit().text("status")).isEqualTo("posted");
    }

    @Test
    void oneThatComesAfterTheResumeWaitsForThem() {
        remitAndLose();
        resume();

        List<Reply> early = new ArrayList<>();
        shop.world.client().call("PUT", REMITTANCE, TERMS, early::add);
        shop.world.time().passMs(2000);
        assertThat(early).map(Reply::status).containsExactly(503);
        shop.call("PUT", "/v1/checkouts/c?wait=9", TAXED);
        assertThat(remit().text("status")).isEqualTo("posted");
    }

    @Test
    void anAdjustmentTakesOnlyTaxThatIsHeldUnlessTheLostClusterMadeIt() {
        shop.backUp();
        shop.call("PUT", "/v1/checkouts/c?wait=5", TAXED);
        assertThat(adjustTax("typo", 401).text("code")).isEqualTo("exceeds_held");
        assertThat(adjustTax("one", 300).status()).isEqualTo(200);
        assertThat(adjustTax("two", 100).status()).isEqualTo(200);
        assertThat(adjustTax("one", 300).status()).as("a repeat").isEqualTo(200);
        assertThat(adjustTax("one", 301).text("code")).isEqualTo("id_reused");
        assertThat(adjustTax("three", 1).text("code")).isEqualTo("exceeds_held");
        assertThat(remit().text("reason")).isEqualTo("exceeds_held");
        shop.restore();

        assertThat(adjustTax("one", 300).status()).isEqualTo(200);
    }

    private Reply adjustTax(String id, long amount) {
        String body = """
                {"debit": "platform:tax", "credit": "seller:a:payable", "currency": "USD", "amount": %d, "reason": "exempt"}""".formatted(amount);
        return shop.world.client().await("PUT", "/v1/sellers/a/adjustments/" + id, body);
    }

    @Test
    void aScheduleThatIsStoppedAgainBeforeThePromotionPaysNobody() {
        scheduleAndLose();
        shop.call("DELETE", "/v1/payout-schedules/daily", "");
        resume();

        assertThat(shop.made(OperationType.PAYOUT)).isEmpty();
    }

    @Test
    void oneThatIsNotStoppedMakesUpForItsTime() {
        scheduleAndLose();
        resume();

        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
    }

    private void remitAndLose() {
        shop.backUp();
        shop.call("PUT", "/v1/checkouts/c?wait=5", TAXED);
        assertThat(remit().text("status")).isEqualTo("posted");
        shop.restore();
    }

    private void scheduleAndLose() {
        shop.sell("c", "a");
        shop.call("PUT", "/v1/payout-schedules/daily", "{\"currency\": \"USD\", \"minimum\": 0, \"every_s\": 60}");
        shop.backUp();
        shop.call("DELETE", "/v1/payout-schedules/daily", "");
        shop.world.time().passMs(61_000);
        shop.restore();
        shop.world.time().passMs(5000);
    }

    private void resume() {
        shop.steps.promote();
        shop.steps.resume("{}");
        shop.world.time().passMs(10_000);
    }

    private Reply remit() {
        return shop.call("PUT", REMITTANCE, TERMS);
    }
}
