package pay.tessaly.money.journal;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.GatewayNumber;

/**
 * One ledger shard's slice of the clearing account at each of several gateways, less its {@link Claims}. It
 * chooses a payout's gateway, and decides nothing else. It also keeps each gateway's account as posted. With one gateway it stays empty.
 */
public final class GatewayFunds implements Encodable {
    private static final int RECORDS_PER_STEP = 2000;

    /** Each is a read of the history. A refund, or a release of pending funds, often comes after the sale. */
    private static final int ENTRIES_TO_LOOK_BACK = 64;

    private static final int ENTRIES_BELOW_V0_6 = 8;

    private final ShardHistory history;
    private final Supplier<Map<String, Totals>> shardTotals;
    private FeatureLevel level = FeatureLevel.V0_2;

    /** What a shard below V0_6 chooses by. It misses refunds, and all that was pending when counting began. */
    private final Map<String, long[]> byCurrency = new TreeMap<>();

    /** Null until the first step of counting at V0_6. */
    private @Nullable Claims claims;

    private boolean hasMovedMisplaced;

    private final Loans loans = new Loans();

    private final GatewayTotals posted = new GatewayTotals();

    /** How many an owner's hash chooses among. It is 0 until counting begins. From then on each entry counts as it is posted. */
    private int gateways;

    /** The entries between these two positions were posted before that, and have yet to be counted. */
    private long oldFrom;

    private long oldEnd;

    GatewayFunds(ShardHistory history, Supplier<Map<String, Totals>> shardTotals) {
        this.history = history;
        this.shardTotals = shardTotals;
    }

    void upgrade(FeatureLevel next) {
        level = next;
    }

    public boolean hasCountedAll() {
        return gateways > 0 && oldFrom >= oldEnd && (claims != null || !level.atLeast(FeatureLevel.V0_6));
    }

    /** Whether {@link #move} is due. */
    public boolean mayHaveMisplaced() {
        return gateways > 1 && !hasMovedMisplaced && level.atLeast(FeatureLevel.V0_6);
    }

    /** Whether {@link #in} is right. In a cluster that began with one gateway, what is yet to be counted is all at that one. */
    public boolean isKnown() {
        return (claims != null && gateways == 1) || isSorted();
    }

    private boolean isSorted() {
        return hasCountedAll() && !mayHaveMisplaced();
    }

    /** Only the first call counts. */
    public void move(List<Misplaced> all) {
        if (mayHaveMisplaced()) {
            hasMovedMisplaced = true;
            for (Misplaced each : all) {
                posted.at(each.currency(), 0).takeBack(each.posting());
                posted.at(each.currency(), each.place()).post(each.posting());
            }
        }
    }

    /** Returns whether claims count from now on. The caller must then tell again of all that is set aside or on its way. */
    public boolean startClaims() {
        if (claims != null || !level.atLeast(FeatureLevel.V0_6)) {
            return false;
        }
        claims = new Claims();
        byCurrency.clear();
        return true;
    }

    /** Begins to count. Below V0_7 it also counts some more of the entries from before the first such call. */
    public void countOld(int gatewayCount) {
        if (gateways == 0) {
            gateways = gatewayCount;
            oldEnd = history.end();
            oldFrom = shardTotals.get().isEmpty() && leaderCounts() ? oldEnd : oldFrom;
        }
        if (!leaderCounts()) {
            oldFrom = readOld(this::count);
        }
    }

    /** From V0_7 the old entries may have left the disk. So the leader reads them, and a command brings only their sums. */
    private boolean leaderCounts() {
        return level.atLeast(FeatureLevel.V0_7);
    }

    /** Gives the next of the old entries, and returns where those after them start. */
    private long readOld(Consumer<Entry> action) {
        int[] left = {RECORDS_PER_STEP};
        long[] next = {oldFrom};
        EntryScan scan = new EntryScan(history);
        history.scan(oldFrom, item -> {
            if (item.position() < oldEnd && EntryRecord.isEntry(item)) {
                action.accept(scan.read(item).entry());
            }
            next[0] = item.next();
            return --left[0] > 0 && next[0] < oldEnd;
        });
        return left[0] > 0 ? oldEnd : next[0];
    }

    /**
     * For the leader: the sums of the next old entries, or null if {@link #countOld} is due instead.
     *
     * @throws pay.tessaly.base.Evicted if they have yet to be fetched
     */
    public @Nullable OldSums sumOld() {
        if (!leaderCounts() || claims == null) {
            return null;
        }
        var sums = new GatewayTotals();
        long next = readOld(entry -> {
            if (entry.changeOf(Account.CLEARING) != 0) {
                sums.at(entry.currency(), placeOf(entry, gateways).orElse(0)).post(entry);
            }
        });
        return new OldSums(oldFrom, next, sums);
    }

    /** Sums that a leader has proposed twice count once. */
    public void add(OldSums old) {
        if (old.from() == oldFrom && oldFrom < oldEnd) {
            posted.add(old.sums());
            oldFrom = old.next();
        }
    }

    private void count(Entry entry) {
        long change = -entry.changeOf(Account.CLEARING);
        if (change != 0) {
            OptionalInt place = placeOf(entry, gateways);
            if (claims == null && place.isPresent()) {
                add(entry.currency(), place.getAsInt(), change);
            }
            posted.at(entry.currency(), place.orElse(0)).post(entry);
        }
    }

    void post(Entry entry, SellerAccounts seller) {
        if (gateways > 0) {
            count(entry);
            if (entry.kind() == EntryKind.SALE && storesHomes()) {
                seller.setHome(placeOf(entry, gateways).orElse(-1) + 1);
            }
        }
        if (claims != null) {
            claims.count(entry, placeOf(entry, gateways).orElse(0));
        }
    }

    /** Names the gateway of a payment from before V0_5, which only a hash tells, so that no reader of the entry need work it out. */
    public Entry named(Entry entry) {
        return gateways > 1
                        && claims != null
                        && !entry.origin().gateway().isRecorded()
                        && !entry.checkout().isEmpty()
                ? entry.at(GatewayNumber.usualFor(entry.checkout(), gateways))
                : entry;
    }

    /** Empty for a fee, bank transfer or break that names neither its gateway nor an owner. */
    public static OptionalInt placeOf(Entry entry, int gateways) {
        GatewayNumber gateway = entry.origin().gateway();
        String owner = entry.checkout().isEmpty() ? entry.seller() : entry.checkout();
        return owner.isEmpty() && !gateway.isRecorded()
                ? OptionalInt.empty()
                : OptionalInt.of(gateway.place(owner, gateways));
    }

    /** A payout tells its amount when it begins, and the opposite when it ends. */
    public void send(GatewayNumber gateway, String seller, String currency, long amount) {
        if (claims == null) {
            setAside(gateway, currency, amount);
        } else {
            claims.moveFromFirst(currency, gateway.place(seller, gateways), amount);
        }
    }

    /** Likewise for a payout that a run has yet to start. */
    public void setAside(GatewayNumber gateway, String currency, long amount) {
        if (claims != null) {
            claims.add(currency, gateway.number() - 1, amount);
        } else if (gateway.isRecorded()) {
            add(currency, gateway.number() - 1, -amount);
        }
    }

    private void add(String currency, int place, long amount) {
        long[] known = byCurrency.getOrDefault(currency, new long[0]);
        long[] held = place < known.length ? known : Arrays.copyOf(known, place + 1);
        held[place] += amount;
        byCurrency.put(currency, held);
    }

    public Holdings in(String currency) {
        return claims == null ? counted(currency) : unclaimed(currency, claims.in(currency));
    }

    private Holdings unclaimed(String currency, Holdings claimed) {
        List<Totals> accounts = posted.in(currency);
        long[] held = new long[Math.max(1, Math.max(accounts.size(), claimed.gateways()))];
        held[0] = available(shardTotals.get().getOrDefault(currency, Totals.ofAllAccounts()))
                .longValue();
        for (int place = 1; place < accounts.size(); place++) {
            held[place] = -accounts.get(place).balance(Account.CLEARING).longValue();
            held[0] -= held[place];
        }
        return new Holdings(IntStream.range(0, held.length)
                .mapToObj(place -> held[place] - claimed.at(place))
                .toList());
    }

    /** What all gateways hold, less the payouts and refunds that are under way. */
    public static BigInteger available(Totals totals) {
        return Stream.of(Account.CLEARING, Account.IN_TRANSIT, Account.REFUNDS_DUE)
                .map(totals::balance)
                .reduce(BigInteger.ZERO, BigInteger::add)
                .negate();
    }

    private Holdings counted(String currency) {
        long[] held = byCurrency.get(currency);
        return held == null
                ? Holdings.NONE
                : new Holdings(Arrays.stream(held).boxed().toList());
    }

    /** Gives whether all is counted, and then the totals of each gateway's entries, by its place. */
    public Encodable postedIn(String currency) {
        return out -> out.flag(isSorted()).list(posted.in(currency), Totals::write);
    }

    GatewayChoice choice(SellerAccounts seller, long amount, Holdings elsewhere) {
        Holdings slice = in(seller.currency());
        Holdings allowance = hasAllowances() ? loans.allowance(seller.currency(), slice) : null;
        return new GatewayChoice(slice, allowance, elsewhere, homeOf(seller), amount);
    }

    public boolean hasAllowances() {
        return level.atLeast(FeatureLevel.V0_7);
    }

    public Loans loans() {
        return loans;
    }

    /** Returns the total that it has now lent to that shard. */
    public long lend(String currency, Loans.Total asked) {
        return loans.lend(
                currency,
                asked,
                isKnown() ? loans.allowance(currency, in(currency)).at(asked.place()) : 0);
    }

    /** Its slice names no gateway until it is known, and the shard has allowances. */
    public ShardFunds tell(String currency, long clusterId, @Nullable SellerAccounts seller, List<Draw> setAside) {
        Holdings slice = isKnown() && hasAllowances() ? in(currency) : Holdings.NONE;
        return new ShardFunds(
                slice,
                loans.allowance(currency, slice),
                loans.areOfAnotherThan(clusterId),
                loans.lentIn(currency),
                loans.borrowedIn(currency),
                homeOf(seller),
                seller == null ? 0 : payableTo(seller),
                setAside);
    }

    private static long payableTo(SellerAccounts seller) {
        return seller.totals()
                .balance(Account.PAYABLE)
                .max(BigInteger.ZERO)
                .min(BigInteger.valueOf(Long.MAX_VALUE))
                .longValueExact();
    }

    /** See {@link GatewayChoice#home}. */
    public int homeOf(@Nullable SellerAccounts seller) {
        if (seller != null && storesHomes()) {
            // All that a cluster had sold before it got a second gateway was sold at the first.
            return seller.home() == 0 && gateways == 1 ? 0 : seller.home() - 1;
        }
        Entry sale = seller == null ? null : latestSale(seller);
        return sale == null ? -1 : placeOf(sale, Math.max(1, gateways)).orElse(-1);
    }

    /** From V0_7 a seller's last entries may have left the disk, and a payout must not wait for them. */
    private boolean storesHomes() {
        return level.atLeast(FeatureLevel.V0_7);
    }

    private @Nullable Entry latestSale(SellerAccounts seller) {
        long position = seller.lastPosition();
        int most = level.atLeast(FeatureLevel.V0_6) ? ENTRIES_TO_LOOK_BACK : ENTRIES_BELOW_V0_6;
        for (long left = Math.min(seller.entries(), most); left > 0; left--) {
            PostedEntry posted = PlacedEntry.at(history, position).posted();
            if (posted.entry().kind() == EntryKind.SALE) {
                return posted.entry();
            }
            position -= posted.backBytes();
        }
        return null;
    }

    @Override
    public void write(Encoder out) {
        out.number(gateways).number(oldFrom).number(oldEnd);
        out.list(byCurrency.keySet(), (currency, to) -> in(currency).write(to.text(currency)));
        posted.write(out);
        if (level.atLeast(FeatureLevel.V0_6)) {
            out.flag(hasMovedMisplaced).flag(claims != null);
            if (claims != null) {
                claims.write(out);
            }
        }
        if (hasAllowances()) {
            loans.write(out);
        }
    }

    public void load(Decoder in) {
        gateways = in.count();
        oldFrom = in.number();
        oldEnd = in.number();
        for (int left = in.count(); left > 0; left--) {
            byCurrency.put(
                    in.text(),
                    Holdings.read(in).byPlace().stream()
                            .mapToLong(Long::longValue)
                            .toArray());
        }
        posted.load(in);
        if (level.atLeast(FeatureLevel.V0_6)) {
            hasMovedMisplaced = in.flag();
            claims = in.flag() ? Claims.read(in) : null;
        }
        if (hasAllowances()) {
            loans.load(in);
        }
    }
}
