package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.FeedPages;
import pay.tessaly.simulation.world.Reply;
import tools.jackson.databind.JsonNode;

/** The lost cluster's operations, where a restored one doesn't understand their rows, or its search is far behind. */
class UnknownRowsTest {
    private final Shop shop = new Shop();

    @Test
    void aLostPayoutHoldsItsSellerUntilItIsSentAgain() {
        shop.sell("c", "a");
        shop.backUp();
        shop.payOut("a", "first", 5);
        restoreWithOddRowsOf("payout");
        shop.steps.resume("{}");

        assertThat(shop.payOut("a", "second", 5).text("reason")).isEqualTo("held");
        assertThat(releaseHold().text("code")).isEqualTo("loss_unbooked");
        assertThat(shop.payOut("a", "first", 5).text("status")).isEqualTo("paid");
        assertThat(releaseHold().status()).isEqualTo(200);
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    void soDoesALostRefund() {
        shop.sell("c", "a");
        shop.backUp();
        shop.refund("c", "a", 100);
        restoreWithOddRowsOf("refund");
        shop.steps.resume("{}");

        assertThat(shop.payOut("a", "p", 5).text("reason")).isEqualTo("held");
        assertThat(shop.refund("c", "a", 100).text("status")).isEqualTo("succeeded");
        assertThat(releaseHold().status()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"payout", "none"})
    void aPayoutThatHasARowCannotBeFailedAsUnsent(String oddType) {
        shop.sell("c", "a");
        shop.world.gateway().intercept(request -> request.target().equals("/v1/payouts") ? Shop.DOWN : null);
        shop.payOut("a", "p", 0);
        shop.backUp();
        shop.world.gateway().intercept(_ -> null);
        assertThat(shop.payOut("a", "p", 30).text("status")).isEqualTo("paid");
        lagSearch();
        restoreWithOddRowsOf(oddType);
        shop.steps.await("can_fail");
        for (int tries = 0; tries < 10; tries++) {
            shop.steps.require("fail", "{\"which\": \"all\"}");
        }
        shop.steps.resume("{\"unsent\": \"send\"}");
        shop.world.time().passMs(200_000);

        assertThat(shop.call("GET", "/v1/sellers/a/payouts/p", "").text("status"))
                .isEqualTo("paid");
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    void aHoldWaitsUntilTheSearchShowsItsCapture() {
        shop.sell("other", "b");
        shop.order("c", Shop.MANUAL, "a");
        shop.backUp();
        assertThat(shop.post("c/capture").text("status")).isEqualTo("completed");
        lagSearch();
        restoreWithOddRowsOf("capture,%s:c:c:a:1"
                .formatted(shop.world.placement().orElseThrow().clusterName()));
        shop.steps.await("can_fail");
        List<Reply> replies = new ArrayList<>();
        shop.world.client().insist("POST", "/v1/checkouts/c/cancel", "", replies::add);
        shop.world.time().passMs(120_000);

        assertThat(replies).map(reply -> reply.text("code")).containsExactly("already_completed");
    }

    @Test
    void aRowOfNoOperationHoldsNothingUp() {
        shop.sell("other", "b");
        shop.order("c", Shop.MANUAL, "a");
        shop.backUp();
        String before = shop.world.gateway().settlements();
        String feed = before
                + "%d,try_1,attempt,%s:c:c:a:1,,USD,1000,t\n"
                        .formatted(
                                before.lines().count(),
                                shop.world.placement().orElseThrow().clusterName());
        shop.restore(request -> FeedPages.of(feed, request));
        shop.steps.promote();
        shop.steps.resume("{}");

        assertThat(shop.post("c/cancel").text("status")).isEqualTo("compensated");
    }

    private void lagSearch() {
        shop.world.gateway().control("PUT", "/sim/breaches", "{\"search_lag_ms\": 150000}");
    }

    /** @param cells a row's type, and perhaps what follows it */
    private void restoreWithOddRowsOf(String cells) {
        String feed = shop.world.gateway().settlements().replace(',' + cells + ',', ",odd_" + cells + ',');
        shop.restore(request -> FeedPages.of(feed, request));
        shop.steps.promote();
    }

    private Reply releaseHold() {
        JsonNode holds = shop.world.client().get("/v1/sellers/a/payout-holds");
        return shop.call(
                "DELETE", "/v1/sellers/a/payout-holds/" + holds.findValue("id").asString(), "");
    }
}
