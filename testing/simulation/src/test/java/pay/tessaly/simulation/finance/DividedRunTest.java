package pay.tessaly.simulation.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;

/** A run divides a balance of 2500. The first gateway's 1500 are with the bank, and the second's 1000 have yet to start. */
class DividedRunTest {
    private final TwoPayers shop = new TwoPayers();
    private String atSecond = "";

    @BeforeEach
    void startRun() {
        shop.sell(1, "s", 1500);
        atSecond = shop.sell(2, "s", 1000);
        shop.keepPending(1);
        shop.startRun("r");
        assertThat(shop.payoutsAt(1)).containsExactly(1500L);
    }

    private void letTheBankPay() {
        shop.time.passMs(2 * TwoPayers.BANK_TAKES_MS);
    }

    @Test
    void aRefundTakesOnlyItsOwnAmountOffTheRest() {
        shop.refund(atSecond, "s", 1);
        letTheBankPay();
        assertThat(shop.run("r")).isEqualTo("completed 2499, insufficient_funds 1");
        assertThat(shop.payoutsAt(2)).containsExactly(999L);
    }

    @Test
    void aCancelListsTheRest() {
        shop.call("POST", "/v1/payout-runs/r/cancel", "");
        letTheBankPay();
        assertThat(shop.run("r")).isEqualTo("canceled 1500, canceled 1000");
        assertThat(shop.payoutsAt(2)).isEmpty();
    }

    @Test
    void aSellerWhoLeavesTheGroupGetsNoFurtherPart() {
        shop.call("PUT", "/v1/sellers/s/settings", "{'payout_group':'review'}");
        letTheBankPay();
        assertThat(shop.run("r")).isEqualTo("completed 1500, left_group 1000");
        assertThat(shop.payoutsAt(2)).isEmpty();
    }

    @Test
    void aCanceledRunListsOnlyWhatItWouldHavePaid() {
        shop.call("PUT", "/v1/sellers/ann/settings", "{'payout_group':'weekly','keep':{'USD':300}}");
        shop.call("PUT", "/v1/sellers/cy/settings", "{'payout_group':'weekly','keep':{'USD':5000}}");
        List.of("ann", "bo", "cy").forEach(seller -> shop.sell(2, seller, 1000));
        shop.call("PUT", "/v1/payout-holds/all", "{'reason':'r'}");
        shop.call("PUT", "/v1/payout-runs/week", "{'currency':'USD','group':'weekly'}");
        shop.call("POST", "/v1/payout-runs/week/cancel", "");
        shop.time.passMs(5000);
        assertThat(shop.run("week")).isEqualTo("canceled 0, canceled 700");
    }

    @Test
    void aSinglePayoutMayTakeSomeOfTheRest() {
        assertThat(shop.payOut("s", 300).text("status")).isEqualTo("paid");
        letTheBankPay();
        assertThat(shop.run("r")).isEqualTo("completed 2200, insufficient_funds 300");
        assertThat(shop.payoutsAt(2)).containsExactly(300L, 700L);
    }

    @Test
    void aLaterRunTakesTheRestOver() {
        shop.startRun("later");
        letTheBankPay();
        assertThat(shop.run("r")).isEqualTo("completed 1500, later_run 1000");
        assertThat(shop.run("later")).isEqualTo("completed 1000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            POST /v1/intake/payouts/pause | ""              | POST /v1/intake/payouts/resume
            PUT /v1/payout-holds/all      | {'reason': 'r'} | DELETE /v1/payout-holds/all
            """)
    void theRestWaitsWhilePayoutsAreStopped(String stop, String body, String go) {
        shop.call(stop.split(" ", -1)[0], stop.split(" ", -1)[1], body);
        letTheBankPay();
        shop.restartAll();
        assertThat(shop.payoutsAt(2)).isEmpty();
        // Until its feed can be read, they would wait even if the stop had been forgotten.
        shop.gateway(1).setWeather(Weather.INSTANT);
        letTheBankPay();
        assertThat(shop.payoutsAt(2)).isEmpty();
        shop.call(go.split(" ", -1)[0], go.split(" ", -1)[1], "");
        shop.time.passMs(5000);
        assertThat(shop.run("r")).isEqualTo("completed 2500");
    }

    @Test
    @ExpectedToFail(value = "slow-feed-holds-all-payouts-after-restart", withExceptions = AssertionError.class)
    void theRestGoesOnAfterARestartThoughAnotherGatewayIsSlow() {
        restartWhilePayoutsArePaused();

        assertThat(shop.payoutsAt(2)).containsExactly(1000L);
    }

    private void restartWhilePayoutsArePaused() {
        shop.call("POST", "/v1/intake/payouts/pause", "");
        letTheBankPay();
        shop.restartAll();
        shop.call("POST", "/v1/intake/payouts/resume", "");
        shop.time.passMs(5000);
    }

    @Test
    void theRestWaitsAfterARestartWhileAnotherGatewayIsSlow() {
        restartWhilePayoutsArePaused();
        assertThat(shop.payoutsAt(2)).isEmpty();

        shop.gateway(1).setWeather(Weather.INSTANT);
        letTheBankPay();
        assertThat(shop.payoutsAt(2)).containsExactly(1000L);
        assertThat(shop.run("r")).isEqualTo("completed 2500");
    }

    /** The nodes have the disks of the last test, and get the same answers. So a rule that paid there would pay twice here. */
    @Test
    void forThatOneMayHavePaidItInWritesThatWereLost() {
        shop.call("POST", "/v1/intake/payouts/pause", "");
        letTheBankPay();
        Map<Machine, MemoryDisk> copies = new LinkedHashMap<>();
        shop.world.machines().forEach(each -> copies.put(each, each.disk().copy()));
        shop.gateway(1).setWeather(Weather.INSTANT);
        shop.call("POST", "/v1/payout-runs/r/cancel", "");
        shop.call("POST", "/v1/intake/payouts/resume", "");
        letTheBankPay();
        shop.sell(1, "other", 1000);
        shop.call("PUT", "/v1/sellers/s/payouts/p?wait=9", "{'currency':'USD','amount':1000,'gateway':'gateway-1'}");
        assertThat(shop.payoutsAt(1)).containsExactly(1500L, 1000L);
        shop.keepPending(1);

        copies.forEach(Machine::replaceDisk);
        shop.restartAll();
        shop.call("POST", "/v1/intake/payouts/resume", "");
        letTheBankPay();

        assertThat(shop.payoutsAt(2)).isEmpty();
    }

    @Test
    void nothingStartsAtAGatewayThatIsDown() {
        shop.sell(2, "other", 700);
        shop.gateway(2).intercept(_ -> Response.NO_ANSWER);
        shop.gateway(1).setWeather(Weather.INSTANT);
        letTheBankPay();
        shop.sell(1, "third", 50);
        shop.startRun("later");
        assertThat(shop.run("later")).isEqualTo("running 50");
        assertThat(shop.world.client().get("/v1/payout-runs/later/payouts").path("payouts"))
                .hasSize(1);
        shop.gateway(2).intercept(_ -> null);
        letTheBankPay();
        assertThat(shop.run("later")).isEqualTo("completed 1750");
    }

    @Test
    void theGatewayOfTheRestCannotBeRetired() {
        assertThat(shop.call("PUT", "/v1/gateways/gateway-2", "{'state':'retired'}")
                        .text("code"))
                .isEqualTo("gateway_in_use");
    }
}
