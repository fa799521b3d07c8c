package pay.tessaly.simulation.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;

/** A refund of all that remains, from after the backup, which its client sends again until it has an answer. */
class ResentFullRefundTest {
    private static final String PATH = "/v1/checkouts/c/full-refunds/f?wait=5";
    private static final String BODY = "{\"refund_reason\": \"lost\"}";

    private Shop shop = new Shop();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void comesBackWithItsParts(boolean arePending) {
        shop.sell("c", "b", "a");
        shop.backUp();
        shop.refund("c", "a", 100);
        if (arePending) {
            shop.world.gateway().setWeather(Weather.parse(Promotion.SLOW_BANK));
        }
        refundAll();
        shop.restoreAndPromote();
        shop.refund("c", "a", 100);

        Reply again = refundAll();
        assertThat(again.text("status") + ' ' + again.number("amount"))
                .isEqualTo((arePending ? "pending" : "succeeded") + " 1900");
        assertThat(again.body().findValuesAsString("refund_reason")).containsExactly("lost", "lost", "lost");
        finish();
        assertThat(refundAll().number("amount")).isEqualTo(1900);
        assertThat(refunded()).containsExactlyInAnyOrder(100L, 900L, 1000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesNoLegThatWasCapturedLater(boolean isFinished) {
        captureALegLaterAndRestore(isFinished);

        Reply again = refundAll();
        assertThat(again.text("status") + ' ' + again.number("amount")).isEqualTo("succeeded 1000");
        assertOnlyTheFirstPartIsMade();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneWhosePartsHaveNoTerms(boolean isFinished) {
        shop = new Shop(FeatureLevel.V0_4);
        captureALegLaterAndRestore(isFinished);

        assertThat(refundAll().number("amount")).isEqualTo(1000);
        assertOnlyTheFirstPartIsMade();
    }

    private void captureALegLaterAndRestore(boolean isFinished) {
        shop.order("c", Shop.MANUAL, "a", "b");
        shop.backUp();
        shop.post("c/legs/a/capture");
        assertThat(refundAll().number("amount")).isEqualTo(1000);
        shop.post("c/legs/b/capture");
        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        if (isFinished) {
            finish();
            shop.world.client().claimAllAreNew();
        }
    }

    private void assertOnlyTheFirstPartIsMade() {
        assertThat(shop.call("GET", "/v1/checkouts/c/refunds/f.all-1?wait=5", "")
                        .text("status"))
                .isEqualTo("succeeded");
        assertThat(refunded()).containsExactly(1000L);
    }

    @Test
    void aPartThatNeverLeftWaitsForTheOperator() {
        shop.sell("c", "a", "b");
        shop.backUp();
        loseOnePartAndRestore();

        assertTheSecondPartWaits();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneOfLegsThatWereCapturedOneByOne(boolean isRestBookedFirst) {
        shop.order("c", Shop.MANUAL, "later", "b", "a");
        shop.backUp();
        shop.post("c/legs/a/capture");
        shop.post("c/legs/b/capture");
        refundAllBut("f.all-2");
        shop.post("c/legs/later/capture");
        assertThat(shop.made(OperationType.CAPTURE)).hasSize(3);
        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        if (isRestBookedFirst) {
            shop.steps.book();
        }

        assertTheSecondPartWaits();
    }

    @Test
    void andOneWhoseLegsEarlierRefundHadFailed() {
        shop.sell("c", "a", "b");
        shop.refund("c", "b", 1000);
        shop.backUp();
        shop.failLate(OperationType.REFUND);
        loseOnePartAndRestore();
        shop.steps.book();

        assertTheSecondPartWaits();
    }

    @Test
    void andTheLastOfTheLargestOrder() {
        String[] sellers =
                IntStream.range(0, Order.MAX_LEGS).mapToObj("s%d"::formatted).toArray(String[]::new);
        assertThat(sellers).as("each leg has a bit in 18 digits").hasSizeLessThan(60);
        shop.sell("c", sellers);
        shop.backUp();
        refundAllBut("f.all-" + sellers.length);
        shop.restoreAndPromote();
        shop.steps.await("can_resume");

        assertThat(refundAll().number("amount")).isEqualTo(1000L * sellers.length);
        assertThat(refunded()).hasSize(sellers.length - 1);
    }

    @Test
    void takesNothingOfALegThatAnUnsentRefundHadTaken() {
        shop.sell("c", "a", "b");
        shop.backUp();
        shop.refuse("/v1/refunds", 502);
        assertThat(shop.refund("c", "b", 1000).text("status")).isEqualTo("pending");
        shop.world
                .gateway()
                .intercept(request -> new String(request.body(), UTF_8).contains("f.all-1") ? null : Shop.DOWN);
        assertThat(refundAll().number("amount")).isEqualTo(1000);
        shop.restoreAndPromote();
        shop.steps.await("can_resume");

        assertThat(refundAll().number("amount")).isEqualTo(1000);
        finish();
        assertOnlyTheFirstPartIsMade();
    }

    private void assertTheSecondPartWaits() {
        Reply again = refundAll();
        assertThat(again.text("status") + ' ' + again.number("amount")).isEqualTo("pending 2000");
        shop.steps.await("can_resume");
        assertThat(refunded()).containsExactly(1000L);
        shop.steps.resume("{\"unsent\": \"send\"}");
        shop.world.time().passMs(10_000);
        assertThat(refundAll().text("status")).isEqualTo("succeeded");
        assertThat(refunded()).containsExactly(1000L, 1000L);
    }

    private void refundAllBut(String part) {
        shop.world.gateway().intercept(request -> new String(request.body(), UTF_8).contains(part) ? Shop.DOWN : null);
        assertThat(refundAll().text("status")).isEqualTo("pending");
    }

    private void loseOnePartAndRestore() {
        refundAllBut("f.all-2");
        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        assertThat(refunded()).containsExactly(1000L);
    }

    @Test
    void oneThatWasRefusedIsNotMade() {
        shop.order("c", Shop.MANUAL, "a");
        shop.backUp();
        assertThat(refundAll().text("code")).isEqualTo("checkout_not_completed");
        shop.post("c/capture");
        shop.restoreAndPromote();
        List<Reply> replies = new ArrayList<>();
        shop.world.client().insist("PUT", PATH, BODY, replies::add);
        shop.steps.await("can_resume");
        shop.world.time().passMs(5000);
        finish();

        assertThat(replies).map(reply -> reply.text("code")).containsExactly("never_made");
        assertThat(refunded()).isEmpty();
    }

    @Test
    void oneThatWasDeclinedFailsAgain() {
        shop.sell("c", "a");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse("{\"decline_refund\": 1}"));
        assertThat(refundAll().text("status")).isEqualTo("failed");
        shop.restoreAndPromote();

        assertThat(refundAll().text("status")).isEqualTo("failed");
        assertThat(refunded()).isEmpty();
    }

    @Test
    void oneWhosePartFailedLateComesBackToo() {
        shop.backUp();
        shop.sell("c", "a", "b");
        refundAll();
        shop.failLate(OperationType.REFUND);
        shop.restoreAndPromote();
        shop.order("c", "", "a", "b");
        shop.steps.await("can_resume");

        assertThat(refundAll().number("amount")).isEqualTo(2000);
        assertThat(shop.call("GET", PATH, "").status()).isEqualTo(200);
        finish();
        assertThat(refundAll().number("amount")).isEqualTo(2000);
        assertThat(refunded()).containsExactly(1000L);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5", "V0_6"})
    void andOneWhoseDisputeWasWonAfterIt(FeatureLevel lost) {
        shop = new Shop(lost);
        shop.sell("c", "a");
        shop.backUp();
        String capture = shop.made(OperationType.CAPTURE).getFirst().id();
        shop.world
                .gateway()
                .control("POST", "/sim/chargebacks", "{\"operation\": \"%s\", \"amount\": 300}".formatted(capture));
        shop.world.time().passMs(15_000);
        assertThat(refundAll().number("amount")).isEqualTo(700);
        shop.failLate(OperationType.REFUND);
        String chargeback = shop.made(OperationType.CHARGEBACK).getFirst().id();
        shop.world
                .gateway()
                .control("POST", "/sim/chargeback-reversals", "{\"operation\": \"%s\"}".formatted(chargeback));
        shop.world.machines().forEach(Machine::upgrade);
        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        shop.steps.book();

        assertThat(refundAll().number("amount")).isEqualTo(700);
        assertThat(shop.call("GET", PATH, "").status()).isEqualTo(200);
    }

    @Test
    void andOneWhoseDeclinedPartIsBookedFirst() {
        shop.sell("c", "a");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse("{\"decline_refund\": 1}"));
        refundAll();
        shop.restoreAndPromote();
        String part = "{\"seller\": \"a\", \"amount\": 1000, \"refund_reason\": \"lost\"}";
        assertThat(shop.call("PUT", "/v1/checkouts/c/refunds/f.all-1?wait=5", part)
                        .text("status"))
                .isEqualTo("failed");

        assertThat(refundAll().text("status")).isEqualTo("failed");
        assertThat(refunded()).isEmpty();
    }

    @Test
    void waitsForAnEarlierRefundToFailAgain() {
        shop.sell("c", "a");
        shop.backUp();
        String earlier = "/v1/checkouts/c/refunds/earlier";
        String terms = "{\"seller\": \"a\", \"amount\": 100}";
        shop.world.gateway().setWeather(Weather.parse("{\"decline_refund\": 1}"));
        assertThat(shop.call("PUT", earlier + "?wait=5", terms).text("status")).isEqualTo("failed");
        shop.world.gateway().setWeather(Weather.INSTANT);
        refundAll();
        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        // The request's own search is answered, and the booked refund's is not.
        int[] searches = {0};
        shop.world
                .gateway()
                .intercept(request ->
                        request.target().matches(".*earlier(:|%3A)1") && ++searches[0] > 1 ? Shop.DOWN : null);
        assertThat(shop.call("PUT", earlier, terms).text("status")).isEqualTo("pending");
        List<Reply> replies = new ArrayList<>();
        shop.world.client().call("PUT", PATH, BODY, replies::add);
        shop.world.time().passMs(2000);
        shop.world.gateway().intercept(_ -> null);

        assertThat(replies).map(Reply::status).containsExactly(503);
        Reply again = refundAll();
        assertThat(again.text("status") + ' ' + again.number("amount")).isEqualTo("succeeded 1000");
        assertThat(refunded()).containsExactly(1000L);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aFundedOneComesBackAfterAnEarlierRefundFailedLate(boolean isFull, boolean isRestBookedFirst) {
        String path = isFull ? PATH : "/v1/checkouts/c/refunds/f?wait=5";
        String body = isFull ? BODY : "{\"seller\": \"a\", \"amount\": 200}";
        useUpTheCard("");
        assertThat(shop.call("PUT", path, body).number("amount")).isEqualTo(200);
        shop.failLate(OperationType.REFUND);
        shop.restoreAndPromote();
        shop.refund("c", "a", 600);
        shop.steps.await("can_resume");
        if (isRestBookedFirst) {
            shop.steps.book();
        }

        assertComesBack(path, body, 200, 0);
    }

    @Test
    void andAfterALaterRefundWasBookedFirst() {
        useUpTheCard("");
        refundAll();
        shop.failLate(OperationType.REFUND);
        shop.call("PUT", "/v1/checkouts/c/refunds/later?wait=5", "{\"seller\": \"a\", \"amount\": 400}");
        restoreAndBook(600);

        assertComesBack(PATH, BODY, 200, 0);
    }

    @Test
    void andAfterTheDisputeWasWon() {
        useUpTheCard("");
        refundAll();
        String chargeback = shop.made(OperationType.CHARGEBACK).getFirst().id();
        shop.world
                .gateway()
                .control("POST", "/sim/chargeback-reversals", "{\"operation\": \"%s\"}".formatted(chargeback));
        shop.world.time().passMs(5000);
        assertThat(shop.made(OperationType.CHARGEBACK_REVERSAL)).hasSize(1);
        restoreAndBook(600);

        assertComesBack(PATH, BODY, 200, 0);
    }

    @Test
    void andBesideAPartThatTheGatewayShows() {
        useUpTheCard(", {\"seller\": \"b\", \"amount\": 1000}");
        assertThat(refundAll().number("amount")).isEqualTo(1200);
        shop.failLate(OperationType.REFUND);
        restoreAndBook(600);

        assertComesBack(PATH, BODY, 1200, 1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartThatNeverLeftIsNotTakenForOneWithoutACard(boolean isRestBookedFirst) {
        useUpTheCard(", {\"seller\": \"b\", \"amount\": 1000}");
        shop.failLate(OperationType.REFUND);
        refundAllBut("f.all-1");
        assertThat(refundAll().number("amount")).isEqualTo(1800);
        if (isRestBookedFirst) {
            restoreAndBook(600);
        } else {
            shop.restoreAndPromote();
            shop.refund("c", "a", 600);
            shop.steps.await("can_resume");
            shop.world.client().insist("PUT", PATH, BODY, _ -> {});
            shop.world.time().passMs(5000);
            shop.steps.book();
        }

        Reply again = refundAll();
        assertThat(again.text("status") + ' ' + again.number("amount")).isEqualTo("pending 1800");
        shop.steps.await("can_resume");
        assertThat(refunded()).containsExactly(1000L);
        shop.steps.resume("{\"unsent\": \"send\"}");
        shop.world.time().passMs(10_000);
        assertThat(refundAll().text("status")).isEqualTo("succeeded");
        assertThat(refunded()).containsExactly(1000L, 300L);
    }

    @Test
    void norIsOneOfAFullRefundThatLeftNoTrace() {
        useUpTheCard("");
        shop.failLate(OperationType.REFUND);
        refundAllBut("f.all-1");
        long first = refundAll().number("amount");
        restoreAndBook(600);

        Reply again = refundAll();
        assertThat(again.isSuccess() ? "" + again.number("amount") : again.text("code"))
                .isIn("" + first, "parts_unknown");
    }

    @Test
    void takesNothingOfALegWhoseRefundStillStoodThen() {
        shop.sell("c", "a", "b");
        shop.refund("c", "a", 1000);
        shop.backUp();
        assertThat(refundAll().number("amount")).isEqualTo(1000);
        shop.failLate(OperationType.REFUND);
        restoreAndBook(1000);

        assertComesBack(PATH, BODY, 1000, 1000);
    }

    @Test
    void aNewOneAfterTheResumeTakesAllThatRemainsNow() {
        useUpTheCard("");
        shop.failLate(OperationType.REFUND);
        restoreAndBook(600);
        shop.steps.resume("{}");
        List<Reply> replies = new ArrayList<>();
        shop.world.client().insist("PUT", PATH, BODY, replies::add);
        shop.world.time().passMs(5000);
        finish();

        assertThat(replies).map(reply -> reply.number("amount")).containsExactly(800L);
    }

    @Test
    void oneOfAGiftCardTakesNoLegThatWasCapturedLater() {
        captureGiftCardsLeg("");
        refundAll();
        shop.post("c/legs/b/capture");
        restoreAndCaptureBoth();

        assertThat(refundAll().number("amount")).isEqualTo(1000);
        assertThat(List.of(shop.payable("a"), shop.payable("b"))).containsExactly(0L, 5000L);
    }

    @Test
    void butOneWhoseCardPartNeverLeftIsNotTakenForThat() {
        captureGiftCardsLeg("");
        shop.post("c/legs/b/capture");
        refundAllBut("f.all-2");
        restoreAndCaptureBoth();

        assertThat(refundAll().text("code")).isEqualTo("parts_unknown");
    }

    @Test
    void norDoesItTakeALaterLegWithNoCard() {
        captureGiftCardsLeg(", \"funding\": [{\"source\": \"gift\", \"amount\": 5000}]");
        refundAll();
        shop.post("c/legs/b/capture");
        restoreAndCaptureBoth();

        assertThat(refundAll().text("code")).isEqualTo("parts_unknown");
        assertThat(refundAllByItsPart(1000).number("amount")).isEqualTo(1000);
        assertThat(shop.payable("b")).isEqualTo(5000);
    }

    private void captureGiftCardsLeg(String fundingOfOther) {
        shop.call("PUT", "/v1/checkouts/c?wait=2", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "capture": "manual", "legs": [
                 {"seller": "a", "amount": 1000, "funding": [{"source": "gift", "amount": 1000}]},
                 {"seller": "b", "amount": 5000%s}]}""".formatted(fundingOfOther));
        shop.backUp();
        shop.post("c/legs/a/capture");
    }

    private void restoreAndCaptureBoth() {
        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        shop.post("c/legs/a/capture");
        shop.post("c/legs/b/capture");
    }

    @Test
    void anEmptyOneDoesNotTakeWhatCameBackLater() {
        sellFunded("");
        shop.refund("c", "a", 1000);
        assertThat(refundAll().number("amount")).isZero();
        shop.failLate(OperationType.REFUND);
        shop.chargeBack("c");
        restoreAndBook(1000);

        assertThat(refundAll().text("code")).isEqualTo("parts_unknown");
        assertThat(shop.payable("a")).isEqualTo(500);
    }

    @Test
    void aPartThatNeverLeftTakesNoMoreThanItDid() {
        shop.sell("c", "a", "b");
        shop.refund("c", "b", 300);
        shop.backUp();
        refundAllBut("f.all-2");
        shop.failLate(OperationType.REFUND);
        shop.restoreAndPromote();
        shop.steps.resume("{}");

        assertThat(refundAll().text("code")).isEqualTo("parts_unknown");
        shop.call("PUT", "/v1/checkouts/c/refunds/f.all-2?wait=5", "{\"seller\": \"b\", \"amount\": 700}");
        assertThat(refundAll().number("amount")).isEqualTo(1700);
        assertThat(refunded()).containsExactly(1000L, 700L);
    }

    @Test
    void aNewOneNeedNotWaitForTheFinish() {
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.sell("c", "a");

        assertThat(refundAll().text("status")).isEqualTo("succeeded");
    }

    private void sellFunded(String otherLegs) {
        shop.call("PUT", "/v1/checkouts/c?wait=5", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok",
                 "legs": [{"seller": "a", "amount": 1000, "funding": [{"source": "gift", "amount": 500}]}%s]}""".formatted(otherLegs));
        shop.backUp();
    }

    /** Leaves 200 of leg a, all of it the gift card's. */
    private void useUpTheCard(String otherLegs) {
        sellFunded(otherLegs);
        assertThat(shop.refund("c", "a", 600).number("card_amount")).isEqualTo(300);
        String capture = shop.made(OperationType.CAPTURE).stream()
                .filter(each -> each.amount() == 500)
                .findFirst()
                .orElseThrow()
                .id();
        shop.world
                .gateway()
                .control("POST", "/sim/chargebacks", "{\"operation\": \"%s\", \"amount\": 200}".formatted(capture));
        shop.world.time().passMs(30_000);
    }

    private void restoreAndBook(long firstRefund) {
        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        shop.steps.book();
        shop.refund("c", "a", firstRefund);
    }

    private void assertComesBack(String path, String body, long amount, long card) {
        List<Long> before = refunded();
        List<Reply> replies = new ArrayList<>();
        shop.world.client().insist("PUT", path, body, replies::add);
        shop.world.time().passMs(5000);
        shop.steps.book();
        shop.world.time().passMs(5000);
        if (path.equals(PATH) && card == 0) {
            // It may as well have come after the money came back, and never have left.
            assertThat(replies.removeFirst().text("code")).isEqualTo("parts_unknown");
            replies.add(refundAllByItsPart(amount));
        }
        finish();

        assertThat(replies).singleElement().matches(Reply::isSuccess);
        assertThat(replies.getFirst().number("amount")).isEqualTo(amount);
        assertThat(replies.getFirst().body().path("card_amount").asLong(amount)).isEqualTo(card);
        assertThat(refunded()).isEqualTo(before);
        assertThat(shop.steps.verify()).isEqualTo("passed");
    }

    private Reply refundAllByItsPart(long amount) {
        shop.call("PUT", "/v1/checkouts/c/refunds/f.all-1?wait=5", "{\"seller\": \"a\", \"amount\": " + amount + "}");
        return refundAll();
    }

    private Reply refundAll() {
        return shop.call("PUT", PATH, BODY);
    }

    private void finish() {
        shop.steps.resume("{}");
        assertThat(shop.call("DELETE", "/v1/restore", "").status()).isEqualTo(200);
        shop.world.time().passMs(10_000);
    }

    private List<Long> refunded() {
        return shop.made(OperationType.REFUND).stream()
                .map(OperationRecord::amount)
                .toList();
    }
}
