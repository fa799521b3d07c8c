package pay.tessaly.money.journal;

import java.util.UUID;
import java.util.function.LongFunction;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.base.Text;
import pay.tessaly.base.Uuids;
import pay.tessaly.money.saga.Stored;

/**
 * How one entry is stored. Below V0_5 each is {@link #WHOLE}. The other kinds leave out what their key, or the entry before them, says already.
 *
 * <pre>
 * JOURNAL_ENTRY   the posted entry
 * ENTRY_OF_UUID   the posted entry with no checkout | the checkout's UUID
 * DEFERRED_SALE   bytes back to the seller's last such sale | the posted entry with no checkout or seller
 * DEFERRAL        bytes back to its sale | amount
 * RELEASE         time | bytes back | currency | amount | the funds' own fields
 * </pre>
 *
 * <p>From V0_7 a deferred sale or a release may have no key. Its value then starts with its {@link LegId}.
 *
 * @param key that of a {@link LegId}, or none
 * @param tail what follows the entry
 */
public record EntryRecord(int kind, String key, Encodable tail) {
    private static final Encodable NO_TAIL = _ -> {};

    static final EntryRecord WHOLE = new EntryRecord(Stored.JOURNAL_ENTRY, ShardHistory.NO_KEY, NO_TAIL);

    /** For the {@link EntryKind#FUNDS_DEFERRED} that is the next entry after a {@link #deferredSale}. */
    public static final EntryRecord DEFERRAL = new EntryRecord(Stored.DEFERRAL, ShardHistory.NO_KEY, NO_TAIL);

    public static final EntryRecord PLAIN_SALE = deferredSale(ShardHistory.NO_KEY);

    public static EntryRecord deferredSale(String key) {
        return new EntryRecord(Stored.DEFERRED_SALE, key, NO_TAIL);
    }

    public static EntryRecord release(String key, Encodable tail) {
        return new EntryRecord(Stored.RELEASE, key, tail);
    }

    static EntryRecord shortestFor(Entry entry) {
        UUID id = Uuids.of(entry.checkoutText());
        return id == null
                ? WHOLE
                : new EntryRecord(
                        Stored.ENTRY_OF_UUID,
                        ShardHistory.NO_KEY,
                        out -> out.fixed64(id.getMostSignificantBits()).fixed64(id.getLeastSignificantBits()));
    }

    public static boolean isEntry(ShardHistory.Item item) {
        return switch (item.kind()) {
            case Stored.JOURNAL_ENTRY, Stored.ENTRY_OF_UUID, Stored.DEFERRED_SALE, Stored.DEFERRAL, Stored.RELEASE ->
                true;
            default -> false;
        };
    }

    void write(PostedEntry posted, long backToDeferredSale, Encoder out) {
        Entry entry = posted.entry();
        if (key.isEmpty() && (kind == Stored.DEFERRED_SALE || kind == Stored.RELEASE)) {
            LegId.write(entry.checkoutText(), entry.sellerText(), out);
        }
        switch (kind) {
            case Stored.ENTRY_OF_UUID ->
                entry.writeWithoutIds(true, out.number(posted.postedAtMs()).number(posted.backBytes()));
            case Stored.DEFERRED_SALE ->
                entry.writeWithoutIds(
                        false,
                        out.number(backToDeferredSale)
                                .number(posted.postedAtMs())
                                .number(posted.backBytes()));
            case Stored.DEFERRAL ->
                out.number(posted.backBytes()).number(entry.split().amount());
            case Stored.RELEASE ->
                out.number(posted.postedAtMs())
                        .number(posted.backBytes())
                        .text(entry.currency())
                        .number(entry.split().amount());
            default -> posted.write(out);
        }
        tail.write(out);
    }

    /** The position of the same accounts' deferred sale before this one, or 0. It leaves the record's value unread. */
    public static long deferredSaleBefore(ShardHistory.Item sale) {
        Decoder in = sale.value().fork();
        LegId.of(sale.key(), in);
        long backBytes = in.number();
        return backBytes == 0 ? 0 : sale.position() - backBytes;
    }

    /**
     * It leaves a release's tail to be read.
     *
     * @param sales gives the deferred sale at a position
     */
    public static PostedEntry read(ShardHistory.Item item, LongFunction<PostedEntry> sales) {
        if (item.kind() != Stored.DEFERRAL) {
            return read(item);
        }
        Decoder in = item.value();
        long backBytes = in.number();
        PostedEntry sale = sales.apply(item.position() - backBytes);
        Entry sold = sale.entry();
        return new PostedEntry(
                sale.postedAtMs(),
                backBytes,
                move(
                        EntryKind.FUNDS_DEFERRED,
                        new LegId(sold.checkout(), sold.seller()),
                        sold.currency(),
                        in.number()));
    }

    /** For any entry but a {@link #DEFERRAL}. */
    public static PostedEntry read(ShardHistory.Item item) {
        Decoder in = item.value();
        return switch (item.kind()) {
            case Stored.JOURNAL_ENTRY -> PostedEntry.read(in);
            case Stored.ENTRY_OF_UUID -> {
                PostedEntry posted = PostedEntry.read(in);
                yield posted.of(
                        new UUID(in.fixed64(), in.fixed64()).toString(),
                        posted.entry().seller());
            }
            case Stored.DEFERRED_SALE -> {
                LegId leg = LegId.of(item.key(), in);
                yield readWithoutIds(in).of(leg.checkout(), leg.seller());
            }
            case Stored.RELEASE -> {
                LegId leg = LegId.of(item.key(), in);
                yield new PostedEntry(
                        in.number(), in.number(), move(EntryKind.FUNDS_RELEASED, leg, in.text(), in.number()));
            }
            default -> throw MalformedException.unknown("entry's record", item.kind());
        };
    }

    /** What follows a deferred sale's {@link LegId}. The entry lacks the checkout and the seller. */
    public static PostedEntry readWithoutIds(Decoder sale) {
        sale.number();
        return PostedEntry.read(sale);
    }

    /** An entry that moves a leg's funds to or from the pending account. */
    public static Entry move(EntryKind kind, LegId leg, String currency, long amount) {
        return Entry.move(kind, leg.sellerText(), Text.of(currency), leg.checkoutText(), amount);
    }
}
