package pay.tessaly.money.finance;

import static java.util.Objects.requireNonNullElseGet;

import java.math.BigInteger;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.finance.Progress.Fate;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.SellerAccounts;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/** Carries out runs on one shard. A step's payouts and its new place are one commit, so no seller is paid twice. */
public final class Sweeps implements Encodable {
    private static final int MAX_STEP_ACCOUNTS = 4000;

    private static final BigInteger MAX_PAYOUT = BigInteger.valueOf(Split.MAX_AMOUNT);

    private final Map<String, Sweep> open = new LinkedHashMap<>();
    private final Filed<Progress> finished;
    private final Journal journal;
    private final Predicate<String> isUsed;
    private final Payer payer;
    private final Holds holds;

    Sweeps(Archive archive, Journal journal, Predicate<String> isUsed, Payer payer, Holds holds) {
        finished = new Filed<>(archive, "sweep", Progress::read);
        this.journal = journal;
        this.isUsed = isUsed;
        this.payer = payer;
        this.holds = holds;
    }

    /** Oldest first. */
    public Collection<Sweep> open() {
        return Collections.unmodifiableCollection(open.values());
    }

    Progress progress(String run) {
        Sweep sweep = open.get(run);
        return sweep != null ? sweep.progress : requireNonNullElseGet(finished.find(run), Progress::new);
    }

    Reply start(String run, Terms terms) {
        if (!open.containsKey(run) && finished.find(run) == null) {
            Sweep sweep = new Sweep(run, terms, new Progress());
            sweep.progress.accounts = accounts().size();
            open.put(run, sweep);
            fileIfOver(sweep);
        }
        return Verdict.OK;
    }

    Reply stop(String run) {
        Sweep sweep = open.get(run);
        if (sweep != null) {
            sweep.canceled = true;
            fileIfOver(sweep);
        }
        return Verdict.OK;
    }

    Reply advance(FinanceCommand.Advance step, long nowMs, Effects effects) {
        Sweep sweep = open.get(step.run());
        if (sweep == null || sweep.progress.examined != step.from() || holds.stopAll()) {
            return Verdict.OK;
        }
        List<SellerAccounts> accounts = accounts();
        int mostPending = sweep.pending.size() + step.maxPayouts();
        for (int left = MAX_STEP_ACCOUNTS;
                left > 0 && sweep.hasAccountsLeft() && sweep.pending.size() < mostPending; ) {
            SellerAccounts next = accounts.get(sweep.progress.examined++);
            left -= next.costOfReading();
            examine(sweep, next, nowMs, effects);
        }
        fileIfOver(sweep);
        return Verdict.OK;
    }

    private void examine(Sweep sweep, SellerAccounts accounts, long nowMs, Effects effects) {
        BigInteger payable = accounts.totals().balance(Account.PAYABLE);
        if (!accounts.currency().equals(sweep.terms.currency())
                || payable.compareTo(BigInteger.valueOf(sweep.terms.minimum())) <= 0) {
            return;
        }
        String seller = accounts.seller();
        String id = Run.PAYOUT_PREFIX + sweep.run;
        long amount = payable.min(MAX_PAYOUT).longValueExact();
        if (holds.stop(seller)) {
            sweep.progress.count(Fate.HELD, amount);
        } else if (isUsed.test(Saga.key(seller, id))) {
            sweep.progress.count(Fate.ID_TAKEN, amount);
        } else {
            payer.start(seller, id, accounts.currency(), amount, nowMs, effects);
            sweep.pending.add(seller);
            sweep.progress.count(Fate.PENDING, amount);
        }
    }

    /** Must follow each outcome of any payout. */
    public void settled(Payout payout) {
        String id = Saga.idOf(payout.key());
        Sweep sweep = id.startsWith(Run.PAYOUT_PREFIX) ? open.get(id.substring(Run.PAYOUT_PREFIX.length())) : null;
        if (sweep != null && payout.isFinal() && sweep.pending.remove(Saga.ownerOf(payout.key()))) {
            sweep.progress.settle(payout.step().hasSucceeded() ? Fate.PAID : Fate.DECLINED, payout.amount());
            fileIfOver(sweep);
        }
    }

    private void fileIfOver(Sweep sweep) {
        if (!sweep.hasAccountsLeft() && sweep.pending.isEmpty()) {
            sweep.progress.over = true;
            open.remove(sweep.run);
            finished.add(sweep.run, sweep.progress);
        }
    }

    private List<SellerAccounts> accounts() {
        return journal.balances().inOrderOpened();
    }

    @Override
    public void write(Encoder out) {
        out.list(open.values(), Sweep::write);
    }

    void load(Decoder in) {
        in.list(Sweep::read).forEach(sweep -> open.put(sweep.run, sweep));
    }
}
