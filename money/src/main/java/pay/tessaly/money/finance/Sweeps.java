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
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.finance.Progress.Fate;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Draw;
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
            open.values().forEach(earlier -> dropLaterParts(earlier, accounts));
            List<Draw> draws = !sweep.terms.gateway().isRecorded()
                            && elsewhere.gateways() > 0
                            && level.get().atLeast(FeatureLevel.V0_5)
                    ? journal.gatewaysFor(seller, sweep.currency(), amount, elsewhere)
                            .draws()
                    : List.of(new Draw(sweep.terms.gateway(), amount));
            payFirst(sweep, seller, id, draws, nowMs, effects);
            sweep.pending.add(seller);
            sweep.progress.count(Fate.PENDING, amount);
        }
    }

    /** Parts go one at a time, so that a restore finds each from the settlement row of the one before. */
    private void payFirst(Sweep sweep, String seller, String id, List<Draw> draws, long nowMs, Effects effects) {
        payer.start(seller, id, sweep.currency(), draws.getFirst(), nowMs, effects);
        if (draws.size() > 1 || !id.startsWith(Run.PAYOUT_PREFIX)) {
            List<Draw> later = List.copyOf(draws.subList(1, draws.size()));
            later.forEach(draw -> journal.gatewayFunds().setAside(draw.gateway(), sweep.currency(), draw.amount()));
            sweep.divided.put(seller, new Sweep.Divided(id, later));
        }
    }

    /** Must follow each outcome of any payout. */
    public void settled(Payout payout, long nowMs, Effects effects) {
        Sweep sweep = payout.isFinal() ? awaiting(payout) : null;
        if (sweep == null) {
            return;
        }
        String seller = Saga.ownerOf(payout.key());
        List<Draw> later = takeLaterParts(sweep, seller);
        if (later.isEmpty() || !payout.step().hasSucceeded()) {
            end(sweep, seller, payout.step().hasSucceeded() ? Fate.PAID : Fate.DECLINED, payout.amount() + sum(later));
            return;
        }
        sweep.progress.payPart(payout.amount());
        String next = Run.payoutAfter(Saga.idOf(payout.key()));
        BigInteger payable = journal.sellerTotals(seller, sweep.currency()).balance(Account.PAYABLE);
        if (holds.stop(seller)) {
            end(sweep, seller, Fate.HELD, sum(later));
        } else if (isUsed.test(Saga.key(seller, next))) {
            end(sweep, seller, Fate.ID_TAKEN, sum(later));
        } else if (sweep.canceled
                || payable.compareTo(BigInteger.valueOf(later.getFirst().amount())) < 0) {
            sweep.progress.reducePending(sum(later));
            end(sweep, seller, Fate.PAID, 0);
        } else {
            payFirst(sweep, seller, next, later, nowMs, effects);
        }
    }

    /** A payout that a restore had forgotten turns out to have this one's id. Returns whether this one was a run's. */
    public boolean giveWay(Payout payout) {
        Sweep sweep = awaiting(payout);
        if (sweep != null) {
            String seller = Saga.ownerOf(payout.key());
            end(sweep, seller, Fate.ID_TAKEN, payout.amount() + sum(takeLaterParts(sweep, seller)));
        }
        return sweep != null;
    }

    private @Nullable Sweep awaiting(Payout payout) {
        String id = Saga.idOf(payout.key());
        Sweep sweep = open.isEmpty() ? null : open.get(Run.ofPayout(id));
        return sweep != null && sweep.awaits(Saga.ownerOf(payout.key()), id) ? sweep : null;
    }

    private List<Draw> takeLaterParts(Sweep sweep, String seller) {
        Sweep.Divided divided = sweep.divided.remove(seller);
        List<Draw> later = divided == null ? List.of() : divided.later();
        later.forEach(draw -> journal.gatewayFunds().setAside(draw.gateway(), sweep.currency(), -draw.amount()));
        return later;
    }

    /** For a later run, which pays them with the rest of the balance. */
    private void dropLaterParts(Sweep sweep, SellerAccounts accounts) {
        Sweep.Divided divided = sweep.divided.get(accounts.seller());
        if (divided != null && sweep.currency().equals(accounts.currency())) {
            sweep.progress.reducePending(sum(takeLaterParts(sweep, accounts.seller())));
            sweep.divided.put(accounts.seller(), new Sweep.Divided(divided.pendingId(), List.of()));
        }
    }

    /** Whether the balance covers the amount only with parts that a run has yet to start, for which the gateways' funds are set aside. */
    public boolean needsLaterParts(String seller, String currency, long amount) {
        for (Sweep sweep : open.values()) {
            Sweep.Divided divided = sweep.divided.get(seller);
            if (divided != null
                    && !divided.later().isEmpty()
                    && sweep.currency().equals(currency)) {
                BigInteger left = journal.sellerTotals(seller, currency)
                        .balance(Account.PAYABLE)
                        .subtract(BigInteger.valueOf(amount));
                return left.signum() >= 0 && left.compareTo(BigInteger.valueOf(sum(divided.later()))) < 0;
            }
        }
        return false;
    }

    private static long sum(List<Draw> draws) {
        return draws.stream().mapToLong(Draw::amount).sum();
    }

    private void end(Sweep sweep, String seller, Fate fate, long amount) {
        sweep.pending.remove(seller);
        sweep.progress.settle(fate, amount);
        if (fate != Fate.PAID) {
            note(sweep, new Unpaid(seller, fate, amount));
        }
        fileIfOver(sweep);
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
        out.list(open.values(), (sweep, to) -> sweep.write(to, level.get()));
    }

    void load(Decoder in) {
        in.list(from -> Sweep.read(from, level.get())).forEach(sweep -> open.put(sweep.run, sweep));
    }
}
