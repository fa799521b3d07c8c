package pay.tessaly.money.journal;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;

/** A seller's accounts in one currency, and the head of the list that their entries form: a view of one row. */
public final class SellerAccounts implements Encodable {
    private static final int ENTRIES = 0;
    private static final int LAST_POSITION = 1;
    private static final int COST_ON_DISK = 10;
    private static final int TOTALS = 2;

    /** The word that counts the entries has the {@link #home} above so many bits. */
    private static final int ENTRIES_BITS = 48;

    /** In the binary form, from V0_7, in a cluster with several gateways. */
    private static final int HOME_FOLLOWS = 126;

    /** A row that has room for the pending account ends with its {@link #lastDeferredSale}. */
    static final int WORDS = TOTALS + Totals.SELLER_WORDS + 1;

    /** Of a row with no room for the reserve. */
    static final int UNRESERVED_WORDS = TOTALS + Totals.UNRESERVED_SELLER_WORDS + 1;

    /** In the binary form, from V0_5. The totals that follow never start with it. */
    private static final int DEFERRED_SALE_FOLLOWS = 127;

    /** Of a row with no room for the pending account. */
    static final int PLAIN_WORDS = TOTALS + Totals.PLAIN_SELLER_WORDS;

    private final Text name;
    private final long[] words;
    private final int start;

    SellerAccounts(Text name, long[] words, int start) {
        this.name = name;
        this.words = words;
        this.start = start;
    }

    /** Accounts with no entries, which belong to no shard. */
    static SellerAccounts empty(String seller, String currency) {
        return new SellerAccounts(AccountNames.of(seller, currency), new long[WORDS], 0);
    }

    /** Otherwise it is a copy of a record in the history. */
    public boolean isInMemory() {
        return words.length > WORDS;
    }

    /** For pacing a walk over all accounts. One in the history may cost a read of the disk. */
    public int costOfReading() {
        return isInMemory() ? 1 : COST_ON_DISK;
    }

    void post(Entry entry, long position) {
        totals().post(entry);
        count(position);
    }

    /** For a source's row. Its entries are in their sellers' lists, so it has neither a list nor markers. */
    void post(Entry.Posting posting, long position) {
        totals().post(posting);
        count(position);
    }

    private void count(long position) {
        words[start + ENTRIES]++;
        words[start + LAST_POSITION] = position;
    }

    long backBytesFrom(long position) {
        return entries() == 0 ? 0 : position - lastPosition();
    }

    int width() {
        return isInMemory() ? AccountTable.wordsPerRow(words) : WORDS;
    }

    private boolean hasRoomForPending() {
        return width() > PLAIN_WORDS;
    }

    /** Copies a row into a wider one that is empty. */
    static void copyRow(long[] from, int fromStart, int fromWidth, long[] to, int toStart, int toWidth) {
        boolean hasPending = fromWidth > PLAIN_WORDS;
        System.arraycopy(from, fromStart, to, toStart, hasPending ? fromWidth - 1 : fromWidth);
        to[toStart + toWidth - 1] = hasPending ? from[fromStart + fromWidth - 1] : 0;
    }

    /** The position of the newest {@link EntryRecord#deferredSale}, or 0. */
    public long lastDeferredSale() {
        return hasRoomForPending() ? words[start + width() - 1] : 0;
    }

    /** Returns how far back the one before is, or 0. */
    long listDeferredSale(long position) {
        long last = lastDeferredSale();
        words[start + width() - 1] = position;
        return last == 0 ? 0 : position - last;
    }

    boolean isAtMarker() {
        return entries() % Marker.EVERY == 0;
    }

    /** The key of the latest marker. */
    String markerKey() {
        return Marker.key(seller(), currency(), entries() / Marker.EVERY);
    }

    /** Shares the live totals. */
    Marker marker(long postedAtMs) {
        return new Marker(postedAtMs, lastPosition(), totals());
    }

    /** It may be another {@link Party}, and is empty for the entries that concern none. */
    public String seller() {
        return readName().text();
    }

    public String currency() {
        return Currencies.code(readName().skipText().slice());
    }

    /** See {@link AccountNames}. */
    Text name() {
        return name;
    }

    private Decoder readName() {
        return new Decoder(name.bytes(), name.from(), name.from() + name.length());
    }

    public Totals totals() {
        return new Totals(
                words, start + TOTALS, hasRoomForPending() ? width() - TOTALS - 1 : Totals.PLAIN_SELLER_WORDS);
    }

    public long entries() {
        return words[start + ENTRIES] & ((1L << ENTRIES_BITS) - 1);
    }

    /** The number of the gateway that took the latest sale, or 0 if none was noted. */
    int home() {
        return (int) (words[start + ENTRIES] >>> ENTRIES_BITS);
    }

    void setHome(int gatewayNumber) {
        words[start + ENTRIES] = entries() | (long) gatewayNumber << ENTRIES_BITS;
    }

    long lastPosition() {
        return words[start + LAST_POSITION];
    }

    @Override
    public void write(Encoder out) {
        writeNumbers(out.raw(name.bytes(), name.from(), name.length()));
    }

    void writeNumbers(Encoder out) {
        out.number(entries()).number(lastPosition());
        if (home() != 0) {
            out.number(HOME_FOLLOWS).number(home());
        }
        if (lastDeferredSale() != 0) {
            out.number(DEFERRED_SALE_FOLLOWS).number(lastPosition() - lastDeferredSale());
        }
        totals().write(out);
    }

    /** How wide a row these {@link #writeNumbers numbers} need. */
    static int widthFor(Decoder numbers) {
        numbers.number();
        numbers.number();
        if (numbers.skipIf(HOME_FOLLOWS)) {
            numbers.number();
        }
        boolean hasDeferredSale = numbers.skipIf(DEFERRED_SALE_FOLLOWS);
        if (hasDeferredSale) {
            numbers.number();
        }
        int totals = numbers.count();
        if (totals > Totals.UNRESERVED_SELLER_WORDS) {
            return WORDS;
        }
        return hasDeferredSale || totals > Totals.PLAIN_SELLER_WORDS ? UNRESERVED_WORDS : PLAIN_WORDS;
    }

    /** Reads what follows the seller and the currency. */
    SellerAccounts load(Decoder in) {
        words[start + ENTRIES] = in.number();
        words[start + LAST_POSITION] = in.number();
        if (in.skipIf(HOME_FOLLOWS)) {
            setHome(in.count());
        }
        if (in.skipIf(DEFERRED_SALE_FOLLOWS)) {
            listDeferredSale(lastPosition() - in.number());
        }
        totals().load(in);
        return this;
    }
}
