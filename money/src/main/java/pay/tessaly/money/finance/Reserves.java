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
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.SellerAccounts;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.pending.Funds;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * The rolling reserves of one shard's sellers. A share of what a sale makes payable moves to the seller's own reserve account in
 * the same command, so no payout sees it in between, and no row is shared.
 *
 * <p>Nothing is stored about a single sale. Money leaves a reserve in the order that it came, so what is due is all that the account
 * had been credited one period ago, less all that has left it since. Each look at a reserve notes its credits in a trail, since the
 * entries of that time may have left the disk.
 */
public final class Reserves implements Encodable {
    /** Each takes about 200 bytes of memory. */
    public static final int MAX_SELLERS = 100_000;

    /** A reserve is looked at this many times in its period, within the bounds below. So no release is more than a day late. */
    private static final int LOOKS_A_PERIOD = 30;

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
    private final Journal journal;
    private final Map<String, Plan> plans = new LinkedHashMap<>();
    private final NavigableSet<Plan> byTime =
            new TreeSet<>(Comparator.comparingLong(Plan::dueMs).thenComparing(Plan::seller));

    /** For each seller with a plan, when its reserves were last credited. */
    private final Object2LongMap<String> lastHeldMs = new Object2LongOpenHashMap<>();

    /** Only within one command. */
    private final List<Funds> released = new ArrayList<>();

    Reserves(ShardHistory history, Journal journal) {
        this.history = history;
        this.journal = journal;
    }

    /** New terms hold for what is in the reserve already. Returns false, with nothing changed, if the shard has no room. */
    boolean follow(String seller, SellerTerms terms, long nowMs) {
        boolean isKnown = plans.containsKey(seller);
        if (!isKnown && terms.reserveMs() > 0 && plans.size() >= MAX_SELLERS) {
            return false;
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

    /**
     * Goes by what the entry does to the payable balance, and so leaves out whatever pending funds take or cover.
     *
     * @param posting posts the entry
     */
    public void post(Entry entry, long nowMs, Runnable posting) {
        String seller = entry.seller();
        String currency = entry.currency();
        BigInteger before = balance(seller, currency, Account.PAYABLE);
        posting.run();
        long change =
                balance(seller, currency, Account.PAYABLE).subtract(before).longValueExact();
        if (entry.kind() == EntryKind.SALE) {
            holdShare(seller, currency, entry.checkout(), change, nowMs);
        } else if (change < 0) {
            long drawn = atMost(-change, balance(seller, currency, Account.RESERVE));
            move(EntryKind.RESERVE_DRAWN, seller, currency, entry.checkout(), drawn, nowMs);
            countDrawn(entry, drawn);
        } else if (change > 0) {
            // A refund that fails, or a dispute that is won, would otherwise turn the reserve into payable money.
            long back = Math.min(change, drawnFor(entry));
            hold(EntryKind.RESERVE_RESTORED, seller, currency, entry.checkout(), back, nowMs);
            countDrawn(entry, -back);
        }
    }

    private long drawnFor(Entry entry) {
        ShardHistory.Item item = history.find(keyOfDrawn(entry));
        return item == null ? 0 : item.value().number();
    }

    private void countDrawn(Entry entry, long more) {
        if (more != 0) {
            long total = drawnFor(entry) + more;
            history.append(Stored.RESERVE_DRAWN, keyOfDrawn(entry), out -> out.number(total));
        }
    }

    private static String keyOfDrawn(Entry entry) {
        return "^drawn:" + Saga.key(entry.checkout(), entry.seller());
    }

    /** A leg's pending funds are being released. {@link #holdReleased} must follow once their entries are posted. */
    public void noteRelease(Funds funds) {
        if (!plans.isEmpty() && plans.containsKey(funds.seller())) {
            released.add(funds);
        }
    }

    public void holdReleased(long nowMs) {
        released.forEach(funds -> holdShare(funds.seller(), funds.currency(), funds.checkout(), funds.amount(), nowMs));
        released.clear();
    }

    private void holdShare(String seller, String currency, String checkout, long proceeds, long nowMs) {
        long share = proceeds * requireNonNull(plans.get(seller)).bps / SellerTerms.WHOLE_BPS;
        hold(EntryKind.RESERVE_HELD, seller, currency, checkout, share, nowMs);
    }

    /** A debt is repaid first, so a reserve never makes one. */
    private void hold(EntryKind kind, String seller, String currency, String checkout, long wanted, long nowMs) {
        long amount = atMost(wanted, balance(seller, currency, Account.PAYABLE));
        move(kind, seller, currency, checkout, amount, nowMs);
        Plan plan = requireNonNull(plans.get(seller));
        if (amount > 0) {
            lastHeldMs.put(seller, journal.closedBeforeMs());
        }
        if (amount > 0 && plan.dueMs == NEVER) {
            noteCredits(seller, currency);
            put(new Plan(seller, plan.bps, plan.periodMs, nowMs + Math.min(plan.periodMs, plan.pauseMs())));
        }
    }

    /** The earliest time at which a reserve is to be looked at. */
    public long nextDueMs() {
        return byTime.isEmpty() ? NEVER : byTime.first().dueMs;
    }

    /** Looks at so many sellers at most. */
    Reply releaseDue(int limit, long nowMs) {
        for (int left = limit; left > 0 && nextDueMs() <= nowMs; left--) {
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
        long nextMs = nowMs + plan.pauseMs();
        for (Credits noted : creditsOf(plan.seller, currency).newestFirst(Credits::read)) {
            long dueMs = plan.periodMs == 0 ? nowMs : noted.atMs + plan.periodMs;
            if (dueMs <= nowMs || noted.sum.compareTo(left) <= 0) {
                long due = atMost(Split.MAX_AMOUNT, noted.sum.subtract(left));
                move(EntryKind.RESERVE_RELEASED, plan.seller, currency, "", due, nowMs);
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
