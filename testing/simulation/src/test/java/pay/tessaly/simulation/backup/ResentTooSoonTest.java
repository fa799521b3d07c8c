package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Reply;

/** Requests that are sent again as the manual says, before the restored cluster has seen all that the lost one did. */
class ResentTooSoonTest {
    private final Shop shop = new Shop();

    @Test
    void aRequestWhoseSearchIsDroppedIsStillAnswered() {
        shop.sell("c", "a");
        shop.backUp();
        shop.restoreAndPromote();
        shop.world.gateway().setWeather(Weather.parse("{\"drop_request\": 1}"));
        List<Reply> replies = new ArrayList<>();
        shop.world
                .client()
                .call("PUT", "/v1/sellers/a/payouts/p", "{\"currency\": \"USD\", \"amount\": 1}", replies::add);
        shop.world.time().passMs(500);
        shop.world.gateway().setWeather(Weather.INSTANT);
        shop.world.time().passMs(1000);

        assertThat(replies).map(Reply::status).containsExactly(503);
    }

    @Test
    void soIsOneThatComesAfterTheResume() {
        shop.sell("c", "a");
        shop.backUp();
        shop.refund("c", "a", 2000);
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.world.gateway().setWeather(Weather.parse("{\"drop_request\": 1}"));
        List<Reply> replies = new ArrayList<>();
        shop.world
                .client()
                .call("PUT", "/v1/checkouts/c/refunds/r", "{\"seller\": \"a\", \"amount\": 2000}", replies::add);
        shop.world.time().passMs(500);
        shop.world.gateway().setWeather(Weather.INSTANT);
        shop.world.time().passMs(1000);

        assertThat(replies).map(reply -> reply.text("code")).containsExactly("old_era");
    }

    @Test
    void aReleaseWaitsForItsCheckoutsLookUp() {
        String order = """
                {"shopper": "u", "currency": "USD", "payment_method": "tok",
                 "legs": [{"seller": "a", "amount": 1000, "payable_on_release": true}]}""";
        shop.backUp();
        shop.call("PUT", "/v1/checkouts/c?wait=5", order);
        shop.call("POST", "/v1/checkouts/c/legs/a/release", "");
        shop.restoreAndPromote();
        shop.call("PUT", "/v1/checkouts/c", order);

        List<Reply> replies = new ArrayList<>();
        shop.world.client().insist("POST", "/v1/checkouts/c/legs/a/release", "", replies::add);
        shop.steps.await("can_resume");
        shop.world.time().passMs(5000);
        assertThat(replies).map(Reply::status).containsExactly(200);
        assertThat(shop.payable("a")).isEqualTo(1000);
    }

    @Test
    void aCaptureThatStaysPendingIsGivenUp() {
        shop.order("c", Shop.MANUAL + "\"timeout_s\": 30,", "a");
        shop.backUp();
        shop.world
                .gateway()
                .setWeather(Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 900000, \"p99\": 900000}}"));
        shop.post("c/capture");
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.post("c/capture");
        shop.world.time().passMs(90_000);

        assertThat(shop.call("GET", "/v1/checkouts/c", "").text("status")).startsWith("compensat");
    }

    enum InBackup {
        MISSING,
        PENDING,
        PAID
    }

    @ParameterizedTest
    @EnumSource
    void aPayoutThatCameBackNeverAnswersPaid(InBackup inBackup) {
        shop.sell("c", "a");
        if (inBackup == InBackup.PENDING) {
            shop.refuse("/v1/payouts", 502);
        }
        if (inBackup != InBackup.MISSING) {
            shop.payOut("a", "p", 1);
        }
        shop.backUp();
        shop.world.gateway().intercept(_ -> null);
        assertThat(shop.payOut("a", "p", 30).text("status")).isEqualTo("paid");
        shop.world.gateway().control("POST", "/sim/payout-returns", "{\"count\": 1}");
        shop.world.time().passMs(10_000);
        assertThat(shop.payOut("a", "p", 0).text("status")).isEqualTo("returned");
        // As with a long feed, the nodes get to its end only after the promotion.
        shop.restore(request -> request.target().matches("/v1/settlements.*limit=(?!100$).*") ? Shop.DOWN : null);
        shop.steps.promote();
        shop.world.gateway().intercept(_ -> null);

        assertThat(shop.payOut("a", "p", 5).text("status")).isEqualTo("returned");
        shop.steps.resume("{}");
        assertThat(shop.payable("a")).isEqualTo(1000);
        shop.assertBooksAgree();
    }

    @Test
    void aRefundThatFailedLateStillReadsSucceeded() {
        shop.sell("c", "a");
        shop.backUp();
        shop.refund("c", "a", 100);
        shop.failLate(OperationType.REFUND);
        shop.restoreAndPromote();

        assertThat(shop.refund("c", "a", 100).text("status")).isEqualTo("succeeded");
    }
}
