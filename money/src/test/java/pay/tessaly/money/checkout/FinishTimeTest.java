package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.reconcile.ReconciledSagas;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.FinishTime;
import pay.tessaly.money.saga.Outcome;

/** A shard at the old level must store what 0.2 would, so it keeps no finish time. */
class FinishTimeTest {
    private final Desk desk = new Desk();
    private final Orchestrator shard = ReconciledSagas.ofCheckouts(desk).sagas();

    private void apply(Encodable command) {
        desk.applyTo(shard, command);
    }

    private Command success() {
        return Command.settle(new Outcome(desk.calls.getLast().ref(), Outcome.Result.SUCCEEDED, "op"));
    }

    private long nowIfKept(FeatureLevel level) {
        return level == FeatureLevel.V0_2 ? FinishTime.UNKNOWN : desk.nowMs;
    }

    @ParameterizedTest
    @EnumSource
    void aRefundFinishesWhenItsLastEntryIsPosted(FeatureLevel level) {
        shard.upgrade(level);
        apply(new CheckoutCommand.Submit("c", Shop.order(false, Split.whole(100))));
        apply(success());
        apply(success());
        apply(new CheckoutCommand.Posted(0, 1));
        apply(new CheckoutCommand.AskRefund("c", "r", "s0", 10));
        apply(success());
        assertThat(((Refund) requireNonNull(shard.find("c/r"))).finishedAtMs()).isEqualTo(FinishTime.UNKNOWN);
        desk.nowMs += 5000;
        apply(new CheckoutCommand.Posted(0, 3));
        assertThat(((Refund) requireNonNull(shard.find("c/r"))).finishedAtMs()).isEqualTo(nowIfKept(level));
    }

    @ParameterizedTest
    @EnumSource
    void aPayoutFinishesWithItsOutcomeOrFailsAtOnce(FeatureLevel level) {
        desk.ledger().upgrade(level);
        desk.sell("s0", "USD", "c", Split.whole(100));
        desk.apply(new LedgerCommand.PayOut("s0", "paid", "USD", 60));
        assertThat(payout("paid").finishedAtMs()).isEqualTo(FinishTime.UNKNOWN);
        desk.nowMs += 5000;
        desk.apply(success());
        desk.apply(new LedgerCommand.PayOut("s0", "uncovered", "USD", 60));
        assertThat(payout("paid").finishedAtMs()).isEqualTo(nowIfKept(level));
        assertThat(payout("uncovered").finishedAtMs()).isEqualTo(desk.nowMs);
    }

    private Payout payout(String id) {
        return (Payout) requireNonNull(desk.ledger().find("s0/" + id));
    }
}
