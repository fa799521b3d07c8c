package pay.tessaly.money.finance;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import java.math.BigInteger;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
import pay.tessaly.money.journal.GatewayChoice;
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
    static final int MAX_STEP_ACCOUNTS = 4000;

    static final BigInteger MAX_PAYOUT = BigInteger.valueOf(Split.MAX_AMOUNT);
    private static final BigInteger MAX_LISTED = BigInteger.valueOf(Long.MAX_VALUE);

    /** At V0_6, shards choose the gateways of a run's payouts one after another, so that no two count on the same money. */
    public enum Turn {
        /** It has yet to hear of the run, or to get through an earlier one. */
        BEHIND,
        READY,
        THROUGH;

        public static final List<Turn> ALL = List.of(values());
    }

    private final Map<String, Sweep> open = new LinkedHashMap<>();
    private final Filed<Progress> finished;
    private final ShardHistory history;
    private final Supplier<FeatureLevel> level;
    private final Journal journal;

    private final Payer payer;
    private final Holds holds;
    private final SellerRisk risk;
    private final Dues dues;

    /** The id of the last restored cluster that this shard has been in, or 0. */
    private long restoredAs;

    Sweeps(
            ShardHistory history,
            Supplier<FeatureLevel> level,
            Journal journal,
            Payer payer,
            Holds holds,
            SellerRisk risk) {
        this.risk = risk;

        this.history = history;
        this.level = level;
        finished = new Filed<>(history, "sweep", Progress::read);
        this.journal = journal;

        this.payer = payer;
        this.holds = holds;
        dues = new Dues(level, journal, holds, risk, open.values());
    }

    public Dues dues() {
        return dues;
    }

    /** Oldest first. */
    public Collection<Sweep> open() {
        return Collections.unmodifiableCollection(open.values());
    }

    public Progress progress(String run) {
        Sweep sweep = open.get(run);
        return sweep != null ? sweep.progress : requireNonNullElseGet(finished.find(run), Progress::new);
    }

    Turn standing(String run, String currency) {
        Sweep asked = open.get(run);
        for (Sweep each : open.values()) {
            if (each.equals(asked)) {
                return each.hasAccountsLeft() ? Turn.READY : Turn.THROUGH;
            }
            if (asked != null
                    && each.hasAccountsLeft()
                    && each.currency().equals(currency)
                    && !each.gateway().isRecorded()) {
                return Turn.BEHIND;
            }
        }
        return finished.find(run) == null ? Turn.BEHIND : Turn.THROUGH;
    }

    boolean letsPartsWait() {
        return level.get().atLeast(FeatureLevel.V0_6);
    }

    public boolean mayPostpone() {
        return level.get().atLeast(FeatureLevel.V0_8);
    }

    /** @param startedMs the run's, on the shard that asks */
    public Postponed.Waits waits(String run, String currency, long startedMs) {
        Sweep own = open.get(run);
        List<Sweep> others = open.values().stream()
                .filter(each -> !each.equals(own) && each.currency().equals(currency))
                .toList();
        long claimed = others.stream()
                .mapToLong(each -> each.progress.of(Fate.PENDING).amount().longValue()
                        + (each.isBefore(run, startedMs) ? each.postponed.sum() : 0))
                .sum();
        Postponed waiting = own == null ? new Postponed() : own.postponed;
        return new Postponed.Waits(
                claimed,
                waiting.sum(),
                waiting.least(),
                others.stream().anyMatch(Sweep::hasAccountsLeft),
                others.stream().anyMatch(each -> each.hasAccountsLeft() && each.progress.examined > 0));
    }

    private Parts parts(Sweep sweep, String seller) {
        return new Parts(this, sweep, seller, journal, payer, holds, risk);
    }

    Reply start(String run, Terms terms, long nowMs) {
        if (!open.containsKey(run) && finished.find(run) == null) {
            Sweep sweep = new Sweep(run, terms, new Progress());
            sweep.progress.accounts = accounts().size();
            sweep.startedMs = mayPostpone() ? nowMs : 0;
            sweep.awaitsRecovered = restoredAs != 0;
            open.put(run, sweep);
            fileIfOver(sweep);
        }
        return Verdict.OK;
    }

    Reply stop(String run) {
        Sweep sweep = open.get(run);
        if (sweep != null) {
            sweep.canceled = true;
            sweep.awaitsRecovered = restoredAs != 0;
            if (letsPartsWait() && !sweep.awaitsRecovered) {
                List.copyOf(sweep.divided.keySet())
                        .forEach(seller -> parts(sweep, seller).drop(Fate.CANCELED));
                cancelPostponed(sweep);
            }
            fileIfOver(sweep);
        }
        return Verdict.OK;
    }

    private void cancelPostponed(Sweep sweep) {
        for (String seller : sweep.postponed.sellers()) {
            skip(sweep, seller, Fate.CANCELED, sweep.postponed.of(seller));
            sweep.postponed.remove(seller);
        }
    }

    public boolean mustLearnOfRestore(long clusterId) {
        return restoredAs != clusterId && level.get().atLeast(FeatureLevel.V0_7);
    }

    Reply restored(long clusterId) {
        if (restoredAs != clusterId) {
            restoredAs = clusterId;
            open.values().forEach(sweep -> sweep.awaitsRecovered = true);
        }
        return Verdict.OK;
    }

    /**
     * Counts the lost cluster's payouts to the sellers whom the run will never reach, because it was canceled or their accounts were opened
     * after it was made again. Its summary would otherwise lack payouts that its list has. Nothing starts.
     */
    Reply countRecovered(String run, long nowMs, Effects effects) {
        Sweep sweep = open.get(run);
        if (sweep == null || !sweep.hasRecoveredToCount()) {
            return Verdict.OK;
        }
        List<SellerAccounts> accounts = accounts();
        for (int left = MAX_STEP_ACCOUNTS; left > 0 && sweep.progress.examined + sweep.recounted < accounts.size(); ) {
            SellerAccounts next = accounts.get(sweep.progress.examined + sweep.recounted++);
            left -= next.costOfReading();
            if (next.currency().equals(sweep.currency())) {
                parts(sweep, next.seller()).adoptAll(0, nowMs, effects);
            }
        }
        if (sweep.progress.examined + sweep.recounted == accounts.size()) {
            sweep.awaitsRecovered = false;
            List.copyOf(sweep.waiting).forEach(seller -> parts(sweep, seller).adoptOrGiveUp(nowMs, effects));
            for (String seller : sweep.postponed.sellers()) {
                if (parts(sweep, seller).adoptAll(0, nowMs, effects)) {
                    sweep.postponed.remove(seller);
                }
            }
            if (sweep.canceled) {
                cancelPostponed(sweep);
            }
            fileIfOver(sweep);
        }
        return Verdict.OK;
    }

    Reply advance(FinanceCommand.Advance step, long nowMs, Effects effects) {
        Sweep sweep = open.get(step.run());
        if (sweep == null || holds.stopAll()) {
            return Verdict.OK;
        }
        List<SellerAccounts> accounts = accounts();
        List<String> ready = step.elsewhere().gateways() == 0 ? List.of() : sweep.ready(step.shut(), step.maxPayouts());
        ready.forEach(seller -> parts(sweep, seller).resume(step, nowMs, effects));
        if (!sweep.canceled) {
            lowerPostponed(sweep, step, nowMs, effects);
        }
        int mostPending =
                sweep.progress.examined == step.from() ? sweep.pending.size() + step.maxPayouts() - ready.size() : 0;
        for (String seller : sweep.postponed.sellers()) {
            long amount = sweep.postponed.of(seller);
            if (!sweep.canceled
                    && sweep.pending.size() < mostPending
                    && (step.ceiling().isLifted() || sweep.fits(amount, step.ceiling()))) {
                sweep.postponed.remove(seller);
                SellerAccounts next = requireNonNull(journal.balances().find(seller, sweep.currency()));
                examine(sweep, next, Math.min(amount, dues.to(next, sweep.terms)), step, nowMs, effects);
            }
        }
        for (int left = MAX_STEP_ACCOUNTS;
                left > 0 && sweep.hasAccountsLeft() && sweep.pending.size() < mostPending; ) {
            SellerAccounts next = accounts.get(sweep.progress.examined);
            long amount = step.ceiling().isNone() ? 0 : dues.toStart(next, sweep.terms);
            boolean fits = amount == 0 || sweep.fits(amount, step.ceiling());
            if (fits
                    ? sweep.isShort(next.seller(), shortfall(sweep, next, step.elsewhere()))
                    : sweep.postponed.isFull()) {
                break;
            }
            sweep.progress.examined++;
            left -= next.costOfReading();
            if (fits) {
                examine(sweep, next, dues.to(next, sweep.terms), step, nowMs, effects);
            } else {
                sweep.postponed.put(next.seller(), amount);
            }
        }
        fileIfOver(sweep);
        return Verdict.OK;
    }

    /**
     * A seller may have been refunded, paid or held while they waited, and other runs leave their amount aside. Where they are too many
     * for one step, its time chooses among them.
     */
    private void lowerPostponed(Sweep sweep, FinanceCommand.Advance step, long nowMs, Effects effects) {
        List<String> sellers = sweep.postponed.sellers();
        for (int seen = 0, left = MAX_STEP_ACCOUNTS; seen < sellers.size() && left > 0; seen++) {
            String seller = sellers.get(Math.floorMod(nowMs + seen, sellers.size()));
            SellerAccounts accounts = requireNonNull(journal.balances().find(seller, sweep.currency()));
            left -= accounts.costOfReading();
            long saved = sweep.postponed.of(seller);
            // What is due leaves out all that is postponed. The seller keeps their place meanwhile.
            sweep.postponed.put(seller, 0);
            long due = Math.min(saved, dues.to(accounts, sweep.terms));
            if (due <= 0 || dues.barTo(seller, sweep.terms) != null) {
                sweep.postponed.remove(seller);
                examine(sweep, accounts, due, step, nowMs, effects);
            } else if (due > step.ceiling().later()) {
                sweep.postponed.remove(seller);
                skip(sweep, seller, Fate.INSUFFICIENT_FUNDS, due);
            } else {
                sweep.postponed.put(seller, due);
            }
        }
    }

    /** Whether a step would get anywhere, if its payouts may add up to this amount. */
    public boolean canAdvance(Sweep sweep, long amount) {
        return (sweep.postponed.size() > 0 && sweep.postponed.least() <= amount)
                || (sweep.hasAccountsLeft() && (!sweep.postponed.isFull() || affordable(sweep, amount, 1) > 0));
    }

    /** How many payouts the sweep's next step can start, up to {@code most}, before their sum would pass this amount. */
    public int affordable(Sweep sweep, long amount, int most) {
        int count = 0;
        long spare = amount;
        for (int row = sweep.progress.examined, left = MAX_STEP_ACCOUNTS;
                count < most && left > 0 && row < sweep.progress.accounts;
                row++) {
            SellerAccounts next = accounts().get(row);
            left -= next.costOfReading();
            long due = dues.toStart(next, sweep.terms);
            if (due > 0 && due > spare) {
                return count;
            }
            spare -= due;
            count += Long.signum(due);
        }
        return most;
    }

    /** What the shard must borrow before it can pay these accounts. An earlier run's parts for the seller would be taken over. */
    private List<Draw> shortfall(Sweep sweep, SellerAccounts accounts, Holdings elsewhere) {
        if (sweep.gateway().isRecorded()
                || elsewhere.gateways() == 0
                || !journal.gatewayFunds().hasAllowances()) {
            return List.of();
        }
        long amount = dues.toStart(accounts, sweep.terms);
        if (amount == 0) {
            return List.of();
        }
        Holdings funds = elsewhere.freeing(partsOf(accounts.seller(), sweep.currency()));
        GatewayChoice choice = journal.gatewaysFor(accounts.seller(), sweep.currency(), amount, funds);
        return choice.shortfall(choice.fewestDraws());
    }

    private void skip(Sweep sweep, String seller, Fate why, long amount) {
        sweep.progress.count(why, amount);
        note(sweep, new Unpaid(seller, why, amount));
    }

    private void examine(
            Sweep sweep,
            SellerAccounts accounts,
            long amount,
            FinanceCommand.Advance step,
            long nowMs,
            Effects effects) {
        String seller = accounts.seller();
        String id = Run.PAYOUT_PREFIX + sweep.run;
        if (letsPartsWait() && accounts.currency().equals(sweep.currency()) && payer.isUsed(Saga.key(seller, id))) {
            if (parts(sweep, seller).adoptAll(amount, nowMs, effects)) {
                return;
            }
            taken(Saga.key(seller, id)).add(out -> out.text(sweep.run));
        }
        if (amount == 0) {
            return;
        }
        Fate bar = parts(sweep, seller).barTo(id);
        if (bar != null) {
            skip(sweep, seller, bar, amount);
        } else {
            dividing(seller, sweep.currency()).forEach(earlier -> earlier.drop(Fate.LATER_RUN));
            long rest = letsPartsWait() && amount == Split.MAX_AMOUNT
                    ? risk.withdrawable(seller, sweep.currency())
                                    .min(MAX_LISTED)
                                    .longValueExact()
                            - amount
                    : 0;
            var planned = new Sweep.Divided(
                    id, draws(sweep, seller, amount, step.elsewhere()), rest, rest > 0 ? Fate.TOO_LARGE : Fate.PAID);
            parts(sweep, seller).start(planned, step.shut(), nowMs, effects);
            sweep.pending.add(seller);
            sweep.progress.count(Fate.PENDING, amount + rest);
        }
    }

    private List<Draw> draws(Sweep sweep, String seller, long amount, Holdings elsewhere) {
        if (sweep.gateway().isRecorded()
                || elsewhere.gateways() == 0
                || !level.get().atLeast(FeatureLevel.V0_5)) {
            return List.of(new Draw(sweep.gateway(), amount));
        }
        GatewayChoice choice = journal.gatewaysFor(seller, sweep.currency(), amount, elsewhere);
        return letsPartsWait() ? choice.fewestDraws() : choice.draws();
    }

    /** Must follow each outcome of any payout. */
    public void settled(Payout payout, long nowMs, Effects effects) {
        Sweep sweep = payout.isFinal() ? awaiting(payout) : null;
        if (sweep == null) {
            return;
        }
        sweep.withBank.remove(Saga.ownerOf(payout.key()));
        Parts parts = parts(sweep, Saga.ownerOf(payout.key()));
        if (payout.step().hasSucceeded()) {
            parts.paid(payout.amount(), nowMs, effects);
        } else {
            parts.end(Fate.DECLINED, payout.amount());
        }
    }

    public void noteIfWithBank(Payout payout) {
        Sweep sweep = payout.isWithBank() ? awaiting(payout) : null;
        if (sweep != null) {
            sweep.withBank.add(Saga.ownerOf(payout.key()));
        }
    }

    /** Must follow the start of a client's payout, which may have taken what a run had yet to pay. */
    public void follow(Payout payout) {
        if (letsPartsWait()) {
            dividing(Saga.ownerOf(payout.key()), payout.currency())
                    .forEach(parts -> parts.cut(parts.covered(payout.gateway())));
        }
    }

    /** A payout that a restore had forgotten turns out to have this one's id. Returns whether this one was a run's. */
    public boolean giveWay(Payout payout) {
        Sweep sweep = awaiting(payout);
        if (sweep != null) {
            parts(sweep, Saga.ownerOf(payout.key())).end(Fate.ID_TAKEN, payout.amount());
        }
        return sweep != null;
    }

    private @Nullable Sweep awaiting(Payout payout) {
        String id = Saga.idOf(payout.key());
        Sweep sweep = open.isEmpty() ? null : open.get(Run.ofPayout(id));
        return sweep != null && sweep.awaits(Saga.ownerOf(payout.key()), id) ? sweep : null;
    }

    private List<Parts> dividing(String seller, String currency) {
        return open.values().stream()
                .filter(sweep ->
                        sweep.divided.containsKey(seller) && sweep.currency().equals(currency))
                .map(sweep -> parts(sweep, seller))
                .toList();
    }

    /** Those that a run has yet to start, for which the gateways' funds are set aside. */
    public List<Draw> partsOf(String seller, String currency) {
        return dividing(seller, currency).stream()
                .flatMap(parts -> parts.sweep().partsOf(seller).later().stream())
                .toList();
    }

    void setAllAside() {
        open.values()
                .forEach(sweep -> sweep.divided.forEach(
                        (seller, planned) -> parts(sweep, seller).setAside(planned, 1)));
    }

    /** Whether the balance covers the amount only with such parts. */
    public boolean needsLaterParts(String seller, String currency, long amount) {
        BigInteger left =
                journal.sellerTotals(seller, currency).balance(Account.PAYABLE).subtract(BigInteger.valueOf(amount));
        return left.signum() >= 0 && left.compareTo(BigInteger.valueOf(Draw.sum(partsOf(seller, currency)))) < 0;
    }

    void end(Sweep sweep, String seller, Fate fate, long amount) {
        sweep.pending.remove(seller);
        sweep.withBank.remove(seller);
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

    /** Whether a run has found its id on this payout of a client's. Before 0.5, those named no key. */
    public boolean tookItsId(String payoutKey) {
        return taken(payoutKey).newest() != Trail.NONE;
    }

    private Trail taken(String payoutKey) {
        return Trail.named(history, "taken:" + payoutKey);
    }

    /** A trail of {@link Unpaid}. */
    Trail unpaidBy(String run) {
        return Trail.named(history, "unpaid:" + run);
    }

    private void fileIfOver(Sweep sweep) {
        if (!sweep.progress.over
                && !sweep.hasAccountsLeft()
                && !sweep.awaitsRecovered
                && sweep.pending.isEmpty()
                && sweep.postponed.size() == 0) {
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
        if (level.get().atLeast(FeatureLevel.V0_7)) {
            out.number(restoredAs);
        }
    }

    void load(Decoder in) {
        in.list(from -> Sweep.read(from, level.get())).forEach(sweep -> open.put(sweep.run, sweep));
        restoredAs = level.get().atLeast(FeatureLevel.V0_7) ? in.number() : 0;
    }
}
