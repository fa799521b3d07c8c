package pay.tessaly.money.journal;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/** One shard's entries, and the balances that they add up to. Posting is the only way to change either. */
public final class Journal implements Encodable {
    private final ShardHistory history;
    private final Chain chain = new Chain();
    private final Balances balances;
    private final Days days;
    private final TimeMarks marks;
    private final QuarterHours quarterHours;
    private final GatewayFunds gatewayFunds;
    private boolean marksTimes;
    private boolean countsTurnover;
    private boolean shortensRecords;
    private long lastPostedAtMs;
    private long floorMs;

    public Journal(ShardHistory history, int accountsInMemory) {
        balances = new Balances(history, accountsInMemory);
        this.history = history;
        days = new Days(history);
        gatewayFunds = new GatewayFunds(history, this::shardTotals);
        marks = new TimeMarks(history);
        quarterHours = new QuarterHours(history, this);
    }

    public void upgrade(FeatureLevel level) {
        balances.upgrade(level);
        gatewayFunds.upgrade(level);
        countsTurnover = level.atLeast(FeatureLevel.V0_5);
        marksTimes = level.atLeast(FeatureLevel.V0_3);
        shortensRecords = level.atLeast(FeatureLevel.V0_5);
    }

    /** Returns the entry's position. Times never go back, so that entries can be searched by them. */
    public long post(Entry entry, long commandMs) {
        return post(entry, shortensRecords ? EntryRecord.shortestFor(entry) : EntryRecord.WHOLE, commandMs);
    }

    public long post(Entry entry, EntryRecord record, long commandMs) {
        long nowMs = Math.max(commandMs, floorMs);
        if (countsTurnover) {
            quarterHours.count(entry, Math.max(lastPostedAtMs, nowMs));
        }
        if (Days.of(nowMs) > Days.of(lastPostedAtMs)) {
            days.start(Days.of(nowMs), balances.byCurrency());
        }
        lastPostedAtMs = Math.max(lastPostedAtMs, nowMs);
        SellerAccounts accounts = balances.accountsFor(entry);
        long position = history.end();
        PostedEntry posted = new PostedEntry(lastPostedAtMs, accounts.backBytesFrom(position), entry);
        long backToSale = record.kind() == Stored.DEFERRED_SALE ? accounts.listDeferredSale(position) : 0;
        history.append(
                record.kind(),
                record.key(),
                chain.add(record.kind(), record.key(), out -> record.write(posted, backToSale, out)));
        balances.post(accounts, entry, position);
        gatewayFunds.post(entry, accounts);
        if (accounts.isAtMarker()) {
            history.append(Stored.MARKER, accounts.markerKey(), accounts.marker(lastPostedAtMs));
        }
        if (chain.isFull()) {
            history.append(Stored.SEAL, ShardHistory.NO_KEY, out -> out.bytes(chain.seal()));
        }
        if (marksTimes) {
            marks.addIfDue(chain.entries(), lastPostedAtMs);
        }
        boolean isFoundWithSale =
                entry.kind() == EntryKind.SALE || record.kind() == Stored.DEFERRAL || record.kind() == Stored.RELEASE;
        if (!isFoundWithSale && !entry.checkout().isEmpty()) {
            besideSales(entry.checkout()).add(out -> out.number(position));
        }
        balances.save(accounts);
        return position;
    }

    /** A position in the history that no entry of this time or later comes before, and that is close to the first. */
    public long positionBefore(long timeMs) {
        return Math.max(days.startOf(Days.of(timeMs)), marks.lastBefore(timeMs, chain.entries()));
    }

    long startOfDay(long day) {
        return days.startOf(day);
    }

    long lastPostedAtMs() {
        return lastPostedAtMs;
    }

    /** Its binary form is stored at the end of the ledger's. */
    public QuarterHours quarterHours() {
        return quarterHours;
    }

    public boolean isEmpty() {
        return chain.entries() == 0;
    }

    /** No entry will ever be dated before this. */
    public long closedBeforeMs() {
        return Math.max(lastPostedAtMs, floorMs);
    }

    public void closeBefore(long timeMs) {
        floorMs = Math.max(floorMs, timeMs);
    }

    /** The positions of a checkout's entries other than sales. Sales are too many to index, and are found by time. A sale leads to its deferral and release. */
    public Trail besideSales(String checkout) {
        return Trail.named(history, "c:" + checkout);
    }

    public SellerHistory history(String seller, String currency) {
        SellerAccounts accounts = balances.find(seller, currency);
        return new SellerHistory(history, accounts == null ? SellerAccounts.empty(seller, currency) : accounts);
    }

    /** Its binary form is stored with finance's. */
    public GatewayFunds gatewayFunds() {
        return gatewayFunds;
    }

    /** For an amount that the seller's balance covers. */
    public GatewayChoice gatewaysFor(String seller, String currency, long amount, Holdings elsewhere) {
        return gatewayFunds.choice(requireNonNull(balances.find(seller, currency)), amount, elsewhere);
    }

    public Balances balances() {
        return balances;
    }

    public Totals sellerTotals(String seller, String currency) {
        SellerAccounts accounts = balances.find(seller, currency);
        return accounts == null ? Totals.ofSeller() : accounts.totals();
    }

    /** For each currency, this shard's slice of each class of account. */
    public Map<String, Totals> shardTotals() {
        return balances.byCurrency();
    }

    /** @param day in UTC, counted from 1970 */
    public Map<String, Totals> shardTotalsAtEndOf(long day) {
        return days.atEndOf(day, shardTotals());
    }

    @Override
    public void write(Encoder out) {
        chain.write(out.number(lastPostedAtMs));
        days.write(out);
        balances.write(out);
    }

    public void load(Decoder in) {
        lastPostedAtMs = in.number();
        chain.load(in);
        days.load(in);
        balances.load(in);
    }

    /** Reads the start of what {@link #write} wrote. */
    static Chain readChain(Decoder in) {
        in.number();
        Chain chain = new Chain();
        chain.load(in);
        return chain;
    }

    public static void writeTotals(Map<String, Totals> byCurrency, Encoder out) {
        out.list(byCurrency.entrySet(), (each, to) -> each.getValue().write(to.text(each.getKey())));
    }

    /** Reads what {@link #writeTotals} wrote, and adds it to {@code byCurrency}. */
    public static void addTotals(Decoder in, Map<String, Totals> byCurrency) {
        in.list(from -> byCurrency.merge(from.text(), Totals.ofAllAccounts().load(from), Totals::add));
    }
}
