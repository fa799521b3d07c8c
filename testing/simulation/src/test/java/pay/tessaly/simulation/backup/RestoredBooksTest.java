package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;

/** A restore that follows the manual leaves the books that the lost cluster had, or holds the seller whose books may differ. */
class RestoredBooksTest {
    private static final String REPAYMENT =
            "PUT /v1/sellers/a/repayments/wire {'currency':'USD','amount':400,'reason':'r'}";

    private Shop shop = new Shop();

    @Test
    void aReserveIsHeldAgainThoughTheRestWasPaidOut() {
        setReserve(5000);
        shop.backUp();
        shop.sell("one", "a");
        shop.sell("two", "a");
        Violation.unless(shop.payOut("a", "p", 5).text("status").equals("paid"), "no payout");

        shop.restoreAndPromote();
        shop.order("one", "", "a");
        shop.order("two", "", "a");
        shop.payOut("a", "p", 5);
        resume();

        assertThat(reserve()).isEqualTo(1000);
        assertThat(holds()).isEmpty();
    }

    @Test
    void aShareThatWaitsIsTakenFromAnOlderOnesRelease() {
        require("PUT /v1/sellers/a/settings {'reserve':{'bps':5000,'hold_s':600}}");
        shop.sell("old", "a");
        shop.backUp();
        shop.world.time().passMs(630_000);
        shop.sell("new", "a");
        require("PUT /v1/sellers/a/payouts/p?wait=5 {'currency':'USD','amount':1500}");

        shop.restoreAndPromote();
        shop.order("new", "", "a");
        resume();

        assertThat(List.of(shop.payable("a"), reserve())).containsExactly(0L, 500L);
    }

    @Test
    void aSellerIsHeldIfADebitMayHaveFoundAnotherReserve() {
        setReserve(1000);
        shop.backUp();
        shop.sell("one", "a");
        shop.refund("one", "a", 400);
        shop.sell("two", "a");

        shop.restoreAndPromote();
        shop.order("one", "", "a");
        shop.order("two", "", "a");
        resume();

        assertThat(holds()).singleElement().asString().contains("the order of this seller's sales and debits");
    }

    @Test
    void soIsOneWhoseLostRefundOnlyTheProvidersListNames() {
        restoreTheSalesAroundAPendingRefund();
        shop.steps.resumeSales("{}");
        shop.sell("new", "a");
        assertThat(holds()).isEmpty();
        shop.steps.nameKnownGateways();
        listThatRefund();

        assertThat(holds()).singleElement().asString().contains("the order of this seller's sales and debits");
    }

    @Test
    void onceThePayoutsAreOpenOnlyALostRefundHoldsItsSeller() {
        restoreTheSalesAroundAPendingRefund();
        resume();
        assertThat(shop.refund("two", "a", 10).text("status")).isEqualTo("succeeded");
        assertThat(holds()).isEmpty();
        listThatRefund();

        assertThat(holds()).singleElement().asString().contains("the order of this seller's sales and debits");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShareThatFellDueIsDrawnByALostRefundOrItsSellerIsHeld(boolean isInFirstList) {
        require("PUT /v1/sellers/a/settings {'reserve':{'bps':10000,'hold_s':200}}");
        shop.sell("one", "a");
        shop.backUp();
        loseAPendingRefund();
        shop.world.time().passMs(210_000);
        shop.sell("two", "a");

        shop.restoreAndPromote();
        shop.order("two", "", "a");
        if (isInFirstList) {
            shop.steps.resumeSales("{}");
            shop.steps.nameKnownGateways();
            listThatRefund();
        }
        resume();
        listThatRefund();

        assertThat(holds()).hasSize(isInFirstList ? 0 : 1);
        assertThat(reserve()).isEqualTo(isInFirstList ? 1000 : 100);
    }

    @Test
    void aSellerIsHeldIfALostRefundDrawsOnANewSalesShare() {
        setReserve(1000);
        shop.sell("one", "a");
        shop.backUp();
        loseAPendingRefund();

        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        shop.sell("new", "a");
        shop.steps.nameKnownGateways();
        listThatRefund();

        assertThat(holds()).singleElement().asString().contains("the order of this seller's sales and debits");
    }

    @Test
    void soIsOneWhoseOldShareWasReleasedBeforeALaterListsRefund() {
        require("PUT /v1/sellers/a/settings {'reserve':{'bps':10000,'hold_s':600}}");
        shop.sell("one", "a");
        shop.world.time().passMs(400_000);
        shop.sell("young", "a");
        shop.backUp();
        loseAPendingRefund();
        shop.world.time().passMs(230_000);

        shop.restoreAndPromote();
        resume();
        listThatRefund();

        assertThat(holds()).singleElement().asString().contains("the order of this seller's sales and debits");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSellerIsHeldIfTheirReserveMayHaveBeenReleasedByAShorterPeriod(boolean isAfterResume) {
        require("PUT /v1/sellers/a/settings {'reserve':{'bps':5000,'hold_s':600}}");
        shop.sell("one", "a");
        shop.backUp();

        shop.restoreAndPromote();
        if (isAfterResume) {
            shop.steps.resumeSales("{}");
        }
        setReserve(5000);

        assertThat(holds()).singleElement().asString().contains("before the change of their reserve");
    }

    @Test
    void aSellerIsHeldIfASaleMayHaveRepaidTheirDebt() {
        setReserve(1000);
        require(adjustment("debt", "seller:a:payable", "platform:adjustments"));
        shop.backUp();
        shop.sell("one", "a");

        shop.restoreAndPromote();
        require(adjustment("credit", "platform:adjustments", "seller:a:payable"));
        shop.order("one", "", "a");
        resume();

        assertThat(holds()).singleElement().asString().contains("the order of this seller's sales and debits");
    }

    @Test
    void aSellerIsHeldIfASaleMayHaveHadAnotherRate() {
        setReserve(5000);
        shop.backUp();
        shop.sell("one", "a");
        setReserve(0);

        shop.restoreAndPromote();
        setReserve(0);
        shop.order("one", "", "a");
        resume();

        assertThat(holds()).singleElement().asString().contains("before the change of their reserve");
        assertThat(shop.payOut("a", "p", 5).text("reason")).isEqualTo("held");
    }

    @Test
    void aLostRepaymentCanBeRepeated() {
        shop.sell("one", "a");
        shop.payOut("a", "p", 5);
        shop.backUp();
        shop.refund("one", "a", 400);
        require(REPAYMENT);

        shop.restore();

        assertThat(call(REPAYMENT).status()).isEqualTo(200);
        shop.steps.promote();
        resume();
        assertThat(shop.payable("a")).isZero();
        assertThat(call(REPAYMENT.replace("wire", "new")).text("code")).isEqualTo("exceeds_debt");
    }

    @Test
    void aLostDestinationCanBeRepeatedThoughTheBackupHasAPayoutOpen() {
        shop.sell("one", "a");
        shop.refuse("/v1/payouts", 503);
        assertThat(shop.payOut("a", "p", 1).text("status")).isEqualTo("pending");
        shop.backUp();

        shop.restore();

        assertThat(call("PUT /v1/sellers/a/destination {'account':'acct_new'}").status())
                .isEqualTo(200);
    }

    @Test
    void aRefusedRemittanceHasNoRequestToRepeat() {
        assertThat(require("PUT /v1/tax-remittances/early {'currency':'USD','amount':80}")
                        .text("status"))
                .isEqualTo("failed");
        shop.world.time().passMs(3000);

        assertThat(require("GET /v1/events?types=audit.recorded").body().toString())
                .contains("remittance.refused")
                .doesNotContain("/v1/tax-remittances");
    }

    @Test
    void anOrderKeepsTheReasonOfItsVoidAtStripe() {
        shop = Shop.atStripe();
        shop.backUp();
        String order =
                "PUT /v1/checkouts/c?wait=5 {'shopper':'u','currency':'USD','payment_method':'tok_decline_capture','legs':[{'seller':'a','amount':1000}]}";
        String reason = require(order).text("reason");

        shop.restoreAndPromote();
        call(order);
        resume();

        assertThat(require("GET /v1/checkouts/c").text("reason"))
                .isEqualTo(reason)
                .isEqualTo("capture_declined");
    }

    @Test
    void anAdjustmentOfTaxCanBeRepeatedFromItsEvent() {
        require("PUT /v1/checkouts/one?wait=5 {'shopper':'u','currency':'USD','payment_method':'tok',"
                + "'legs':[{'seller':'a','amount':1000,'tax':80}]}");
        require("PUT /v1/sellers/a/adjustments/exempt {'currency':'USD','amount':80,'debit':'platform:tax',"
                + "'credit':'seller:a:payable','reason':'r'}");
        shop.world.time().passMs(3000);

        assertThat(require("GET /v1/events?types=audit.recorded").body().findValuesAsString("path"))
                .contains("/v1/sellers/a/adjustments/exempt");
    }

    @Test
    void theFinishVoidsALostOrdersChallengeAtStripe() {
        shop = Shop.atStripe();
        shop.backUp();
        require("PUT /v1/checkouts/lost?wait=5 {'shopper':'u','currency':'USD','payment_method':'tok_3ds',"
                + "'three_d_secure':{'return_url':'https://shop/'},'legs':[{'seller':'a','amount':1000}]}");

        shop.restoreAndPromote();
        shop.steps.resume("{}");
        require("DELETE /v1/restore");

        List<String> open = listedHolds();
        assertThat(open).singleElement().asString().contains(":a:lost:");
        assertThat(require("POST /v1/restore/holds {'references':['%s']}".formatted(open.getFirst()))
                        .number("voided"))
                .isOne();
        assertThat(listedHolds()).isEmpty();
    }

    @Test
    void andTheFirstChallengeOfAnOrderThatWasMadeAgainADayLater() {
        shop = Shop.atStripe();
        shop.backUp();
        String order = "PUT /v1/checkouts/lost?wait=5 {'shopper':'u','currency':'USD','payment_method':'tok_3ds',"
                + "'three_d_secure':{'return_url':'https://shop/'},'legs':[{'seller':'a','amount':1000}]}";
        require(order);
        shop.world.machines().forEach(Machine::kill);
        shop.world.time().passMs(25 * 3_600_000L);
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.world.client().claimAllAreNew();
        String page =
                URI.create(require(order).body().at("/action/url").asString()).getPath();
        require("DELETE /v1/restore");

        assertThat(listedHolds()).hasSize(2);
        listedHolds().forEach(each -> require("POST /v1/restore/holds {'references':['%s']}".formatted(each)));
        assertThat(listedHolds()).hasSize(1);
        shop.world.gateway().control("POST", page + "/pass", "");
        assertThat(require("POST /v1/checkouts/lost/resume?wait=9").text("status"))
                .isEqualTo("completed");
    }

    private List<String> holds() {
        return require("GET /v1/sellers/a/payout-holds").body().findValuesAsString("reason");
    }

    private List<String> listedHolds() {
        List<String> references = new ArrayList<>();
        String after = "";
        for (boolean more = true; more; ) {
            Reply page = require("GET /v1/restore/holds?gateway=gateway-1" + after);
            page.body().path("references").forEach(each -> references.add(each.asString()));
            after = "&after=" + page.text("next");
            more = page.body().path("more").asBoolean();
        }
        return references;
    }

    private void setReserve(int bps) {
        require("PUT /v1/sellers/a/settings {'reserve':{'bps':%d,'hold_s':86400},'if_version':%d}"
                .formatted(
                        bps,
                        call("GET /v1/sellers/a/settings")
                                .body()
                                .path("version")
                                .asLong(0)));
    }

    private static String adjustment(String id, String debit, String credit) {
        return "PUT /v1/sellers/a/adjustments/%s {'currency':'USD','amount':1000,'debit':'%s','credit':'%s','reason':'r'}"
                .formatted(id, debit, credit);
    }

    private void restoreTheSalesAroundAPendingRefund() {
        setReserve(1000);
        shop.backUp();
        shop.sell("one", "a");
        loseAPendingRefund();
        shop.sell("two", "a");

        shop.restoreAndPromote();
        shop.order("one", "", "a");
        shop.order("two", "", "a");
    }

    private void loseAPendingRefund() {
        shop.world.gateway().setWeather(ForgottenKeyTest.WITH_BANK);
        assertThat(shop.refund("one", "a", 900).text("status")).isEqualTo("pending");
        shop.world.gateway().setWeather(Weather.INSTANT);
    }

    private void listThatRefund() {
        String cluster = shop.world.placement().orElseThrow().clusterName();
        shop.steps.require("pending", "{\"references\": [\"" + cluster + ":r:one:r:1\"]}");
        shop.world.time().passMs(2000);
    }

    private void resume() {
        shop.steps.resume("{}");
        shop.world.time().passMs(10_000);
    }

    private long reserve() {
        return require("GET /v1/accounts/seller:a:reserve?currency=USD").number("balance");
    }

    private Reply require(String call) {
        Reply reply = call(call);
        Violation.unless(reply.isSuccess(), "%s", reply);
        return reply;
    }

    private Reply call(String call) {
        String[] words = call.replace('\'', '"').split(" ", 3);
        return shop.call(words[0], words[1], words.length > 2 ? words[2] : "");
    }
}
