package pay.tessaly.money.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.saga.Stored;

/**
 * Recomputes the chain and every balance from one replica's entries alone, and compares them with all that the replica
 * derived from those: seals, markers, days' totals and its live state. The caller sets the pace.
 */
public final class JournalCheck {
    private static final int MAX_FAULTS = 10;

    private final Decoder image;
    private final Set<Long> headsWanted;
    private final Chain chain = new Chain();
    private final Balances balances = new Balances();
    private final Map<Long, String> heads = new TreeMap<>();
    private final List<String> faults = new ArrayList<>();
    private final Map<Long, Long> dayStarts = new TreeMap<>();
    private final Map<String, Long> dayRecords = new HashMap<>();
    private @Nullable SellerAccounts markerDue;
    private long lastPostedAtMs;
    private boolean chainBroken;
    private int accountsCompared;

    /**
     * @param image a {@link Ledger}'s binary form, as of the last record that will be added
     * @param headsWanted the numbers of entries after which to note the chain's head
     */
    public JournalCheck(byte[] image, Set<Long> headsWanted) {
        this.image = new Decoder(image);
        FeatureLevel.readMark(this.image);
        this.headsWanted = headsWanted;
        noteHead();
    }

    public static long entriesIn(byte[] image) {
        Decoder in = new Decoder(image);
        FeatureLevel.readMark(in);
        return Journal.readChain(in).entries();
    }

    /** Takes each record of the archive in order. */
    public void add(Archive.Item item) {
        try {
            switch (item.kind()) {
                case Stored.JOURNAL_ENTRY -> addEntry(item);
                case Stored.SEAL -> checkSeal(item);
                case Stored.MARKER -> checkMarker(item);
                case Stored.DAY_TOTALS -> checkDay(item);
                default -> {}
            }
        } catch (MalformedException | IllegalStateException unreadable) {
            fault(item, "can't be read: " + unreadable.getMessage());
        }
    }

    private void addEntry(Archive.Item item) {
        if (markerDue != null || chain.isFull()) {
            fault(item, "stands where a marker or seal should be");
            chain.seal();
        }
        byte[] bytes = item.value().rest();
        chain.add(out -> out.raw(bytes, 0, bytes.length));
        noteHead();
        PostedEntry posted = PostedEntry.read(new Decoder(bytes));
        if (Days.of(posted.postedAtMs()) > Days.of(lastPostedAtMs)) {
            startDay(Days.of(posted.postedAtMs()), item);
        }
        SellerAccounts accounts =
                balances.findOrOpen(posted.entry().seller(), posted.entry().currency());
        if (posted.backBytes() != accounts.backBytesFrom(item.position()) || posted.postedAtMs() < lastPostedAtMs) {
            fault(item, "doesn't follow the entries before it");
        }
        lastPostedAtMs = posted.postedAtMs();
        balances.post(accounts, posted.entry(), item.position());
        markerDue = accounts.isAtMarker() ? accounts : null;
    }

    private void startDay(long day, Archive.Item firstEntry) {
        if (!dayRecords.keySet().equals(balances.byCurrency().keySet())) {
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

    private void checkSeal(Archive.Item item) {
        if (!Arrays.equals(chain.seal(), item.value().bytes()) && !chainBroken) {
            // Every later seal differs too, and would say nothing new.
            chainBroken = true;
            fault(item, "is a seal that doesn't match the block of entries before it");
        }
    }

    private void checkMarker(Archive.Item item) {
        SellerAccounts accounts = markerDue;
        markerDue = null;
        if (accounts == null
                || !accounts.markerKey().equals(item.key())
                || !isSame(Marker.read(item.value()), accounts.marker(lastPostedAtMs))) {
            fault(item, "is a marker that doesn't match its seller's entries");
        }
    }

    private void checkDay(Archive.Item item) {
        String currency = item.value().text();
        dayRecords.put(currency, item.position());
        Totals totals = balances.byCurrency().get(currency);
        if (totals == null || !isSame(totals, Totals.ofAllAccounts().load(item.value()))) {
            fault(item, "has a day's totals that don't match the entries before it");
        }
    }

    /** Follows the last record. Compares the live state, some accounts at a time, and returns whether it is done. */
    public boolean compareState(int maxAccounts) {
        List<SellerAccounts> all = balances.inOrderOpened();
        if (accountsCompared == 0 && !compareShard(all.size())) {
            return true;
        }
        int end = Math.min(all.size(), accountsCompared + maxAccounts);
        for (; accountsCompared < end; accountsCompared++) {
            SellerAccounts expected = all.get(accountsCompared);
            var live = SellerAccounts.empty(image.text(), image.text()).load(image);
            if (!isSame(expected, live)) {
                fault("the " + live.currency() + " balances of seller " + live.seller() + " don't match the entries");
            }
        }
        return accountsCompared == all.size();
    }

    private boolean compareShard(int accounts) {
        if (!isSame(chain, Journal.readChain(image))) {
            fault("the head of the chain doesn't match the entries");
        }
        if (!Days.readStarts(image).equals(dayStarts)) {
            fault("the list of days doesn't match the entries");
        }
        Map<String, Totals> live = new TreeMap<>();
        Journal.addTotals(image, live);
        if (!isSame(out -> Journal.writeTotals(live, out), out -> Journal.writeTotals(balances.byCurrency(), out))) {
            fault("the shard's totals don't match the entries");
        }
        int liveAccounts = image.count();
        if (liveAccounts != accounts) {
            fault("the replica has " + liveAccounts + " accounts, but its entries open " + accounts);
        }
        return liveAccounts == accounts;
    }

    private static boolean isSame(Encodable one, Encodable other) {
        return Arrays.equals(one.toBytes(), other.toBytes());
    }

    private void fault(Archive.Item item, String what) {
        fault("the record at byte " + item.position() + ' ' + what);
    }

    private void fault(String what) {
        if (faults.size() < MAX_FAULTS) {
            faults.add(what);
        }
    }

    public long entries() {
        return chain.entries();
    }

    public int accounts() {
        return balances.inOrderOpened().size();
    }

    /** By number of entries, in hex. */
    public Map<Long, String> heads() {
        return heads;
    }

    public List<String> faults() {
        return faults;
    }
}
