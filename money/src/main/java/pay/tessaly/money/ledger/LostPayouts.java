package pay.tessaly.money.ledger;

import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Sagas;

/** Books the payouts that a lost cluster made, as the gateway has them. */
public final class LostPayouts {
    private final Ledger ledger;
    private final Sagas<Payout> payouts;

    LostPayouts(Ledger ledger, Sagas<Payout> payouts) {
        this.ledger = ledger;
        this.payouts = payouts;
    }

    Reply book(LedgerCommand.PayOut taken, String paidAs, long nowMs, Effects effects) {
        String key = Saga.key(taken.seller(), taken.id());
        Payout open = payouts.findOpen(key);
        if (open != null && open.currency().equals(taken.currency())) {
            amend(open, taken, paidAs, nowMs, effects);
        }
        if (payouts.find(key) != null || ledger.forgotten().breakOf(key) != null) {
            return ledger.payOut(taken, false, nowMs, effects);
        }
        if (!paidAs.isEmpty()) {
            bookPaid(taken, paidAs, nowMs, effects);
            return payouts.show(key);
        }
        return ledger.save(taken, reopen(taken, nowMs, effects), effects);
    }

    private Payout recover(LedgerCommand.PayOut taken, long nowMs) {
        Payout payout = ledger.create(taken, nowMs);
        if (ledger.level().atLeast(FeatureLevel.V0_6)) {
            payout.markRecovered();
        }
        ledger.reserves()
                .postLostPayout(
                        taken.seller(),
                        taken.currency(),
                        taken.amount(),
                        nowMs,
                        () -> payout.reserve(ledger.journal()));
        return payout;
    }

    private Payout reopen(LedgerCommand.PayOut taken, long nowMs, Effects effects) {
        Payout payout = recover(taken, nowMs);
        payout.forEachOpenCall(effects::opened);
        return payout;
    }

    /**
     * A run that is made again has its id used for whatever the balance is by then, and gives way to the payout that the
     * gateway has. One that was begun at another gateway moves to that one. One that is declined by now may have been paid first, which is then booked with its failure.
     */
    private void amend(Payout open, LedgerCommand.PayOut taken, String paidAs, long nowMs, Effects effects) {
        var ref = new OperationRef(
                OperationRef.Kind.PAYOUT,
                taken.seller(),
                taken.id(),
                open.step().attempt());
        GatewayNumber gateway = taken.origin().gateway();
        if (open.amount() == taken.amount() && gateway.isRecorded() && !gateway.equals(open.gateway())) {
            open.moveTo(gateway, ledger.journal());
            effects.settled(ref);
            open.forEachOpenCall(effects::opened);
            payouts.changed(open, effects);
        }
        if (open.amount() != taken.amount()) {
            if (ledger.finance().sweeps().giveWay(open)) {
                open.settle(new Outcome(ref, Outcome.Result.DECLINED, ""), ledger.journal(), nowMs, effects);
                effects.settled(ref);
                payouts.changed(reopen(taken, nowMs, effects), effects);
            }
        } else if (ledger.declines().contains(OperationName.of(ref, paidAs), taken.currency(), taken.amount())) {
            ledger.settle(open, new Outcome(ref, Outcome.Result.SUCCEEDED, paidAs), nowMs, effects);
            ledger.declines().failed(ref, paidAs, taken.currency(), taken.amount(), nowMs);
        }
    }

    /** Books a payout that the gateway has made, whatever the balance. The id must be unused. */
    public void bookPaid(LedgerCommand.PayOut made, String operation, long nowMs, Effects effects) {
        Payout payout = recover(made, nowMs);
        payout.settle(
                new Outcome(made.firstAttempt(), Outcome.Result.SUCCEEDED, operation),
                ledger.journal(),
                nowMs,
                effects);
        ledger.markIfFinished(payout, nowMs);
        ledger.save(made, payout, effects);
    }
}
