package pay.tessaly.money.finance;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.finance.Progress.Fate;
import pay.tessaly.money.finance.Sweep.Divided;
import pay.tessaly.money.journal.Draw;
import pay.tessaly.money.journal.GatewayChoice;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.Saga;

/**
 * The payouts of one seller's balance in one run. Parts go one at a time, so that a restore finds each from the settlement row of
 * the one before. Each unit of the balance ends as paid, or in the seller's one {@link Unpaid} note.
 */
record Parts(Sweeps sweeps, Sweep sweep, String seller, Journal journal, Payer payer, Holds holds, SellerRisk risk) {
    /** Nothing starts. It replaces the earlier plan, and what that had set aside. */
    private void plan(@Nullable Divided next) {
        Divided before = next == null ? sweep.divided.remove(seller) : sweep.divided.put(seller, next);
        setAside(before, -1);
        setAside(next, 1);
    }

    void setAside(@Nullable Divided parts, int sign) {
        if (parts != null) {
            parts.later()
                    .forEach(part ->
                            journal.gatewayFunds().setAside(part.gateway(), sweep.currency(), sign * part.amount()));
        }
    }

    /** Starts the first of these parts, or lets it wait if its gateway is shut. */
    void start(Divided parts, GatewaySet shut, long nowMs, Effects effects) {
        Draw first = parts.later().getFirst();
        if (first.gateway().isRecorded() && shut.has(first.place())) {
            plan(parts);
            sweep.waiting.add(seller);
            return;
        }
        payer.start(seller, parts.payoutId(), sweep.currency(), first, nowMs, effects);
        if (parts.later().size() > 1 || parts.dropped() > 0 || !parts.payoutId().startsWith(Run.PAYOUT_PREFIX)) {
            plan(parts.at(
                    parts.payoutId(), parts.later().subList(1, parts.later().size())));
        }
    }

    /** For a seller who is waiting. All that was true when the parts were planned is checked again. */
    void resume(FinanceCommand.Advance step, long nowMs, Effects effects) {
        if (adopt(nowMs, effects)) {
            return;
        }
        Divided parts = covered(GatewayNumber.BY_HASH);
        Fate bar = barTo(parts.payoutId());
        if (bar != null || parts.later().isEmpty()) {
            cut(bar == null ? parts : parts.cutTo(List.of(), bar));
            return;
        }
        Divided before = sweep.partsOf(seller);
        plan(null);
        GatewayChoice choice = journal.gatewaysFor(seller, sweep.currency(), Draw.sum(parts.later()), step.elsewhere());
        List<Draw> draws = choice.allows(parts.later().getFirst()) ? parts.later() : choice.fewestDraws();
        if (Run.ofPayout(Run.payoutAfter(parts.payoutId())).isEmpty()) {
            draws = List.of(new Draw(draws.getFirst().gateway(), Draw.sum(draws)));
        }
        if (sweep.isShort(seller, choice.shortfall(draws.subList(0, 1)))) {
            plan(before);
            return;
        }
        sweep.waiting.remove(seller);
        start(parts.at(parts.payoutId(), draws), step.shut(), nowMs, effects);
    }

    @Nullable
    Fate barTo(String payoutId) {
        Fate bar = holds.stopAll() ? Fate.HELD : sweeps.dues().barTo(seller, sweep.terms);
        return bar == null && payer.isUsed(Saga.key(seller, payoutId)) ? Fate.ID_TAKEN : bar;
    }

    private long payable() {
        return risk.withdrawable(seller, sweep.currency())
                .max(BigInteger.ZERO)
                .min(Sweeps.MAX_PAYOUT)
                .longValueExact();
    }

    /** The plan, without what the balance no longer covers. That comes off this gateway's parts first, and then off the last. */
    Divided covered(GatewayNumber drawnOn) {
        Divided parts = sweep.partsOf(seller);
        return parts.cutTo(first(payable(), parts, drawnOn), Fate.INSUFFICIENT_FUNDS);
    }

    private static List<Draw> first(long amount, Divided parts, GatewayNumber drawnOn) {
        List<Draw> kept = new ArrayList<>();
        long left = amount;
        for (Draw part : parts.later().stream()
                .sorted(Comparator.comparing(each -> each.gateway().equals(drawnOn)))
                .toList()) {
            if (left > 0) {
                kept.add(new Draw(part.gateway(), Math.min(left, part.amount())));
            }
            left -= part.amount();
        }
        return kept;
    }

    /** For a seller who is waiting. A canceled run keeps the part for as long as a restore may yet book it. */
    void adoptOrGiveUp(long nowMs, Effects effects) {
        if (!adopt(nowMs, effects) && sweep.canceled && !sweep.awaitsRecovered) {
            drop(Fate.CANCELED);
        }
    }

    /** Returns whether a restore has booked the waiting part, as the lost cluster made it. It then counts as started. */
    private boolean adopt(long nowMs, Effects effects) {
        Divided parts = sweep.partsOf(seller);
        Payout made = madeByLostCluster(parts.payoutId());
        if (made == null) {
            return false;
        }
        long rest = Draw.sum(parts.later()) - made.amount();
        long dropped = parts.dropped() + Math.min(0, rest);
        sweep.progress.reducePending(Math.min(0, dropped));
        plan(new Divided(
                parts.payoutId(),
                first(rest, parts, made.gateway()),
                Math.max(0, dropped),
                dropped > 0 ? parts.why() : Fate.PAID));
        sweep.waiting.remove(seller);
        sweeps.noteIfWithBank(made);
        sweeps.settled(made, nowMs, effects);
        return true;
    }

    /**
     * Returns whether a restore has booked payouts that the run, as first made, gave a seller whom it hasn't reached yet. They count as its own.
     *
     * @param due what is payable now, which is left to the next run
     */
    boolean adoptAll(long due, long nowMs, Effects effects) {
        String id = Run.PAYOUT_PREFIX + sweep.run;
        Payout last = madeByLostCluster(id);
        if (last == null) {
            return false;
        }
        long earlier = 0;
        for (Payout next; last.step().hasSucceeded() && (next = madeByLostCluster(Run.payoutAfter(id))) != null; ) {
            earlier += last.amount();
            last = next;
            id = Run.payoutAfter(id);
        }

        long rest = Math.max(0, due - (last.step().isDeclined() ? last.amount() : 0));
        sweep.pending.add(seller);
        sweep.progress.count(Fate.PENDING, earlier + last.amount() + rest);
        sweep.progress.payPart(earlier);
        plan(new Divided(id, List.of(), rest, rest > 0 ? Fate.ID_TAKEN : Fate.PAID));
        sweeps.noteIfWithBank(last);
        sweeps.settled(last, nowMs, effects);
        return true;
    }

    private @Nullable Payout madeByLostCluster(String payoutId) {
        String key = Saga.key(seller, payoutId);
        return payer.find(key) instanceof Payout made
                        && made.isRecovered()
                        && made.requester().key().isEmpty()
                        && made.currency().equals(sweep.currency())
                ? made
                : null;
    }

    /** Gives up all parts that have yet to start. */
    void drop(Fate why) {
        Divided parts = sweep.partsOf(seller);
        if (sweeps.letsPartsWait()) {
            cut(parts.cutTo(List.of(), why));
        } else {
            plan(null);
            sweep.progress.reducePending(Draw.sum(parts.later()));
            plan(parts.at(parts.payoutId(), List.of()));
        }
    }

    void cut(Divided parts) {
        plan(parts);
        if (parts.later().isEmpty() && sweep.waiting.remove(seller)) {
            end(parts.why(), 0);
        }
    }

    /** @param failed the amount of the pending payout, if that is unpaid too */
    void end(Fate fate, long failed) {
        Divided parts = sweep.divided.get(seller);
        plan(null);
        sweeps.end(sweep, seller, fate, failed + (parts == null ? 0 : parts.dropped() + Draw.sum(parts.later())));
    }

    void paid(long amount, long nowMs, Effects effects) {
        sweep.progress.payPart(amount);
        Divided parts = sweep.divided.get(seller);
        if (parts == null || parts.later().isEmpty()) {
            end(parts == null ? Fate.PAID : parts.why(), 0);
            return;
        }
        Divided next = parts.at(Run.payoutAfter(parts.payoutId()), parts.later());
        if (sweeps.letsPartsWait()) {
            sweep.waiting.add(seller);
            plan(next);
            adoptOrGiveUp(nowMs, effects);
        } else {
            startAtOnce(next, nowMs, effects);
        }
    }

    /** The rule of V0_5, by which its logs are replayed. */
    private void startAtOnce(Divided parts, long nowMs, Effects effects) {
        Fate bar = barTo(parts.payoutId());
        if (bar != null) {
            end(bar, 0);
        } else if (sweep.canceled || payable() < parts.later().getFirst().amount()) {
            drop(Fate.PAID);
            end(Fate.PAID, 0);
        } else {
            plan(null);
            start(parts, GatewaySet.NONE, nowMs, effects);
        }
    }
}
