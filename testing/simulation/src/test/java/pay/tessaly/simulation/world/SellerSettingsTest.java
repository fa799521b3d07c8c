package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.FeatureLevel;
import tools.jackson.databind.JsonNode;

/** What a seller's settings mean for payouts, runs and schedules. */
class SellerSettingsTest {
    private final ApiWorld api = new ApiWorld();

    private void sell(String seller, String settings) {
        api.takes("PUT /v1/sellers/%s/settings {%s}".formatted(seller, settings));
        api.takes(
                "PUT /v1/checkouts/%1$s?wait=9 {'shopper':'u','currency':'USD','payment_method':'tok','legs':[{'seller':'%1$s','amount':1000}]}"
                        .formatted(seller));
    }

    private void owe(String seller) {
        api.takes(
                "PUT /v1/sellers/%1$s/adjustments/a {'currency':'EUR','amount':70,'credit':'platform:adjustments','debit':'seller:%1$s:payable','reason':'r'}"
                        .formatted(seller));
    }

    private long payable(String seller) {
        return api.takes("GET /v1/accounts/seller:%s:payable?currency=USD".formatted(seller))
                .body()
                .path("balance")
                .asLong();
    }

    @Test
    void aRunPaysItsOwnGroupAndLeavesWhatMustStay() {
        sell("plain", "");
        sell("keeper", "'keep':{'USD':300},'reserve':{'bps':1000,'hold_s':86400}");
        sell("weekly", "'payout_group':'weekly'");
        sell("debtor", "'block_if_in_debt':true");
        owe("debtor");
        api.takes("PUT /v1/payout-runs/r {'currency':'USD'}");
        api.time.passMs(20_000);
        assertThat(List.of("plain", "keeper", "weekly", "debtor"))
                .map(this::payable)
                .containsExactly(0L, 300L, 1000L, 1000L);
        assertThat(List.of("keeper", "debtor"))
                .map(seller -> api.call("PUT /v1/sellers/%s/payouts/p {'currency':'USD','amount':1}".formatted(seller))
                        .text("reason"))
                .containsExactly("insufficient_funds", "in_debt");

        api.takes("PUT /v1/sellers/debtor/repayments/r {'currency':'EUR','amount':50,'reason':'a transfer'}");
        api.takes("PUT /v1/sellers/debtor/write-offs/w {'currency':'EUR','amount':20,'reason':'small'}");
        api.takes(
                "PUT /v1/payout-schedules/s {'currency':'USD','group':'weekly','cron':'* * * * *','time_zone':'Asia/Tokyo'}");
        api.time.passMs(80_000);
        assertThat(List.of("weekly", "debtor")).map(this::payable).containsExactly(0L, 1000L);
        assertThat(api.takes("PUT /v1/sellers/debtor/payouts/q?wait=9 {'currency':'USD','amount':1000}")
                        .text("status"))
                .isEqualTo("paid");
        assertThat(api.takes("GET /v1/events").body().path("events").valueStream())
                .map(event -> event.path("type").asString())
                .contains("settings.changed", "debt.repaid", "debt.written_off");
        assertThat(
                        api
                                .takes("GET /v1/ledger-summary?from=2020-01-01&to=2099-12-31")
                                .body()
                                .findValues("accounts")
                                .stream()
                                .flatMap(JsonNode::valueStream))
                .map(each -> each.path("account").asString() + ' ' + each.path("closing"))
                .contains("seller:*:reserve 100", "platform:bank -50", "platform:bad_debt -20");
    }

    @Test
    void aLimitedKeyCannotLiftAReserveOrForgiveADebtAlone() {
        sell("s", "'reserve':{'bps':1000,'hold_s':86400}");
        owe("s");
        String clerk = api.takes("POST /v1/keys {'name':'ann','scope':'finance','daily_amount':{'EUR':10}}")
                .text("key");
        assertThat(List.of(
                        "PUT /v1/sellers/s/settings {'if_version':1}",
                        "PUT /v1/sellers/s/write-offs/w {'currency':'EUR','amount':20,'reason':'r'}",
                        "PUT /v1/sellers/s/repayments/w {'currency':'EUR','amount':20,'reason':'r'}"))
                .map(call -> api.call(clerk, call).text("approval"))
                .map(id -> api.takes("POST /v1/approvals/" + id + "/approve").text("status"))
                .containsOnly("completed");
        api.time.passMs(5000);
        assertThat(payable("s")).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PUT /v1/sellers/s/settings {'block_if_in_debt':true}",
                "PUT /v1/sellers/s/write-offs/w {'currency':'EUR','amount':20,'reason':'r'}",
                "PUT /v1/payout-runs/r {'currency':'USD','group':'g'}",
                "PUT /v1/checkouts/c {'shopper':'u','currency':'USD','payment_method':'tok','retry_until':'2027-01-16T00:00:00Z','legs':[{'seller':'s','amount':1}]}",
                "PUT /v1/payout-schedules/s {'currency':'USD','cron':'0 6 * * MON'}"
            })
    void itWaitsForTheUpgrade(String call) {
        ApiWorld old = new ApiWorld(3, FeatureLevel.V0_6);
        assertThat(old.call(call).isSuccess()).isFalse();
        old.upgrade();
        assertThat(old.call(call).text("code")).isIn("", "exceeds_debt");
    }
}
