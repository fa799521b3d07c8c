package pay.tessaly.money.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.Outcome.Result;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

class RefundTest {
    private final Shop shop = new Shop();

    private void sell(Split split) {
        shop.apply(new CheckoutCommand.Submit("c", Shop.order(false, split)));
        shop.finish();
    }

    private Reply ask(String id, long amount) {
        return shop.apply(new CheckoutCommand.AskRefund("c", id, "s0", amount));
    }

    @ParameterizedTest
    @CsvSource({
        "1000,100,80,500,50,40",
        "1000,100,80,1,0,0",
        "3,1,2,1,1,0",
        "999999999999,499999999999,500000000000,999999999998,499999999999,499999999999"
    })
    void feeAndTaxGoBackProRata(long amount, long fee, long tax, long part, long feeBack, long taxBack) {
        sell(new Split(amount, fee, tax));
        ask("r", part);
        assertThat(shop.refund("c", "r").split()).isEqualTo(new Split(part, feeBack, taxBack));
    }

    @Test
    void aFailureIsSavedAndAnIdKeepsItsMeaning() {
        assertThat(ask("r", 1)).isEqualTo(Verdict.NOT_FOUND);
        shop.apply(new CheckoutCommand.Submit("c", Shop.order(false, Split.whole(10))));
        ask("r", 1);
        shop.finish();

        assertThat(((Refund) ask("r", 1)).phase()).isEqualTo(Refund.Phase.CHECKOUT_NOT_COMPLETED);
        assertThat(ask("r", 2)).isEqualTo(Verdict.ID_REUSED);
        assertThat(shop.apply(new CheckoutCommand.AskRefund("c", "q", "other", 1)))
                .isEqualTo(Verdict.SELLER_NOT_IN_CHECKOUT);
    }

    /** The leg's fee is a tenth and its tax a twentieth. A field that is left out is -1. */
    @ParameterizedTest
    @CsvSource({
        "0,-1,-1,-1,false", "-1,-1,0,-1,false", "-1,0,-1,-1,false", "0,-1,-1,0,false", "0,-1,0,0,false",
        "0,-1,0,-1,true", "-1,-1,-1,-1,true", "-1,-1,100,50,true", "100,-1,-1,-1,true", "0,50,0,-1,true"
    })
    void aRepeatIsJudgedAlikeWhetherTheRefundFailedAtOnceOrNot(
            long fee, long tax, long feeAgain, long taxAgain, boolean isSame) {
        shop.upgrade(FeatureLevel.V0_7);
        shop.apply(new CheckoutCommand.Submit("c", Shop.order(false, new Split(1000, 100, 50))));
        var first = new Allocation(fee, tax, 0);
        assertThat(((Refund) askForAll("early", first)).phase()).isEqualTo(Refund.Phase.CHECKOUT_NOT_COMPLETED);
        shop.finish();
        assertThat(((Refund) askForAll("made", first)).phase()).isEqualTo(Refund.Phase.PENDING);
        assertThat(((Refund) askForAll("late", first)).phase()).isEqualTo(Refund.Phase.EXCEEDS_CAPTURED);
        shop.finish();

        assertThat(List.of("early", "made", "late"))
                .allSatisfy(id -> assertThat(askForAll(id, new Allocation(feeAgain, taxAgain, 0)))
                        .matches(reply -> isSame ? reply instanceof Refund : reply == Verdict.ID_REUSED));
    }

    private Reply askForAll(String id, Allocation asked) {
        return shop.apply(new CheckoutCommand.AskRefund("c", id, "s0", 1000, asked, RefundNote.NONE));
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 100);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void racingAndDeclinedRefundsEndWithExactlyTheFeeAndTax(long seed) {
        Random random = new Random(seed);
        long amount = random.nextLong(1, seed % 2 == 0 ? 30 : Split.MAX_AMOUNT);
        long fee = random.nextLong(amount + 1);
        sell(new Split(amount, fee, random.nextLong(amount - fee + 1)));
        long left = amount;
        for (int number = 0; number < 15; number++) {
            long part = random.nextLong(1, amount / 3 + 2);
            assertThat(((Refund) ask("r" + number, part)).phase())
                    .isEqualTo(part <= left ? Refund.Phase.PENDING : Refund.Phase.EXCEEDS_CAPTURED);
            left -= part <= left ? part : 0;
            List<GatewayCall> open = shop.openCalls();
            if (!open.isEmpty() && random.nextBoolean()) {
                GatewayCall call = open.get(random.nextInt(open.size()));
                Result result = Result.values()[random.nextInt(3)];
                shop.settle(call, result);
                left += result == Result.DECLINED ? call.amount() : 0;
            }
        }
        if (left > 0) {
            ask("rest", left);
        }
        shop.finish();

        assertThat(Account.ALL.stream().map(shop::balance)).containsOnly(0L);
        assertThat(((Refund) ask("more", 1)).phase()).isEqualTo(Refund.Phase.EXCEEDS_CAPTURED);
    }
}
