package pay.tessaly.money.journal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.AccountsOnDisk.Name;
import pay.tessaly.money.part.Sections;
import pay.tessaly.money.saga.Stored;

/**
 * Recomputes the chain and every balance from one replica's entries alone, and compares them with all that the replica
 * derived from those: seals, markers, days' totals and its live state. The caller sets the pace. If the accounts don't fit
 * in the memory allowed, it takes several passes over the history, each for a part of the sellers.
 */
public final class JournalCheck {
    private static final int MAX_FAULTS = 10;

    /** The start of a ledger's binary form, up to its rows of accounts. */
    private record Image(
            Chain chain,
            Map<Long, Long> dayStarts,
            Map<String, Totals> totals,
            int onDisk,
            List<Name> lastPage,
            int inMemory,
            Decoder rows,
            boolean hasQuarterHours) {
        static Image read(byte[] bytes) {
            Decoder whole = new Decoder(bytes);
            FeatureLevel level = FeatureLevel.readMark(whole);
            Decoder in = Sections.first(level, whole);
            boolean hasOnDisk = level.atLeast(FeatureLevel.V0_3);
            Chain chain = Journal.readChain(in);
            Map<Long, Long> dayStarts = Days.readStarts(in);
            Map<String, Totals> totals = new TreeMap<>();
            Journal.addTotals(in, totals);
            int onDisk = hasOnDisk ? in.count() : 0;
            List<Name> lastPage = hasOnDisk ? in.list(Name::read) : List.of();
            return new Image(
                    chain, dayStarts, totals, onDisk, lastPage, in.count(), in, level.atLeast(FeatureLevel.V0_5));
        }
    }

    private final Image image;
    private final Set<Long> headsWanted;
    private final int passes;
    private final Chain chain = new Chain();
    private final EntryScan scan = new EntryScan();
    private final Map<String, Totals> totals = new TreeMap<>();
    private final Map<Long, String> heads = new TreeMap<>();
    private final List<String> faults = new ArrayList<>();
    private final Map<Long, Long> dayStarts = new TreeMap<>();
    private final Map<String, Long> dayRecords = new HashMap<>();
    private final QuarterHourCheck quarterHours = new QuarterHourCheck(totals, this::fault);
    private AccountCheck part;
    private Decoder rows;
    private int rowsCompared;
    private int pass;
    private int accounts;
    private long lastPostedAtMs;
    private boolean chainBroken;

    /**
     * @param image a ledger's binary form, as of the last record that will be added
     * @param headsWanted the numbers of entries after which to note the chain's head
     * @param maxBytes about how much memory the recomputed accounts may take
     */
    public JournalCheck(byte[] image, Set<Long> headsWanted, long maxBytes) {
        this.image = Image.read(image);
        this.headsWanted = headsWanted;
        passes = (int) (((long) this.image.onDisk + this.image.inMemory) * AccountTable.BYTES_PER_ROW / maxBytes) + 1;
        part = new AccountCheck(0, passes, this::fault);
        rows = this.image.rows.fork();
        noteHead();
    }

    public static long entriesIn(byte[] image) {
        return Image.read(image).chain.entries();
    }

    /** Takes each record of the history in order. */
    public void add(ShardHistory.Item item) {
        if (pass == passes) {
            return;
        }
        try {
            switch (item.kind()) {
                case Stored.MARKER -> part.checkMarker(item);
                case Stored.SELLER_ACCOUNTS -> part.compare(Name.ofKey(item.key()), item.value());
                case Stored.ACCOUNT_NAMES -> item.value().list(Name::read).forEach(part::noteListed);
                case Stored.SEAL -> checkSeal(item);
                case Stored.DAY_TOTALS -> checkDay(item);
                case Stored.STANDING, Stored.QUARTER_HOUR -> checkQuarterHour(item);
                case Stored.TIME_MARK -> checkTimeMark(item);
                default -> {
                    if (EntryRecord.isEntry(item)) {
                        addEntry(item);
                    }
                }
            }
        } catch (MalformedException | IllegalStateException unreadable) {
            fault(item, "can't be read: " + unreadable.getMessage());
        }
    }

    private void addEntry(ShardHistory.Item item) {
        if (pass > 0) {
            part.addEntry(item, scan.read(item));
            return;
        }
        if (chain.isFull()) {
            fault(item, "stands where a seal should be");
            chain.seal();
        }
        chain.add(item.kind(), item.key(), item.value().fork()::copyRest);
        noteHead();
        PostedEntry posted = scan.read(item);
        if (Days.of(posted.postedAtMs()) > Days.of(lastPostedAtMs)) {
            startDay(Days.of(posted.postedAtMs()), item);
        }
        if (posted.postedAtMs() < lastPostedAtMs) {
            fault(item, "doesn't follow the entries before it");
        }
        lastPostedAtMs = posted.postedAtMs();
        quarterHours.addEntry(posted);
        Balances.postTo(totals, posted.entry());
        part.addEntry(item, posted);
    }

    private void startDay(long day, ShardHistory.Item firstEntry) {
        if (!dayRecords.keySet().equals(totals.keySet())) {
            fault(firstEntry, "is a day's first entry, but doesn't follow the totals of each currency");
        }
        dayStarts.put(day, dayRecords.values().stream().reduce(firstEntry.position(), Math::min));
        dayRecords.clear();
    }

    private void noteHead() {
        if (headsWanted.contains(chain.entries())) {
            heads.put(chain.entries(), HexFormat.of().formatHex(chain.head()));
        }
    }

    private void checkSeal(ShardHistory.Item item) {
        if (pass == 0 && !Arrays.equals(chain.seal(), item.value().bytes()) && !chainBroken) {
            // Every later seal differs too, and would say nothing new.
            chainBroken = true;
            fault(item, "is a seal that doesn't match the block of entries before it");
        }
    }

    private void checkTimeMark(ShardHistory.Item item) {
        if (pass == 0
                && !(item.key().equals(TimeMarks.key(chain.entries()))
                        && item.value().number() == lastPostedAtMs)) {
            fault(item, "is a time mark that doesn't match the entry before it");
        }
    }

    private void checkQuarterHour(ShardHistory.Item item) {
        if (pass == 0 && item.kind() == Stored.STANDING) {
            quarterHours.addStanding(item);
        } else if (pass == 0) {
            quarterHours.addStart(item);
        }
    }

    private void checkDay(ShardHistory.Item item) {
        if (pass > 0) {
            return;
        }
        String currency = item.value().text();
        dayRecords.put(currency, item.position());
        Totals expected = totals.get(currency);
        if (expected == null || !isSame(expected, Totals.ofAllAccounts().load(item.value()))) {
            fault(item, "has a day's totals that don't match the entries before it");
        }
    }

    /** Follows the last record. Compares the live state, some accounts at a time, and returns whether it is done. */
    public boolean compareState(int maxAccounts) {
        for (int end = Math.min(image.inMemory, rowsCompared + maxAccounts); rowsCompared < end; rowsCompared++) {
            Name name = Name.read(rows);
            part.compare(name, rows);
            part.noteListed(name);
        }
        return rowsCompared == image.inMemory;
    }

    /** Follows the comparison. Returns whether the history must be added once more. */
    public boolean startNextPass() {
        if (pass == passes) {
            return false;
        }
        image.lastPage.forEach(part::noteListed);
        accounts += part.finish();
        if (++pass == passes) {
            compareShard();
            return false;
        }
        part = new AccountCheck(pass, passes, this::fault);
        rows = image.rows.fork();
        rowsCompared = 0;
        return true;
    }

    private void compareShard() {
        if (image.hasQuarterHours) {
            quarterHours.compare(rows);
        }
        if (!isSame(chain, image.chain)) {
            fault("the head of the chain doesn't match the entries");
        }
        if (!image.dayStarts.equals(dayStarts)) {
            fault("the list of days doesn't match the entries");
        }
        if (!isSame(out -> Journal.writeTotals(image.totals, out), out -> Journal.writeTotals(totals, out))) {
            fault("the shard's totals don't match the entries");
        }
        if (image.onDisk + image.inMemory != accounts) {
            fault("the replica has " + (image.onDisk + image.inMemory) + " accounts, but its entries open " + accounts);
        }
    }

    private static boolean isSame(Encodable one, Encodable other) {
        return Arrays.equals(one.toBytes(), other.toBytes());
    }

    private void fault(ShardHistory.Item item, String what) {
        fault("the record at byte " + item.position() + ' ' + what);
    }

    private void fault(String what) {
        if (faults.size() < MAX_FAULTS && !faults.contains(what)) {
            faults.add(what);
        }
    }

    /** For another check of the same records, so that each entry is decoded once. */
    public EntryScan scan() {
        return scan;
    }

    public long entries() {
        return chain.entries();
    }

    public int accounts() {
        return accounts;
    }

    /** By number of entries, in hex. */
    public Map<Long, String> heads() {
        return heads;
    }

    public List<String> faults() {
        return faults;
    }
}
