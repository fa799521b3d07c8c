package pay.tessaly.money.finance;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.journal.SellerAccounts;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.pending.Funds;
import pay.tessaly.money.pending.PendingFunds;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/**
 * The rolling reserves of one shard's sellers. A share of what a sale makes payable moves to the seller's own reserve account in
 * the same command, so no payout sees it in between, and no row is shared.
 *
 * <p>Nothing is stored about a single sale, until it has a {@link LegStory}. Money leaves a reserve in the order that it came, so what is due is all that the account
 * had been credited one period ago, less all that has left it since. Each look at a reserve notes its credits in a trail, since the
 * entries of that time may have left the disk.
 */
public final class Reserves implements Encodable {
    /** Each takes about 200 bytes of memory. */
    public static final int MAX_SELLERS = 100_000;

    /** A reserve that is being credited is looked at this many times in its period, within the bounds below. So no release is more than a day late. */
    private static final int LOOKS_A_PERIOD = 30;

    /** A step reads about so many small records, which takes a millisecond or two. */
    private static final int READS_A_STEP = 2048;

    /** Beside those of its trail. */
    private static final int READS_A_LOOK = 8;

    /** Below V0_8 a step counts sellers, and each may read a few hundred records. */
    private static final int OLD_LOOKS_A_STEP = 2;

    private static final long MIN_PAUSE_MS = 1000;
    private static final long MAX_PAUSE_MS = 24 * 3_600_000L;
    private static final long NEVER = Long.MAX_VALUE;
    private static final BigInteger MAX_AMOUNT = BigInteger.valueOf(Split.MAX_AMOUNT);

    /** @param dueMs when it is next looked at, or {@link #NEVER} while it is empty */
    private record Plan(String seller, int bps, long periodMs, long dueMs) {
        long pauseMs() {
            return Math.clamp(periodMs / LOOKS_A_PERIOD, MIN_PAUSE_MS, MAX_PAUSE_MS);
        }
    }

    /** All that a reserve had been credited by a time. */
    private record Credits(long atMs, BigInteger sum) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.number(atMs).bytes(sum.toByteArray());
        }

        static Credits read(Decoder in) {
            return new Credits(in.number(), in.bigInteger());
        }
    }

    private final ShardHistory history;
    private final Supplier<FeatureLevel> level;
    private final Journal journal;
    private final LegStories stories;
    private final ReserveRecovery recovery;
    private final Map<String, Plan> plans = new LinkedHashMap<>();
    private final NavigableSet<Plan> byTime =
            new TreeSet<>(Comparator.comparingLong(Plan::dueMs).thenComparing(Plan::seller));

    /** For each seller with a plan, when its reserves were last credited. */
    private final Object2LongMap<String> lastHeldMs = new Object2LongOpenHashMap<>();

    /** Only within one command. */
    private final List<Funds> released = new ArrayList<>();

    /** Only within one command. */
    private int notesRead;

    Reserves(ShardHistory history, Supplier<FeatureLevel> level, Journal journal, ReserveRecovery recovery) {
        this.level = level;
        this.recovery = recovery;
        stories = new LegStories(history);
        this.history = history;
        this.journal = journal;
    }

    /** New terms hold for what is in the reserve already. Returns false, with nothing changed, if the shard has no room. */
    boolean follow(String seller, SellerTerms terms, long nowMs) {
        boolean isKnown = plans.containsKey(seller);
        if (!isKnown && terms.reserveMs() > 0 && plans.size() >= MAX_SELLERS) {
            return false;
        }
        if (terms.reserveBps() != (isKnown ? bpsOf(seller) : 0)) {
            recovery.noteNewRate(seller, nowMs);
        }
        if (isKnown && terms.reserveMs() > requireNonNull(plans.get(seller)).periodMs) {
            recovery.noteLongerPeriod(seller, nowMs);
        }
        if (isKnown || terms.reserveMs() > 0) {
            put(new Plan(seller, terms.reserveBps(), terms.reserveMs(), isKnown ? nowMs : NEVER));
        }
        return true;
    }

    private void put(Plan plan) {
        Plan before = plans.put(plan.seller, plan);
        if (before != null) {
            byTime.remove(before);
        }
        if (plan.dueMs != NEVER) {
            byTime.add(plan);
        }
    }

    /** Whether an entry from a checkout shard must go through {@link #post}. */
    public boolean concern(Entry entry) {
        return !plans.isEmpty()
                && plans.containsKey(entry.seller())
                && !entry.kind().isAboutBreak();
    }

    /** @param posting posts the entry */
    public void post(Entry entry, PendingFunds pending, long nowMs, Runnable posting) {
        String seller = entry.seller();
        String currency = entry.currency();
        boolean isSale = entry.kind() == EntryKind.SALE;
        LegStory story =
                hasNewRules() && !isSale && entry.changeOf(Account.PAYABLE) != 0 ? storyBefore(entry, pending) : null;
        BigInteger before = balance(seller, currency, Account.PAYABLE);
        recovery.open(seller, currency);
        posting.run();
        long change =
                balance(seller, currency, Account.PAYABLE).subtract(before).longValueExact();
        if (change != 0) {
            recovery.note(seller, currency, nowMs, reserve -> {
                reserve.note(entry.checkout(), change);
                if (entry.isRecovered()) {
                    reserve.noteRecovered();
                }
            });
        }
        if (isSale && change > 0) {
            recovery.noteProceeds(seller, nowMs);
        } else if (!isSale && entry.changeOf(Account.PAYABLE) < 0) {
            recovery.noteDebit(legOf(entry), entry.isRecovered(), nowMs);
        }
        if (hasNewRules() && entry.deferral() != null && change != 0 && pending.pendingAfter(entry) != null) {
            // What the sale made payable only covers the debits that came ahead of it.
            story = storyBefore(entry, pending);
        }
        if (story != null) {
            continueStory(story, entry, pending.pendingAfter(entry), change, nowMs);
        } else if (isSale) {
            holdShare(seller, currency, entry.checkout(), change, nowMs);
        } else if (change != 0) {
            followBySum(entry, change, nowMs);
        }
    }

    /** Must come before a change by hand that lowers the payable balance or ends a debt. */
    void noteDebt(String seller, String currency, long nowMs) {
        if (plans.containsKey(seller)) {
            recovery.note(seller, currency, nowMs, RecoveredReserve::noteDebt);
        }
    }

    /** Must come before any other change that may raise the payable balance, and so repay a debt in the place of a lost sale. */
    public void noteCredit(String seller, String currency, long nowMs) {
        if (plans.containsKey(seller)) {
            recovery.note(seller, currency, nowMs, reserve -> reserve.note(RecoveredReserve.NO_CHECKOUT, 0));
        }
    }

    /** @param posting reserves a payout that a lost cluster made, whatever the balance */
    public void postLostPayout(String seller, String currency, long amount, long nowMs, Runnable posting) {
        if (!plans.containsKey(seller)) {
            posting.run();
            return;
        }
        recovery.open(seller, currency);
        posting.run();
        long owed = atMost(amount, balance(seller, currency, Account.PAYABLE).negate());
        long lack = atMost(owed, balance(seller, currency, Account.RESERVE));
        long back = recovery.change(seller, currency, nowMs, reserve -> reserve.noteLostPayout(amount, lack));
        move(EntryKind.RESERVE_RELEASED, seller, currency, "", back, nowMs);
    }

    /** Takes the shares that have waited because of lost payouts. It must follow whatever raises the payable balance. */
    public void catchUp(String seller, String currency, long nowMs) {
        if (recovery.progress().isUnderWay() && plans.containsKey(seller)) {
            long amount = recovery.change(seller, currency, nowMs, reserve -> {
                long covered = atMost(reserve.waiting(), balance(seller, currency, Account.PAYABLE));
                reserve.noteCaughtUp(covered);
                return covered;
            });
            credit(EntryKind.RESERVE_HELD, seller, currency, "", amount, nowMs);
        }
    }

    /** Older logs are replayed by the rules of V0_7. */
    private boolean hasNewRules() {
        return level.get().atLeast(FeatureLevel.V0_8);
    }

    private LegStory storyBefore(Entry entry, PendingFunds pending) {
        return stories.findOrRebuild(legOf(entry), bpsOf(entry.seller()), () -> pending.before(entry));
    }

    /**
     * Moves the difference that the entry makes to its leg's story.
     *
     * @param funds null unless the leg's are pending
     * @param change of the payable balance, which leaves out whatever those took or covered
     */
    private void continueStory(LegStory before, Entry entry, @Nullable Funds funds, long change, long nowMs) {
        String seller = entry.seller();
        String currency = entry.currency();
        var forgone = new ForgoneShares(history, seller, currency);
        long reserve = atMost(Split.MAX_AMOUNT, balance(seller, currency, Account.RESERVE));
        long earned = entry.kind() == EntryKind.SALE ? 0 : entry.changeOf(Account.PAYABLE);
        LegStory after = earned == 0 ? before : before.after(entry, reserve, forgone.total());
        after = funds == null ? after : after.pending(funds.earned());
        stories.save(legOf(entry), after);
        long more = after.effect() - before.effect();
        if (change < 0) {
            move(EntryKind.RESERVE_DRAWN, seller, currency, entry.checkout(), Math.min(-more, reserve), nowMs);
        } else {
            more += forgone.take(before.forgoneBefore(entry.transfer(), earned), change - more);
            hold(EntryKind.RESERVE_RESTORED, seller, currency, entry.checkout(), more, nowMs);
        }
    }

    /** The rule of V0_7, by which its logs are replayed. */
    private void followBySum(Entry entry, long change, long nowMs) {
        String seller = entry.seller();
        String currency = entry.currency();
        if (change < 0) {
            long drawn = atMost(-change, balance(seller, currency, Account.RESERVE));
            move(EntryKind.RESERVE_DRAWN, seller, currency, entry.checkout(), drawn, nowMs);
            stories.countDrawn(legOf(entry), drawn);
        } else {
            long back = Math.min(change, stories.drawnFor(legOf(entry)));
            hold(EntryKind.RESERVE_RESTORED, seller, currency, entry.checkout(), back, nowMs);
            stories.countDrawn(legOf(entry), -back);
        }
    }

    private static LegId legOf(Entry entry) {
        return new LegId(entry.checkout(), entry.seller());
    }

    /** A leg's pending funds are being released. {@link #holdReleased} must follow once their entries are posted. */
    public void noteRelease(Funds funds) {
        if (!plans.isEmpty() && plans.containsKey(funds.seller())) {
            recovery.open(funds.seller(), funds.currency());
            released.add(funds);
        }
    }

    public void holdReleased(long nowMs) {
        for (Funds funds : released) {
            recovery.note(
                    funds.seller(), funds.currency(), nowMs, reserve -> reserve.note(funds.checkout(), funds.amount()));
            recovery.noteProceeds(funds.seller(), nowMs);
            recovery.noteRelease(funds.leg(), nowMs);
            LegStory story = hasNewRules() ? stories.find(funds.leg()) : null;
            if (story != null) {
                long forgone = new ForgoneShares(history, funds.seller(), funds.currency()).total();
                stories.save(funds.leg(), story.released(bpsOf(funds.seller()), forgone));
            }
            holdShare(funds.seller(), funds.currency(), funds.checkout(), funds.amount(), nowMs);
        }
        released.clear();
    }

    /** What {@link #holdReleased} would take of these pending funds now. */
    public long shareOfRelease(String seller, String currency, long proceeds) {
        return plans.containsKey(seller)
                ? atMost(
                        SellerTerms.share(proceeds, bpsOf(seller)),
                        balance(seller, currency, Account.PAYABLE).add(BigInteger.valueOf(proceeds)))
                : 0;
    }

    private int bpsOf(String seller) {
        return requireNonNull(plans.get(seller)).bps;
    }

    private void holdShare(String seller, String currency, String checkout, long proceeds, long nowMs) {
        hold(EntryKind.RESERVE_HELD, seller, currency, checkout, SellerTerms.share(proceeds, bpsOf(seller)), nowMs);
    }

    /** A debt is repaid first, so a reserve never makes one. */
    private void hold(EntryKind kind, String seller, String currency, String checkout, long wanted, long nowMs) {
        long amount = atMost(wanted, balance(seller, currency, Account.PAYABLE));
        long lacking = Math.max(0, wanted - amount);
        long waiting = recovery.change(seller, currency, nowMs, reserve -> reserve.noteShare(amount, lacking));
        credit(kind, seller, currency, checkout, amount, nowMs);
        if (hasNewRules()) {
            new ForgoneShares(history, seller, currency).add(lacking - waiting);
        }
        catchUp(seller, currency, nowMs);
    }

    private void credit(EntryKind kind, String seller, String currency, String checkout, long amount, long nowMs) {
        move(kind, seller, currency, checkout, amount, nowMs);
        Plan plan = requireNonNull(plans.get(seller));
        if (amount > 0) {
            lastHeldMs.put(seller, journal.closedBeforeMs());
        }
        if (amount > 0 && plan.dueMs == NEVER) {
            noteCredits(seller, currency);
            put(new Plan(seller, plan.bps, plan.periodMs, nowMs + Math.min(plan.periodMs, plan.pauseMs())));
        } else if (amount > 0 && plan.dueMs > nowMs + plan.pauseMs() && hasNewRules()) {
            put(new Plan(seller, plan.bps, plan.periodMs, nowMs + plan.pauseMs()));
        }
    }

    /** The earliest time at which a reserve is to be looked at. A restore's lost debits draw first, which leaves it the most. */
    public long nextDueMs() {
        return byTime.isEmpty() || recovery.progress().mayBringDebits() ? NEVER : byTime.first().dueMs;
    }

    public FinanceCommand nextStep() {
        return new FinanceCommand.ReleaseReserves(hasNewRules() ? READS_A_STEP : OLD_LOOKS_A_STEP);
    }

    /** @param limit see {@link #nextStep} */
    Reply releaseDue(int limit, long nowMs) {
        for (int left = limit; left > 0 && nextDueMs() <= nowMs; left -= hasNewRules() ? READS_A_LOOK + notesRead : 1) {
            notesRead = 0;
            Plan plan = byTime.removeFirst();
            long nextMs = NEVER;
            for (SellerAccounts accounts : journal.balances().of(plan.seller)) {
                nextMs = Math.min(nextMs, release(plan, accounts.currency(), nowMs));
            }
            if (nextMs != NEVER || plan.periodMs > 0) {
                put(new Plan(plan.seller, plan.bps, plan.periodMs, nextMs));
            } else {
                plans.remove(plan.seller);
                lastHeldMs.removeLong(plan.seller);
            }
            journal.balances().of(plan.seller).forEach(accounts -> catchUp(plan.seller, accounts.currency(), nowMs));
        }
        return Verdict.OK;
    }

    /** Returns when to look again, which is {@link #NEVER} if nothing is left in the reserve. */
    private long release(Plan plan, String currency, long nowMs) {
        if (balance(plan.seller, currency, Account.RESERVE).signum() == 0) {
            return NEVER;
        }
        noteCredits(plan.seller, currency);
        BigInteger left = journal.sellerTotals(plan.seller, currency).debits(Account.RESERVE);
        // Until more is held, nothing can happen before the oldest credits are due.
        long nextMs = hasNewRules() ? NEVER : nowMs + plan.pauseMs();
        for (Credits noted : creditsOf(plan.seller, currency).newestFirst(Credits::read)) {
            notesRead++;
            long dueMs = plan.periodMs == 0 ? nowMs : noted.atMs + plan.periodMs;
            if (dueMs <= nowMs || noted.sum.compareTo(left) <= 0) {
                long due = atMost(Split.MAX_AMOUNT, noted.sum.subtract(left));
                recovery.note(plan.seller, currency, nowMs, reserve -> reserve.noteRelease(due));
                move(EntryKind.RESERVE_RELEASED, plan.seller, currency, "", due, nowMs);
                nextMs = due == Split.MAX_AMOUNT ? Math.min(nextMs, nowMs + plan.pauseMs()) : nextMs;
                break;
            }
            nextMs = Math.min(nextMs, dueMs);
        }
        return balance(plan.seller, currency, Account.RESERVE).signum() > 0 ? nextMs : NEVER;
    }

    private void noteCredits(String seller, String currency) {
        Trail trail = creditsOf(seller, currency);
        BigInteger sum = journal.sellerTotals(seller, currency).credits(Account.RESERVE);
        Iterator<Credits> earlier = trail.newestFirst(Credits::read).iterator();
        if (!earlier.hasNext() || !earlier.next().sum.equals(sum)) {
            trail.add(new Credits(lastHeldMs.getLong(seller), sum));
        }
    }

    private Trail creditsOf(String seller, String currency) {
        return Trail.named(history, "reserve:" + currency + ':' + seller);
    }

    private BigInteger balance(String seller, String currency, Account account) {
        return journal.sellerTotals(seller, currency).balance(account);
    }

    private static long atMost(long amount, BigInteger available) {
        return Math.clamp(
                amount, 0, available.max(BigInteger.ZERO).min(MAX_AMOUNT).longValueExact());
    }

    /** The checkout stands in the place of a transfer's id. As the entry's own, it would cost an index key for each sale. */
    private void move(EntryKind kind, String seller, String currency, String checkout, long amount, long nowMs) {
        if (amount > 0) {
            journal.post(new Entry(kind, seller, currency, Split.whole(amount), "", checkout, ""), nowMs);
        }
    }

    @Override
    public void write(Encoder out) {
        out.list(
                plans.values(),
                (plan, to) -> to.text(plan.seller)
                        .number(plan.bps)
                        .number(plan.periodMs)
                        .number(plan.dueMs)
                        .number(lastHeldMs.getLong(plan.seller)));
    }

    void load(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            var plan = new Plan(in.text(), in.count(), in.number(), in.number());
            put(plan);
            lastHeldMs.put(plan.seller, in.number());
        }
    }
}
