package pay.tessaly.money.ledger;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** A seller's accounts in one currency, and the head of the list that their entries form. */
public final class SellerAccounts implements Encodable {
    private final String seller;
    private final String currency;
    private final Totals totals = Totals.ofSeller();
    private final Totals shardTotals;

    /** Few sellers have a second currency, so those form a chain. */
    final @Nullable SellerAccounts other;

    private long entries;
    private long lastPosition;

    SellerAccounts(String seller, String currency, Totals shardTotals, @Nullable SellerAccounts other) {
        this.seller = seller;
        this.currency = currency;
        this.shardTotals = shardTotals;
        this.other = other;
    }

    void post(Entry entry, long position) {
        totals.post(entry);
        shardTotals.post(entry);
        entries++;
        lastPosition = position;
    }

    long backBytesFrom(long position) {
        return entries == 0 ? 0 : position - lastPosition;
    }

    boolean isAtMarker() {
        return entries % Marker.EVERY == 0;
    }

    /** The key of the latest marker. */
    String markerKey() {
        return Marker.key(seller, currency, entries / Marker.EVERY);
    }

    /** Shares the live totals. */
    Marker marker(long postedAtMs) {
        return new Marker(postedAtMs, lastPosition, totals);
    }

    /** Empty for the entries that concern no seller. */
    public String seller() {
        return seller;
    }

    public String currency() {
        return currency;
    }

    public Totals totals() {
        return totals;
    }

    public long entries() {
        return entries;
    }

    long lastPosition() {
        return lastPosition;
    }

    @Override
    public void write(Encoder out) {
        totals.write(out.text(seller).text(currency).number(entries).number(lastPosition));
    }

    /** Reads what follows the seller and the currency. */
    SellerAccounts load(Decoder in) {
        entries = in.number();
        lastPosition = in.number();
        totals.load(in);
        return this;
    }
}
