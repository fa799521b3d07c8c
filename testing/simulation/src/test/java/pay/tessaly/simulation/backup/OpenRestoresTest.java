package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;

/** Open bugs by which a restore that follows the manual leaves other books than the lost cluster had. */
class OpenRestoresTest {
    private static final String REPAYMENT =
            "PUT /v1/sellers/a/repayments/wire {'currency':'USD','amount':400,'reason':'r'}";

    private Shop shop = new Shop();

    @Test
    @ExpectedToFail(value = "restore-pays-out-the-reserve", withExceptions = AssertionError.class)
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
    }

    @Test
    @ExpectedToFail(value = "restore-applies-later-reserve-to-earlier-sales", withExceptions = AssertionError.class)
    void aSaleKeepsTheReserveOfItsDay() {
        setReserve(5000);
        shop.backUp();
        shop.sell("one", "a");
        setReserve(0);

        shop.restoreAndPromote();
        setReserve(0);
        shop.order("one", "", "a");
        resume();

        assertThat(reserve()).isEqualTo(500);
    }

    @Test
    @ExpectedToFail(value = "restore-refuses-repaid-debt", withExceptions = AssertionError.class)
    void aLostRepaymentCanBeRepeated() {
        shop.sell("one", "a");
        shop.payOut("a", "p", 5);
        shop.backUp();
        shop.refund("one", "a", 400);
        require(REPAYMENT);

        shop.restore();

        assertThat(call(REPAYMENT).status()).isEqualTo(200);
    }

    @Test
    @ExpectedToFail(value = "tax-adjustment-has-no-request", withExceptions = AssertionError.class)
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
    @ExpectedToFail(value = "restore-leaves-stripe-challenges-open", withExceptions = AssertionError.class)
    void theFinishFindsALostOrdersChallengeAtStripe() {
        shop = Shop.atStripe();
        shop.backUp();
        require("PUT /v1/checkouts/lost?wait=5 {'shopper':'u','currency':'USD','payment_method':'tok_3ds',"
                + "'three_d_secure':{'return_url':'https://shop/'},'legs':[{'seller':'a','amount':1000}]}");

        shop.restoreAndPromote();
        shop.steps.resume("{}");
        require("DELETE /v1/restore");

        assertThat(listedHolds()).anyMatch(reference -> reference.contains(":a:lost:"));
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

    private void resume() {
        shop.steps.resume("{}");
        shop.world.time().passMs(10_000);
    }

    private long reserve() {
        return require("GET /v1/accounts/seller:a:reserve?currency=USD").number("balance");
    }

    /** Its failure isn't the expected one. */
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
