package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.money.reconcile.Movement.Type.CHARGEBACK;
import static pay.tessaly.money.reconcile.Movement.Type.CHARGEBACK_REVERSAL;
import static pay.tessaly.money.saga.OperationRef.Kind.CAPTURE;
import static pay.tessaly.money.saga.OperationRef.Kind.REFUND;
import static pay.tessaly.money.saga.OperationRef.Kind.REVERSAL;
import static pay.tessaly.money.saga.OperationRef.Kind.VOID;
import static pay.tessaly.money.saga.Outcome.Result.DECLINED;
import static pay.tessaly.money.saga.Outcome.Result.SUCCEEDED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.LegTerms;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/** Leg a is 1000, with a fee of 100 and a tax of 80, so its seller earns 820. Leg b is 5. */
class LateFactsTest {
    private ReconciledShop shop = new ReconciledShop(FeatureLevel.LATEST);

    private void sell() {
        shop.settle(CAPTURE, "a", SUCCEEDED);
        shop.settle(CAPTURE, "b", SUCCEEDED);
        shop.emptyOutbox();
    }

    private void startUndoing() {
        shop.settle(CAPTURE, "b", DECLINED);
        shop.settle(VOID, "", SUCCEEDED);
    }

    private Refund.Phase refund(String id, long amount) {
        return ((Refund) shop.apply(new CheckoutCommand.AskRefund("c", id, "a", amount))).phase();
    }

    private void assertBooks(long atGateway, long payable, long suspense) {
        assertThat(List.of(-shop.balance(Account.CLEARING), shop.payable(), shop.balance(Account.SUSPENSE)))
                .containsExactly(atGateway, payable, suspense);
        assertThat(shop.balance(Account.REFUNDS_DUE)).isZero();
    }

    private void askForHalfOfOneLeg() {
        shop = new ReconciledShop(FeatureLevel.LATEST, true);
        shop.apply(new CheckoutCommand.CaptureLeg("c", "a", new LegTerms(500, LegTerms.UNSET, LegTerms.UNSET)));
    }

    @Test
    void aChargebackThatOvertakesALegsCaptureIsBorneByItsSeller() {
        askForHalfOfOneLeg();

        shop.tell(CHARGEBACK, "cb", 200);
        shop.settle(CAPTURE, "a", SUCCEEDED);

        assertBooks(300, 210, 0);
        assertThat(refund("r", 301)).isEqualTo(Refund.Phase.EXCEEDS_CAPTURED);
    }

    @Test
    void aLegsCaptureThatFailsLateUndoesOnlyItsOwnSale() {
        askForHalfOfOneLeg();
        shop.settle(CAPTURE, "a", SUCCEEDED);

        shop.failLate(CAPTURE, "a", 500);

        assertBooks(0, 0, 0);
        assertThat(shop.checkout().awaitsCallOn("b")).isTrue();
    }

    @Test
    void aRefundIsTakenAsSoonAsACancelIsNot() {
        shop.settle(CAPTURE, "a", SUCCEEDED);
        assertThat(refund("early", 1000)).isEqualTo(Refund.Phase.CHECKOUT_NOT_COMPLETED);
        shop.settle(CAPTURE, "b", SUCCEEDED);

        assertThat(refund("r", 1000)).isEqualTo(Refund.Phase.PENDING);

        shop.settle(REFUND, "r", SUCCEEDED);
        assertBooks(5, 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"DECLINED, 5, -180, 0", "SUCCEEDED, -95, -162, -100"})
    void aChargebackDoesNotWaitForAPendingRefund(Outcome.Result end, long atGateway, long payable, long suspense) {
        sell();
        refund("small", 100);

        shop.tell(CHARGEBACK, "cb", 1000);

        assertThat(shop.payable()).isEqualTo(-162);
        assertThat(shop.balance(Account.CLEARING)).isEqualTo(-5);
        assertThat(refund("rest", 1)).isEqualTo(Refund.Phase.EXCEEDS_CAPTURED);
        assertThat(shop.breaks()).isEmpty();
        shop.settle(REFUND, "small", end);
        assertBooks(atGateway, payable, suspense);
    }

    @ParameterizedTest
    @EnumSource(FeatureLevel.class)
    void aWonDisputeUndoesItsChargebackAndItsBreak(FeatureLevel chargedBackAt) {
        shop = new ReconciledShop(chargedBackAt);
        sell();
        refund("r", 500);
        shop.settle(REFUND, "r", SUCCEEDED);
        shop.emptyOutbox();
        shop.tell(CHARGEBACK, "cb", 1000);
        shop.reconcile(new ReconcileCommand.Resolve(1, Break.Resolution.SELLER, "theirs"));
        shop.upgrade(FeatureLevel.LATEST);
        assertThat(refund("barred", 1)).isEqualTo(Refund.Phase.EXCEEDS_CAPTURED);

        shop.tell(CHARGEBACK_REVERSAL, "won", 1000);
        shop.tell(CHARGEBACK_REVERSAL, "won", 1000);

        assertBooks(505, 410, 0);
        assertThat(shop.breaks()).containsExactly("OVER_REFUNDED 500 MATCHED");
        refund("rest", 500);
        shop.settle(REFUND, "rest", SUCCEEDED);
        assertBooks(5, 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"300, DECLINED", "1000, DECLINED", "300, KEY_DEAD", "1000, KEY_DEAD"})
    void compensationRefundsOnlyWhatWasNotChargedBack(long chargedBack, Outcome.Result firstTry) {
        shop.settle(CAPTURE, "a", SUCCEEDED);
        startUndoing();

        shop.tell(CHARGEBACK, "cb", chargedBack);

        assertThat(shop.settle(REVERSAL, "a", firstTry))
                .as("an open call never changes")
                .isEqualTo(1000);
        if (chargedBack < 1000) {
            assertThat(shop.settle(REVERSAL, "a", SUCCEEDED)).isEqualTo(1000 - chargedBack);
        }
        assertThat(shop.checkout().phase()).isEqualTo(Checkout.Phase.COMPENSATED);
        assertBooks(0, 0, 0);
        assertThat(shop.breaks()).isEmpty();
    }

    @Test
    void aWinBeyondItsChargebacksIsNeverTheSellers() {
        sell();
        shop.tell(CHARGEBACK, "cb", 1000);
        shop.tell(CHARGEBACK_REVERSAL, "too much", 1001);

        assertBooks(1006, 820, 1);
        assertThat(shop.breaks()).containsExactly("UNDER_REFUNDED 1 OPEN");
        assertThat(shop.checkout().returns().isEmpty()).isTrue();
    }

    @Test
    void aRefundThatHasNotLeftFailsWhenAChargebackTakesItsMoney() {
        sell();
        refund("r", 1000);
        shop.tell(CHARGEBACK, "cb", 300);
        assertThat(requireNonNull(shop.shard().find("c/r")).isOutdated(new OperationRef(REFUND, "c", "r", 1)))
                .isTrue();

        shop.settle(REFUND, "r", Outcome.Result.KEY_DEAD);

        assertBooks(705, 520, 0);
        assertThat(refund("r", 1000)).isEqualTo(Refund.Phase.DECLINED);
        assertThat(refund("rest", 700)).isEqualTo(Refund.Phase.PENDING);
    }

    @Test
    void itGoesOnIfTheDisputeIsWonMeanwhile() {
        sell();
        refund("r", 1000);
        shop.tell(CHARGEBACK, "cb", 300);
        shop.tell(CHARGEBACK_REVERSAL, "won", 300);
        shop.settle(REFUND, "r", Outcome.Result.KEY_DEAD);

        assertThat(shop.settle(REFUND, "r", SUCCEEDED)).isEqualTo(1000);
        assertBooks(5, 0, 0);
    }

    @Test
    void aReversalThatFailsWhileItsCheckoutIsOpenIsMadeAgain() {
        shop.settle(CAPTURE, "a", SUCCEEDED);
        shop.settle(CAPTURE, "b", DECLINED);
        shop.settle(REVERSAL, "a", SUCCEEDED);
        shop.failLate(REVERSAL, "a", 1000);
        shop.settle(VOID, "", SUCCEEDED);

        assertThat(shop.checkout().phase()).isEqualTo(Checkout.Phase.UNDOING);
        assertThat(shop.checkout().steps().reversal(0).wasDoneBefore()).isTrue();
        shop.apply(
                new CheckoutCommand.Settle(new Outcome(new OperationRef(REVERSAL, "c", "a", 2), SUCCEEDED, "again")));
        assertBooks(0, 0, 0);
        assertThat(shop.checkout().phase()).isEqualTo(Checkout.Phase.COMPENSATED);
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void feeAndTaxGoBackInProportionWhicheverRefundsAreDeclined(int declined) {
        sell();
        for (int each = 0; each < 40; each++) {
            refund("r" + each, 5);
        }
        for (int each = 0; each < 40; each++) {
            shop.settle(REFUND, "r" + each, each % 2 == declined ? DECLINED : SUCCEEDED);
        }
        assertThat(shop.balance(Account.FEES)).isBetween(89L, 91L);
        assertThat(shop.balance(Account.TAX)).isBetween(71L, 73L);

        refund("rest", 900);
        shop.settle(REFUND, "rest", SUCCEEDED);
        assertBooks(5, 0, 0);
        assertThat(List.of(shop.balance(Account.FEES), shop.balance(Account.TAX)))
                .containsOnly(0L);
    }

    @Test
    void aRefundCanStillFailAfterAnOldChargebackIsConverted() {
        for (long refunded = 1; refunded < 200; refunded++) {
            shop = new ReconciledShop(FeatureLevel.V0_2);
            sell();
            refund("r", refunded);
            shop.tell(CHARGEBACK, "cb", 333);
            shop.upgrade(FeatureLevel.LATEST);

            shop.settle(REFUND, "r", DECLINED);

            assertBooks(672, 487, 0);
        }
    }

    @Test
    void aRefundThatWasOnItsWayAlreadyBecomesABreak() {
        shop.settle(CAPTURE, "a", SUCCEEDED);
        startUndoing();
        shop.tell(CHARGEBACK, "cb", 300);

        shop.settle(REVERSAL, "a", SUCCEEDED);

        assertBooks(-300, 0, -300);
        assertThat(shop.breaks()).containsExactly("OVER_REFUNDED 300 OPEN");
    }

    @Test
    void aChargebackThatOvertakesItsCapturesAnswerCounts() {
        startUndoing();
        shop.tell(CHARGEBACK, "cb", 1000);

        shop.settle(CAPTURE, "a", SUCCEEDED);

        assertThat(shop.checkout().phase()).isEqualTo(Checkout.Phase.COMPENSATED);
        assertBooks(0, 0, 0);

        shop.tell(CHARGEBACK_REVERSAL, "won", 1000);

        assertBooks(1000, 0, 1000);
        assertThat(shop.breaks()).containsExactly("UNDER_REFUNDED 1000 OPEN");
    }

    @Test
    void aDisputeThatIsWonWhileTheCheckoutIsOpenIsRefundedAfterAll() {
        shop.settle(CAPTURE, "a", SUCCEEDED);
        shop.tell(CHARGEBACK, "cb", 1000);
        shop.settle(CAPTURE, "b", DECLINED);

        shop.tell(CHARGEBACK_REVERSAL, "won", 1000);

        assertThat(shop.settle(REVERSAL, "a", SUCCEEDED)).isEqualTo(1000);
        assertBooks(0, 0, 0);
    }

    @Test
    void aSellerBearsAChargebackOfACheckoutThatGoesOnToComplete() {
        shop.tell(CHARGEBACK, "cb", 300);
        assertThat(shop.payable()).isZero();

        sell();

        assertBooks(705, 520, 0);
        assertThat(refund("r", 701)).isEqualTo(Refund.Phase.EXCEEDS_CAPTURED);
    }

    @Test
    void aChargebackOfAnotherCaptureWithTheSameReferenceIsNeverTheSellers() {
        var ref = new OperationRef(CAPTURE, "c", "a", 1);
        shop.reconcile(new ReconcileCommand.TakeBack(new Movement("early", CHARGEBACK, "USD", 300, "other"), ref));
        sell();
        shop.reconcile(new ReconcileCommand.TakeBack(new Movement("late", CHARGEBACK, "USD", 200, "other"), ref));

        assertBooks(705, 820, -300);
    }

    @Test
    void aCaptureThatFailsLateUndoesItsSale() {
        sell();
        shop.failLate(CAPTURE, "a", 999);
        assertBooks(1005, 820, 0);

        shop.failLate(CAPTURE, "a", 1000);

        assertBooks(5, 0, 0);
        assertThat(List.of(shop.balance(Account.FEES), shop.balance(Account.TAX)))
                .containsOnly(0L);
        assertThat(shop.checkout().phase()).isEqualTo(Checkout.Phase.COMPLETED);
        assertThat(refund("r", 1)).isEqualTo(Refund.Phase.EXCEEDS_CAPTURED);
    }

    @Test
    void oneThatFailsBeforeTheSaleIsDecidedUndoesTheCheckout() {
        shop.settle(CAPTURE, "a", SUCCEEDED);

        shop.failLate(CAPTURE, "a", 1000);

        shop.settle(CAPTURE, "b", SUCCEEDED);
        shop.settle(VOID, "", SUCCEEDED);
        shop.settle(REVERSAL, "b", SUCCEEDED);
        assertThat(shop.checkout().phase()).isEqualTo(Checkout.Phase.COMPENSATED);
        assertBooks(0, 0, 0);
    }

    @Test
    void aRefundThatFailsLateCanBeMadeAgain() {
        sell();
        refund("r", 1000);
        shop.settle(REFUND, "r", SUCCEEDED);

        shop.failLate(REFUND, "r", 1000);

        assertBooks(1005, 820, 0);
        assertThat(refund("r", 1000)).isEqualTo(Refund.Phase.SUCCEEDED);
        assertThat(refund("again", 1000)).isEqualTo(Refund.Phase.PENDING);
    }

    @Test
    void aShopperWhoseCompensationFailsLateIsOwedTheMoney() {
        shop.settle(CAPTURE, "a", SUCCEEDED);
        startUndoing();
        shop.settle(REVERSAL, "a", SUCCEEDED);
        assertThat(shop.checkout().phase()).isEqualTo(Checkout.Phase.COMPENSATED);

        shop.failLate(REVERSAL, "a", 1000);

        assertBooks(1000, 0, 1000);
        assertThat(shop.breaks()).containsExactly("UNDER_REFUNDED 1000 OPEN");
    }

    @Test
    void feesAndBankTransfersAreThePlatforms() {
        sell();
        for (int repeat = 0; repeat < 2; repeat++) {
            shop.reconcile(new ReconcileCommand.BookRow(new Movement("f", Movement.Type.FEE, "USD", 12, "")));
            shop.reconcile(new ReconcileCommand.BookRow(new Movement("g", Movement.Type.FEE_REVERSAL, "USD", 5, "")));
            shop.reconcile(
                    new ReconcileCommand.BookRow(new Movement("o", Movement.Type.BANK_TRANSFER, "USD", -90, "")));
            shop.reconcile(new ReconcileCommand.BookRow(new Movement("i", Movement.Type.BANK_TRANSFER, "USD", 20, "")));
        }

        assertBooks(928, 820, 0);
        assertThat(List.of(shop.balance(Account.GATEWAY_FEES), shop.balance(Account.BANK)))
                .containsExactly(-7L, -70L);
    }
}
