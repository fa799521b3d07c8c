package pay.tessaly.money.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Sums;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

class ForgottenPayoutTest {
    private final Desk desk = new Desk();

    @Test
    void isRefusedUntilItIsCovered() {
        desk.sell("s", "USD", "c1", Split.whole(100));
        forget("p");
        desk.reconciliation().apply(new ReconcileCommand.Resolve(1, Break.Resolution.SELLER, ""), desk.nowMs);
        long end = desk.end();

        assertRefused("p", "b7-1");
        assertThat(desk.end()).isEqualTo(end);
        assertThat(desk.calls).isEmpty();

        desk.sell("s", "USD", "c2", Split.whole(100));
        assertThat(((Payout) payOut("s", "p")).phase()).isEqualTo(Payout.Phase.PENDING);
    }

    @Test
    void othersFailAsUsual() {
        forget("p");
        assertThat(((Payout) payOut("s", "q")).phase()).isEqualTo(Payout.Phase.INSUFFICIENT_FUNDS);
        assertThat(((Payout) payOut("t", "p")).phase()).isEqualTo(Payout.Phase.INSUFFICIENT_FUNDS);
    }

    @Test
    void laterBreaksCountAndAllSurviveARestart() {
        forget("p");
        assertRefused("p", "b7-1");
        forget("q");
        assertRefused("q", "b7-2");

        desk.restart();
        assertRefused("p", "b7-1");
    }

    @Test
    void aRecoveryBooksItUncoveredAndWithItsReturn() {
        desk.ledger().upgrade(FeatureLevel.V0_3);
        forget("p");
        forget("p", new Movement("back", Movement.Type.PAYOUT_RETURN, "USD", 30, "op-p"));

        assertThat(desk.apply(new LedgerCommand.PayOut("s", "p", "USD", 99).unlessItFails()))
                .isEqualTo(Verdict.ID_REUSED);
        Payout booked = (Payout) desk.apply(new LedgerCommand.PayOut("s", "p", "USD", 100).unlessItFails());

        assertThat(booked.phase()).isEqualTo(Payout.Phase.RETURNED);
        assertThat(desk.ledger().journal().sellerTotals("s", "USD").balance(Account.PAYABLE))
                .isEqualTo(-70);
        assertThat(desk.calls).isEmpty();
    }

    private void forget(String id) {
        forget(id, new Movement("op-" + id, Movement.Type.PAYOUT, "USD", 100, ""));
    }

    private void forget(String id, Movement row) {
        Difference found = new Difference(
                Difference.Cause.MISSING_IN_LEDGER, row, null, "x:p:s:" + id + ":1", "", "s", GatewayNumber.BY_HASH);
        desk.reconciliation()
                .apply(new ReconcileCommand.Advance(0, new Sums(), List.of(found), new byte[0]), desk.nowMs);
    }

    private Reply payOut(String seller, String id) {
        return desk.apply(new LedgerCommand.PayOut(seller, id, "USD", 100));
    }

    private void assertRefused(String id, String breakId) {
        Encodable reply = payOut("s", id)::writeReply;
        Decoder in = new Decoder(reply.toBytes());
        assertThat(in.choice(Verdict.ALL)).isEqualTo(Verdict.ALREADY_PAID);
        assertThat(in.text()).isEqualTo(breakId);
    }
}
