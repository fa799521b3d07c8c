package pay.tessaly.simulation.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;

/** Stripe lists no charge for a failed challenge, so the attempts that a restore finds there may have gaps. */
class UnshownAttemptsTest {
    private static final String PATH = "/v1/checkouts/c";
    private static final String ORDER = """
        {"shopper": "u", "currency": "USD", "payment_method": "%s", "capture": "%s", "retry_until": "%s",
         "three_d_secure": {"return_url": "https://shop/"}, "legs": [{"seller": "a", "amount": 1000}]}""";

    enum Backup {
        BEFORE_ORDER,
        AT_CHALLENGE,
        AFTER_DECLINE
    }

    @ParameterizedTest
    @CsvSource({
        "BEFORE_ORDER, 2, automatic, completed",
        "BEFORE_ORDER, 3, manual, authorized",
        "AT_CHALLENGE, 2, automatic, completed",
        "AFTER_DECLINE, 4, automatic, completed"
    })
    void theCardThatPaidIsFoundBehindFailedChallenges(Backup backup, int paying, String capture, String status) {
        Shop shop = Shop.atStripe();
        backUpIf(backup == Backup.BEFORE_ORDER, shop);
        Reply first = order(shop, "tok_3ds", capture);
        backUpIf(backup == Backup.AT_CHALLENGE, shop);
        failChallenge(shop, first);
        backUpIf(backup == Backup.AFTER_DECLINE, shop);
        for (int number = 2; number < paying; number++) {
            failChallenge(shop, attempt(shop, number, "tok_3ds"));
        }
        assertThat(attempt(shop, paying, "tok_visa").text("status")).isEqualTo(status);

        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        assertThat(order(shop, "tok_3ds", capture)).matches(Reply::isSuccess);
        shop.steps.resumeSales("{}");
        Reply again = attempt(shop, paying, "tok_visa");
        assertThat(again.text("status")).isEqualTo(status);
        assertThat(again.body().path("attempts")).hasSize(paying);
        assertThat(shop.made(OperationType.VOID)).isEmpty();
        shop.assertBooksAgree();
    }

    @Test
    void anOrderThatComesAgainOnlyAfterTheResumeIsFoundByItsCapture() {
        Shop shop = Shop.atStripe();
        shop.backUp();
        failChallenge(shop, order(shop, "tok_3ds", "automatic"));
        attempt(shop, 2, "tok_visa");
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        order(shop, "tok_3ds", "automatic");
        assertThat(shop.call("GET", PATH + "?wait=9", "").text("status")).isEqualTo("completed");
        assertThat(shop.made(OperationType.CAPTURE)).hasSize(1);
    }

    @Test
    void aSecondCardsHoldThatWasCanceledStaysSo() {
        Shop shop = Shop.atStripe();
        order(shop, "tok_decline", "manual");
        attempt(shop, 2, "tok_visa");
        shop.backUp();
        assertThat(shop.post("c/cancel").text("status")).isEqualTo("compensated");
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        assertThat(shop.post("c/capture").text("status")).isNotEqualTo("completed");
        assertThat(shop.call("GET", PATH + "?wait=9", "").text("reason")).isEqualTo("canceled");
    }

    /** This gateway promises bounds, and breaks them. */
    @Test
    void anOrderIsNotUndoneWhileTheSearchLacksTheHoldOfItsCapture() {
        var shop = new Shop();
        order(shop, "tok_decline", "automatic");
        shop.backUp();
        attempt(shop, 2, "tok_visa");
        var none = new Response(200, Headers.JSON, "{\"operations\": []}".getBytes(UTF_8));
        shop.restore(request -> request.target().contains(":a:c:2:") ? none : null);
        shop.steps.promote();
        shop.world.time().passMs(90_000);
        shop.world.gateway().intercept(_ -> null);
        shop.steps.resumeSales("{}");
        assertThat(shop.call("GET", PATH + "?wait=9", "").text("status")).isEqualTo("completed");
    }

    private static void backUpIf(boolean isTime, Shop shop) {
        if (isTime) {
            shop.backUp();
        }
    }

    private static Reply order(Shop shop, String card, String capture) {
        Instant until = Instant.ofEpochMilli(Timeline.EPOCH_MS + 3_600_000);
        return shop.call("PUT", PATH + "?wait=2", ORDER.formatted(card, capture, until));
    }

    private static Reply attempt(Shop shop, int number, String card) {
        return shop.call("PUT", PATH + "/attempts/" + number + "?wait=2", "{\"payment_method\": \"" + card + "\"}");
    }

    private static void failChallenge(Shop shop, Reply challenged) {
        String page = URI.create(challenged.body().at("/action/url").asString()).getPath();
        shop.world.gateway().control("POST", page + "/fail", "");
        assertThat(shop.post("c/resume").text("status")).isEqualTo("requires_payment_method");
    }
}
