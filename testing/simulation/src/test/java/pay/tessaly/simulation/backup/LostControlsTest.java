package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Reply;
import tools.jackson.databind.JsonNode;

/** Allowances, approvals and reserves across a restore that loses history. */
class LostControlsTest {
    private static final String SETTINGS = "PUT /v1/sellers/a/settings {'reserve':{'bps':2000,'hold_s':600}}";

    private final Shop shop = new Shop();

    @Test
    void aKeyGetsNoSecondDayOutOfARestore() {
        String ann = clerk("ann");
        shop.backUp();
        assertThat(call(ann, credit("lost")).status()).isEqualTo(200);

        restore("ann");
        assertThat(call(ann, credit("before")).text("detail")).contains("a restore has lost the count");
        shop.steps.resume("{}");
        assertThat(call(ann, credit("after")).text("code")).isEqualTo("awaiting_approval");
        assertThat(shop.payable("a")).isZero();
    }

    @Test
    void aPayoutWhoseApprovalWasLostIsApprovedAgainAndPaidOnce() {
        String ann = clerk("ann");
        String payout = "PUT /v1/sellers/a/payouts/p {'currency':'USD','amount':1000}";
        shop.sell("first", "a");
        String approve = "POST /v1/approvals/" + call(ann, payout).text("approval") + "/approve";
        shop.backUp();
        assertThat(admin(approve).text("status")).isEqualTo("completed");
        shop.world.time().passMs(5000);

        restore("ann");
        assertThat(admin(approve).text("status")).isEqualTo("completed");
        shop.steps.book();
        shop.steps.resume("{}");

        assertThat(call(ann, payout).text("status")).isEqualTo("paid");
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
        assertThat(shop.payable("a")).isZero();
        shop.assertBooksAgree();
    }

    @Test
    void approvedSettingsAndDestinationsComeBackFromTheirEvents() {
        String ann = clerk("ann");
        shop.backUp();
        for (String asked : List.of(SETTINGS, "PUT /v1/sellers/a/destination {'account':'acct_1'}")) {
            admin("POST /v1/approvals/" + call(ann, asked).text("approval") + "/approve");
        }
        shop.sell("lost", "a");
        List<JsonNode> requests = admin("GET /v1/events?types=audit.recorded")
                .body()
                .path("events")
                .valueStream()
                .map(event -> event.at("/data/record/request"))
                .filter(request -> request.path("path").asString("").startsWith("/v1/sellers/"))
                .toList();

        restore();
        requests.forEach(request -> admin("PUT " + request.path("path").asString() + ' ' + request.path("body")));
        sellAgain();
        shop.steps.resume("{}");

        assertThat(admin("GET /v1/sellers/a/destination").text("account")).isEqualTo("acct_1");
        assertThat(shop.payable("a")).isEqualTo(800);
        shop.assertBooksAgree();
    }

    /** The lost cluster released the reserve and paid it out. The sale that is sent again doesn't fill it anew, which would make a debt. */
    @Test
    void aReserveThatWasPaidOutIsNotPaidAgain() {
        admin(SETTINGS);
        shop.backUp();
        shop.sell("lost", "a");
        shop.world.time().passMs(630_000);
        assertThat(shop.payOut("a", "p", 5).text("status")).isEqualTo("paid");

        restore();
        sellAgain();
        assertThat(shop.payOut("a", "p", 5).text("status")).isEqualTo("paid");
        shop.steps.resume("{}");

        assertThat(shop.payable("a")).isZero();
        assertThat(admin("GET /v1/accounts/seller:a:reserve?currency=USD").number("balance"))
                .isZero();
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
        shop.assertBooksAgree();
    }

    private void sellAgain() {
        shop.order("lost", "", "a");
        shop.steps.await("can_resume");
        shop.world.time().passMs(10_000);
        shop.sell("lost", "a");
    }

    private void restore(String... keys) {
        shop.restoreAndPromote();
        for (String key : keys) {
            admin("POST /v1/keys/" + key + "/reinstate");
        }
    }

    private String clerk(String name) {
        return admin("POST /v1/keys {'name':'%s','scope':'finance','daily_amount':{'USD':500}}".formatted(name))
                .text("key");
    }

    private static String credit(String id) {
        return "PUT /v1/sellers/a/adjustments/%s {'currency':'USD','amount':500,'debit':'platform:adjustments','credit':'seller:a:payable','reason':'r'}"
                .formatted(id);
    }

    private Reply admin(String call) {
        Reply reply = call(Client.ADMIN_KEY, call);
        assertThat(reply.isSuccess()).as("%s", reply).isTrue();
        return reply;
    }

    /** A method, a target and perhaps a body. It is sent until its answer is definite. */
    private Reply call(String key, String call) {
        String[] words = call.replace('\'', '"').split(" ", 3);
        List<Reply> replies = new ArrayList<>();
        do {
            assertThat(replies).hasSizeLessThan(100);
            shop.world.time().passMs(1000);
            int before = replies.size();
            shop.world
                    .client()
                    .callWithKey(
                            key,
                            shop.world.anyMachine(),
                            words[0],
                            words[1],
                            words.length > 2 ? words[2] : "",
                            replies::add);
            shop.world.time().passUntil(() -> replies.size() > before, 20_000);
        } while (replies.getLast().isRetriable());
        return replies.getLast();
    }
}
