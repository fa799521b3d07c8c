package pay.tessaly.money.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

class PaymentAttemptsTest {
    private static final long WAIT_MS = 3_600_000;

    private final Shop shop = new Shop();

    private void submit(boolean manual) {
        shop.upgrade(FeatureLevel.LATEST);
        Order order = Shop.order(manual, Split.whole(700), Split.whole(300))
                .withMethods(List.of(), shop.desk.nowMs + WAIT_MS);
        shop.apply(new CheckoutCommand.Submit("c", order));
    }

    private GatewayCall decline() {
        GatewayCall call = shop.openCalls().getFirst();
        shop.settle(call, Outcome.Result.DECLINED);
        return call;
    }

    private Reply attempt(int number, String token) {
        return shop.apply(new CheckoutCommand.Attempt("c", number, new Tender(token, List.of()), GatewayNumber.of(1)));
    }

    @Test
    void onlyTheNextNumberStartsAndOnlyAfterADecline() {
        submit(false);
        assertThat(attempt(2, "b")).isEqualTo(Verdict.ATTEMPT_NOT_DUE);
        shop.settle(shop.openCalls().getFirst(), Outcome.Result.KEY_DEAD);
        assertThat(attempt(2, "b")).isEqualTo(Verdict.ATTEMPT_NOT_DUE);
        decline();
        assertThat(attempt(3, "b")).isEqualTo(Verdict.ATTEMPT_NOT_DUE);
        assertThat(attempt(2, "b")).isInstanceOf(Checkout.class);
        assertThat(attempt(2, "other")).isEqualTo(Verdict.ID_REUSED);
        assertThat(shop.openCalls()).singleElement().satisfies(call -> {
            assertThat(call.subject()).isEqualTo("b");
            assertThat(call.ref()).isEqualTo(new OperationRef(OperationRef.Kind.AUTHORIZATION, "c", "2", 1));
        });
        shop.finish();
        assertThat(shop.checkout("c").phase()).isEqualTo(Checkout.Phase.COMPLETED);
        assertThat(attempt(2, "b")).isInstanceOf(Checkout.class);
        assertThat(attempt(3, "b")).isEqualTo(Verdict.ATTEMPT_NOT_DUE);
    }

    @Test
    void aLateAnswerAboutAnEarlierAttemptSettlesNothing() {
        submit(false);
        GatewayCall first = decline();
        attempt(2, "b");
        List<GatewayCall> open = shop.openCalls();
        shop.settle(first, Outcome.Result.DECLINED);
        shop.settle(first, Outcome.Result.SUCCEEDED);
        assertThat(shop.openCalls()).isEqualTo(open);
    }

    @Test
    void aDeclineThatTheGatewayHasNoRecordOfEndsIt() {
        submit(false);
        shop.apply(new CheckoutCommand.Settle(
                new Outcome(shop.openCalls().getFirst().ref(), Outcome.Result.DECLINED, "")));
        assertThat(shop.checkout("c").isFinal()).isTrue();
    }

    @Test
    void theWaitOutlastsTheTimeoutAndEndsAtItsDeadline() {
        submit(false);
        decline();
        shop.desk.nowMs += WAIT_MS - 10_000;
        shop.apply(new CheckoutCommand.Signal("c", CheckoutCommand.Action.EXPIRE));
        assertThat(shop.checkout("c").awaitsMethod()).isTrue();
        shop.desk.nowMs += 10_000;
        assertThat(attempt(2, "b")).isEqualTo(Verdict.ATTEMPT_NOT_DUE);
        shop.apply(new CheckoutCommand.Signal("c", CheckoutCommand.Action.EXPIRE));
        assertThat(shop.checkout("c").phase()).isEqualTo(Checkout.Phase.COMPENSATED);
        assertThat(shop.checkout("c").reason()).isEqualTo(Checkout.Reason.AUTHORIZATION_DECLINED);
    }

    @Test
    void aRestoreEndsTheWaitSinceItMayHaveLostACancel() {
        submit(false);
        decline();
        shop.apply(new RestorationCommand.Begin(7));
        shop.desk.nowMs++;
        shop.orchestrator().restoration().reinstate("c", List.of(), List.of(), _ -> {}, shop.desk.nowMs, new Effects());
        assertThat(shop.checkout("c").phase()).isEqualTo(Checkout.Phase.COMPENSATED);
        assertThat(attempt(2, "b")).isEqualTo(Verdict.ATTEMPT_NOT_DUE);
    }

    @Test
    void eachAttemptHasTheWholeTimeout() {
        submit(false);
        decline();
        shop.desk.nowMs += WAIT_MS - 10_000;
        attempt(2, "b");
        assertThat(shop.checkout("c").timesOutAtMs()).isEqualTo(shop.desk.nowMs + 900_000);
    }

    @Test
    void theLastAttemptsDeclineEndsIt() {
        submit(false);
        for (int number = 2; number <= PaymentAttempts.MAX; number++) {
            decline();
            assertThat(attempt(number, "b")).isInstanceOf(Checkout.class);
        }
        decline();
        assertThat(shop.checkout("c").phase()).isEqualTo(Checkout.Phase.COMPENSATED);
    }

    @Test
    void legsThatEndDuringTheWaitKeepTheirEnds() {
        submit(true);
        decline();
        shop.apply(new CheckoutCommand.CancelLeg("c", "s1"));
        shop.apply(new CheckoutCommand.CaptureLeg("c", "s0", LegTerms.WHOLE));
        assertThat(shop.openCalls()).isEmpty();
        attempt(2, "b");
        shop.finish();
        shop.finish();
        assertThat(shop.checkout("c").phase()).isEqualTo(Checkout.Phase.COMPLETED);
        assertThat(List.of(shop.checkout("c").isSold(0), shop.checkout("c").isSold(1)))
                .containsExactly(true, false);
    }

    @Test
    void cancelingEveryLegEndsTheWait() {
        submit(true);
        decline();
        shop.apply(new CheckoutCommand.CancelLeg("c", "s0"));
        shop.apply(new CheckoutCommand.CancelLeg("c", "s1"));
        assertThat(shop.checkout("c").phase()).isEqualTo(Checkout.Phase.COMPENSATED);
        assertThat(attempt(2, "b")).isEqualTo(Verdict.ATTEMPT_NOT_DUE);
    }
}
