package pay.tessaly.money.finance;

import static java.util.Objects.requireNonNullElseGet;

import java.math.BigInteger;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.finance.Progress.Fate;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.SellerAccounts;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.journal.Trail;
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
    private final ShardHistory history;
    private final Supplier<FeatureLevel> level;
    private final Journal journal;
    private final Predicate<String> isUsed;
    private final Payer payer;
    private final Holds holds;

    Sweeps(
            ShardHistory history,
            Supplier<FeatureLevel> level,
            Journal journal,
            Predicate<String> isUsed,
            Payer payer,
            Holds holds) {
        this.history = history;
        this.level = level;
        finished = new Filed<>(history, "sweep", Progress::read);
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
            examine(sweep, next, step.elsewhere(), nowMs, effects);
        }
        fileIfOver(sweep);
        return Verdict.OK;
    }

    /** What a run would make of one step's accounts, from this row on. Those whom it would pay count as pending. */
    public Progress preview(Terms terms, int row) {
        Progress step = new Progress();
        step.accounts = accounts().size();
        step.examined = row;
        for (int left = MAX_STEP_ACCOUNTS; left > 0 && step.examined < step.accounts; ) {
            SellerAccounts next = accounts().get(step.examined++);
            left -= next.costOfReading();
            long amount = dueTo(next, terms);
            if (amount > 0) {
                // A hold on all only makes a run wait.
                step.count(holds.on(next.seller()).isEmpty() ? Fate.PENDING : Fate.HELD, amount);
            }
        }
        return step;
    }

    /** 0 if a run with these terms passes over the accounts. */
    private static long dueTo(SellerAccounts accounts, Terms terms) {
        BigInteger payable = accounts.totals().balance(Account.PAYABLE);
        return accounts.currency().equals(terms.currency())
                        && payable.compareTo(BigInteger.valueOf(terms.minimum())) > 0
                ? payable.min(MAX_PAYOUT).longValueExact()
                : 0;
    }

    private void examine(Sweep sweep, SellerAccounts accounts, Holdings elsewhere, long nowMs, Effects effects) {
        long amount = dueTo(accounts, sweep.terms);
        if (amount == 0) {
            return;
        }
        String seller = accounts.seller();
        String id = Run.PAYOUT_PREFIX + sweep.run;
        if (holds.stop(seller)) {
            sweep.progress.count(Fate.HELD, amount);
            note(sweep, new Unpaid(seller, Fate.HELD, amount));
        } else if (isUsed.test(Saga.key(seller, id))) {
            sweep.progress.count(Fate.ID_TAKEN, amount);
            note(sweep, new Unpaid(seller, Fate.ID_TAKEN, amount));
        } else {
            payer.start(seller, id, accounts.currency(), amount, elsewhere, nowMs, effects);
            sweep.pending.add(seller);
            sweep.progress.count(Fate.PENDING, amount);
        }
    }

    /** Must follow each outcome of any payout. */
    public void settled(Payout payout) {
        if (payout.isFinal()) {
            end(payout, payout.step().hasSucceeded() ? Fate.PAID : Fate.DECLINED);
        }
    }

    /** A payout that a restore had forgotten turns out to have this one's id. Returns whether this one was a run's. */
    public boolean giveWay(Payout payout) {
        return end(payout, Fate.ID_TAKEN);
    }

    private boolean end(Payout payout, Fate fate) {
        String id = Saga.idOf(payout.key());
        Sweep sweep = id.startsWith(Run.PAYOUT_PREFIX) ? open.get(id.substring(Run.PAYOUT_PREFIX.length())) : null;
        if (sweep == null || !sweep.pending.remove(Saga.ownerOf(payout.key()))) {
            return false;
        }
        sweep.progress.settle(fate, payout.amount());
        if (fate != Fate.PAID) {
            note(sweep, new Unpaid(Saga.ownerOf(payout.key()), fate, payout.amount()));
        }
        fileIfOver(sweep);
        return true;
    }

    private void note(Sweep sweep, Unpaid seller) {
        if (level.get().atLeast(FeatureLevel.V0_3)) {
            unpaidBy(sweep.run).add(seller);
        }
    }

    /** A trail of {@link Unpaid}. */
    Trail unpaidBy(String run) {
        return Trail.named(history, "unpaid:" + run);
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
