package pay.tessaly.money.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.ChargebackAllocation;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Verdict;

class LostAllocationOrderTest {
    /** The lost cluster allocated the whole chargeback, and a quarter was won afterwards. The feed has booked that win first. */
    @Test
    void anAllocationThatARestoreLostIsUndoneInPartByAWinThatWasBookedBeforeIt() {
        ReconciledShop shop = new ReconciledShop(FeatureLevel.LATEST);
        shop.settle(Kind.CAPTURE, "a", Outcome.Result.SUCCEEDED);
        shop.settle(Kind.CAPTURE, "b", Outcome.Result.SUCCEEDED);
        long undisputed = shop.payable();
        shop.apply(new RestorationCommand.Begin(1));
        shop.tell(Movement.Type.CHARGEBACK, "dispute", 400);
        shop.tell(Movement.Type.CHARGEBACK_REVERSAL, "win", 100);
        var lost = new ChargebackAllocation(
                "c", "a", "dispute", "USD", 400, Split.whole(400), Requester.UNKNOWN, 0, false);

        assertThat(shop.apply(new RestorationCommand.Reallocate(lost, 0))).isEqualTo(Verdict.ORDER_UNKNOWN);
        assertThat(shop.apply(new RestorationCommand.Reallocate(lost, 400))).isNotInstanceOf(Verdict.class);
        assertThat(shop.payable()).isEqualTo(undisputed);
    }
}
