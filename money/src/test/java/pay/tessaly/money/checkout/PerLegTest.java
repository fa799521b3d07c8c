package pay.tessaly.money.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.CheckoutCommand.Action;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome.Result;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

class PerLegTest {
    private static final Split LEG = new Split(1000, 100, 80);
    private static final long WEEK_MS = 7 * 86_400_000L;

    private final Shop shop = new Shop();

    PerLegTest() {
        shop.apply(new CheckoutCommand.Submit("c", Shop.order(true, LEG, Split.whole(5))));
        shop.finish();
    }

    private Reply call(String name) {
        return shop.apply(
                switch (name) {
                    case "ship" -> new CheckoutCommand.CaptureLeg("c", "s0", LegTerms.WHOLE);
                    case "spell out" -> new CheckoutCommand.CaptureLeg("c", "s0", new LegTerms(1000, 100, 80));
                    case "reduce" -> new CheckoutCommand.CaptureLeg("c", "s0", new LegTerms(500, -1, -1));
                    case "parcel 1", "parcel 2" ->
                        new CheckoutCommand.CaptureLeg("c", "s0", new LegTerms(500, -1, -1, name.replace(' ', '-')));
                    case "drop" -> new CheckoutCommand.CancelLeg("c", "s0");
                    case "ship other" -> new CheckoutCommand.CaptureLeg("c", "s1", LegTerms.WHOLE);
                    case "drop other" -> new CheckoutCommand.CancelLeg("c", "s1");
                    default -> new CheckoutCommand.Signal("c", Action.valueOf(name));
                });
    }

    private List<Kind> openCalls() {
        return shop.openCalls().stream().map(call -> call.ref().kind()).toList();
    }

    @Test
    void theGatewayKeepsACapturesIdForARestore() {
        shop.upgrade(FeatureLevel.V0_5);
        call("parcel 1");
        assertThat(LegTerms.ofLabel(shop.openCalls().getFirst().reason()))
                .isEqualTo(new LegTerms(500, 50, 40, "parcel-1"));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
        ship,    spell out, OK
        ship,    reduce,    LEG_ALREADY_CAPTURED
        parcel 1, parcel 1, OK
        parcel 1, parcel 2, LEG_ALREADY_CAPTURED
        parcel 1, reduce,   LEG_ALREADY_CAPTURED
        reduce,  parcel 2,  LEG_ALREADY_CAPTURED
        ship,    drop,      LEG_ALREADY_CAPTURED
        drop,    drop,      OK
        drop,    ship,      LEG_ALREADY_CANCELED
        ship,    CAPTURE,   CAPTURED_PER_LEG
        drop,    CANCEL,    CAPTURED_PER_LEG
        CAPTURE, ship,      CAPTURED_WHOLE
        CAPTURE, drop,      CAPTURED_WHOLE
        CANCEL,  ship,      ALREADY_COMPENSATED
        CANCEL,  drop,      OK""")
    void aSecondCallChangesNothing(String first, String second, Verdict verdict) {
        shop.upgrade(FeatureLevel.V0_5);
        call(first);
        byte[] before = shop.checkout("c").toBytes();

        Reply reply = call(second);

        assertThat(reply instanceof Checkout ? Verdict.OK : reply).isEqualTo(verdict);
        assertThat(shop.checkout("c").toBytes()).isEqualTo(before);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
        -1,   -1,  -1, '1000,100,80'
        500,  -1,  -1, '500,50,40'
        500,  100, -1, '500,100,40'
        -1,   0,   0,  '1000,0,0'
        1,    -1,  -1, '1,0,0'
        1001, -1,  -1,
        500,  101, -1,
        500,  -1,  81,
        100,  60,  60,""")
    void termsAreAPartOfTheLeg(long amount, long fee, long tax, String expected) {
        Split part = new LegTerms(amount, fee, tax).within(LEG);

        assertThat(part == null ? null : part.amount() + "," + part.fee() + ',' + part.tax())
                .isEqualTo(expected);
    }

    @Test
    void aReducedLegIsSoldAndRefundedWhileAnotherWaits() {
        call("reduce");
        shop.finish();
        assertThat(shop.checkout("c").isIdle()).isTrue();
        assertThat(shop.balance(Account.PAYABLE)).isEqualTo(410);

        shop.apply(new CheckoutCommand.AskRefund("c", "more", "s0", 501));
        shop.apply(new CheckoutCommand.AskRefund("c", "early", "s1", 1));
        shop.apply(new CheckoutCommand.AskRefund("c", "all", "s0", 500));
        shop.finish();

        assertThat(List.of("more", "early", "all"))
                .map(id -> shop.refund("c", id).phase())
                .containsExactly(
                        Refund.Phase.EXCEEDS_CAPTURED, Refund.Phase.CHECKOUT_NOT_COMPLETED, Refund.Phase.SUCCEEDED);
        assertThat(List.of(Account.PAYABLE, Account.FEES, Account.TAX, Account.CLEARING))
                .map(shop::balance)
                .containsOnly(0L);
    }

    @Test
    void aDeclinedLegLeavesTheShippedOneAlone() {
        call("ship");
        shop.finish();
        call("ship other");

        shop.settle(shop.openCalls().getFirst(), Result.DECLINED);

        assertThat(openCalls()).containsExactly(Kind.VOID);
        shop.finish();
        assertThat(shop.checkout("c").phase()).isEqualTo(Checkout.Phase.COMPLETED);
        assertThat(shop.balance(Account.CLEARING)).isEqualTo(-1000);
    }

    @Test
    void anExpiredHoldIsVoidedOnlyAfterItsOpenCapture() {
        call("ship");
        shop.desk.nowMs += WEEK_MS;

        call("EXPIRE");

        assertThat(call("ship other")).isEqualTo(Verdict.LEG_ALREADY_CANCELED);
        assertThat(openCalls()).containsExactly(Kind.CAPTURE);
        shop.settle(shop.openCalls().getFirst(), Result.SUCCEEDED);
        assertThat(openCalls()).containsExactly(Kind.VOID);
    }

    @Test
    void aCheckoutWithNoCapturedLegIsCompensated() {
        call("drop");
        assertThat(openCalls()).isEmpty();

        call("drop other");
        shop.finish();

        assertThat(shop.checkout("c").phase()).isEqualTo(Checkout.Phase.COMPENSATED);
        assertThat(shop.checkout("c").reason()).isEqualTo(Checkout.Reason.CANCELED);
    }
}
