package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Reply;

/** What a restore gets wrong because neither the backup nor any read of the gateway shows it. */
class UntracedTest {
    private final Shop shop = new Shop();

    @Test
    @ExpectedToFail(value = "resume-pays-beside-pending-payout", withExceptions = AssertionError.class)
    void aPendingPayoutThatNobodyNamesIsNotPaidAgain() {
        shop.sell("c", "a");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse(Promotion.SLOW_BANK));
        shop.payOut("a", "first", 1);
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.payOut("a", "second", 5);

        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "canceled-leg-is-captured-after-restore", withExceptions = AssertionError.class)
    void aLegWhoseCancelIsNotSentAgainIsNotCaptured() {
        shop.order("c", Shop.MANUAL, "a", "b");
        shop.backUp();
        shop.post("c/legs/b/cancel");
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.post("c/legs/b/capture");

        assertThat(shop.made(OperationType.CAPTURE)).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "restore-charges-a-rejected-order", withExceptions = AssertionError.class)
    void aRejectedOrderThatIsFirstSentAgainAfterTheResumeIsNotCharged() {
        shop.backUp();
        shop.refuse("/v1/authorizations", 422);
        shop.order("c", "", "a");
        shop.world.time().passMs(60_000);
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.order("c", "", "a");

        assertThat(shop.made(OperationType.CAPTURE)).isEmpty();
    }

    @Test
    void aLostHoldIsTakenUpOnlyByAnOrderWithItsCard() {
        shop.backUp();
        shop.order("c", Shop.MANUAL, "a");
        shop.restoreAndPromote();
        String other = """
                {"shopper": "u", "currency": "USD", "payment_method": "tok_other", "capture": "manual",
                 "legs": [{"seller": "a", "amount": 1000}]}""";

        assertThat(shop.call("PUT", "/v1/checkouts/c", other).text("code")).isEqualTo("id_reused");
        assertThat(shop.order("c", Shop.MANUAL, "a").isSuccess()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "restore-completes-unvoided-cancel", withExceptions = AssertionError.class)
    void aCancelWhoseVoidNeverLeftStands() {
        cancelWhileTheGatewayTakesNoWrites(shop, 0);
        shop.restoreAndPromote();
        shop.order("c", "", "a");
        shop.steps.resume("{}");

        assertThat(shop.post("c/cancel").text("status")).isEqualTo("compensated");
    }

    /** The client sends the same two requests again in both, so whatever a restore does is wrong for one. */
    @Test
    void butLeavesTheSameRecordAsOneThatCameTooLate() {
        Shop twin = new Shop();

        assertThat(cancelWhileTheGatewayTakesNoWrites(shop, 0).text("status")).isEqualTo("compensating");
        assertThat(cancelWhileTheGatewayTakesNoWrites(twin, 5000).text("code")).isEqualTo("already_completed");
        assertThat(shop.world.gateway().operations())
                .hasSize(2)
                .isEqualTo(twin.world.gateway().operations());
    }

    static Reply cancelWhileTheGatewayTakesNoWrites(Shop shop, long afterMs) {
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": 1500, \"p99\": 1500}}"));
        shop.order("c", "", "a");
        shop.world.gateway().intercept(request -> request.method().equals("POST") ? Shop.DOWN : null);
        shop.world.time().passMs(afterMs);
        return shop.post("c/cancel");
    }
}
