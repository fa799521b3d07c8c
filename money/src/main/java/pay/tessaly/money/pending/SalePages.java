package pay.tessaly.money.pending;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.saga.Stored;

/**
 * Finds a deferred sale that has no key, by the time at which its checkout was placed. All checkouts of a quarter of a second
 * share one page, which has a fingerprint and a position for each of their sales. A page stays in memory while those arrive, and
 * then goes into the history under one key. A sale that comes after that needs a key of its own.
 *
 * <p>The time only says where to look. The sale's own record says whose it is.
 */
final class SalePages implements Encodable {
    private static final long PAGE_MS = 256;

    /** How long a page takes sales. Each of them is about four bytes of the shard's image until then. */
    static final long OPEN_MS = 15_000;

    private static final int MAX_PAGE_BYTES = 64 << 10;

    /** As many as two bytes of a number hold. */
    private static final int FINGERPRINT_BITS = 14;

    /** Each sale's fingerprint, and its distance from the one before. */
    private static final class Page {
        final Encoder sales = new Encoder();
        long lastPosition;
        boolean isBarred;
    }

    private final ShardHistory history;
    private final Long2ObjectOpenHashMap<Page> open = new Long2ObjectOpenHashMap<>();
    private final LongAVLTreeSet numbers = new LongAVLTreeSet();

    SalePages(ShardHistory history) {
        this.history = history;
    }

    /** @param nowMs the time of an entry that is posted now, which never goes back. Otherwise a page could open twice, and hide its first sales */
    boolean takes(long placedAtMs, long nowMs) {
        long number = placedAtMs / PAGE_MS;
        Page page = open.get(number);
        return !isOver(number, nowMs)
                && placedAtMs < nowMs + OPEN_MS
                && (page == null || (page.sales.size() < MAX_PAGE_BYTES && !page.isBarred));
    }

    private static boolean isOver(long number, long nowMs) {
        return (number + 1) * PAGE_MS + OPEN_MS <= nowMs;
    }

    /** The page of this time takes no more sales. */
    void bar(long placedAtMs, long nowMs) {
        if (!isOver(placedAtMs / PAGE_MS, nowMs)) {
            opened(placedAtMs / PAGE_MS).isBarred = true;
            storePagesThatAreOver(nowMs);
        }
    }

    /** For a sale that it {@link #takes}. */
    void add(long placedAtMs, long legHash, long position, long nowMs) {
        Page page = opened(placedAtMs / PAGE_MS);
        page.sales.number(fingerprintOf(legHash)).number(position - page.lastPosition);
        page.lastPosition = position;
        storePagesThatAreOver(nowMs);
    }

    private void storePagesThatAreOver(long nowMs) {
        while (isOver(numbers.firstLong(), nowMs)) {
            long number = numbers.removeFirst();
            Page over = open.remove(number);
            history.append(Stored.SALE_PAGE, keyOf(number), out -> out.raw(over.sales));
        }
    }

    private Page opened(long number) {
        Page page = open.get(number);
        if (page == null) {
            page = new Page();
            open.put(number, page);
            numbers.add(number);
        }
        return page;
    }

    /** @param reader gives null for a sale that it passes over */
    ShardHistory.@Nullable Item find(LegId leg, long placedAtMs, LongFunction<ShardHistory.@Nullable Item> reader) {
        Decoder sales = salesOf(placedAtMs / PAGE_MS);
        long fingerprint = fingerprintOf(leg.hash());
        for (long position = 0; sales.remaining() > 0; ) {
            boolean mayBeIt = sales.number() == fingerprint;
            position += sales.number();
            ShardHistory.Item sale = mayBeIt ? reader.apply(position) : null;
            if (sale != null && LegId.of(sale.key(), sale.value().fork()).equals(leg)) {
                return sale;
            }
        }
        return null;
    }

    private Decoder salesOf(long number) {
        Page page = open.get(number);
        if (page != null) {
            return new Decoder(page.sales.array(), 0, page.sales.size());
        }
        ShardHistory.Item stored = history.find(keyOf(number));
        return stored == null ? new Decoder(new byte[0]) : stored.value();
    }

    private static long fingerprintOf(long legHash) {
        return legHash >>> (Long.SIZE - FINGERPRINT_BITS);
    }

    private static String keyOf(long number) {
        return "!sold:" + number;
    }

    @Override
    public void write(Encoder out) {
        out.list(numbers, (number, to) -> {
            Page page = opened(number);
            to.number(number).number(page.lastPosition).flag(page.isBarred).bytes(page.sales);
        });
    }

    void load(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            Page page = opened(in.number());
            page.lastPosition = in.number();
            page.isBarred = in.flag();
            in.nested().copyRest(page.sales);
        }
    }
}
