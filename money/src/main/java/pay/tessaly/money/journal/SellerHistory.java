package pay.tessaly.money.journal;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.ShardHistory;

/** One seller's entries in one currency, numbered from 0 in the order posted. */
public final class SellerHistory {
    private final ShardHistory history;
    private final SellerAccounts accounts;

    SellerHistory(ShardHistory history, SellerAccounts accounts) {
        this.history = history;
        this.accounts = accounts;
    }

    public long size() {
        return accounts.entries();
    }

    /** How many entries were posted before this time. */
    public long countBefore(long timeMs) {
        // The ends of a statement without dates need no search.
        if (timeMs == Long.MIN_VALUE || timeMs == Long.MAX_VALUE) {
            return timeMs < 0 ? 0 : size();
        }
        long first = markersBefore(timeMs) * Marker.EVERY;
        return first
                + newestFirst(first, Math.min(size(), first + Marker.EVERY))
                        .filter(each -> each.posted().postedAtMs() < timeMs)
                        .count();
    }

    /** At least {@link #countBefore}, and at most one marker further. It reads no entry, and is where a walk can start. */
    public long roundedCountBefore(long timeMs) {
        return Math.min(size(), (markersBefore(timeMs) + 1) * Marker.EVERY);
    }

    private long markersBefore(long timeMs) {
        long low = 0;
        long high = size() / Marker.EVERY;
        while (low < high) {
            long middle = (low + high + 1) / 2;
            if (marker(middle).postedAtMs() < timeMs) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** What the first {@code count} entries add up to. */
    public Totals totalsOf(long count) {
        if (count == size()) {
            return Totals.ofSeller().add(accounts.totals());
        }
        long markers = count / Marker.EVERY;
        Totals totals = markers == 0 ? Totals.ofSeller() : marker(markers).totals();
        slice(markers * Marker.EVERY, count).forEach(each -> totals.post(each.entry()));
        return totals;
    }

    /** The entries from number {@code from} to just before {@code to}. */
    public List<PlacedEntry> slice(long from, long to) {
        return newestFirst(from, to).toList().reversed();
    }

    /**
     * The entries between two numbers, in the order posted. They are read from the first number towards the second, which may be lower.
     * Each read gives the next one's position, so evicted entries are fetched one by one. It waits for those up to the next marker,
     * and leaves the rest out from the first that is missing.
     */
    public List<PlacedEntry> sliceAtHand(long start, long end) {
        List<PlacedEntry> entries = new ArrayList<>();
        for (long at = start; at != end; ) {
            long next = end > at
                    ? Math.min(end, (at / Marker.EVERY + 1) * Marker.EVERY)
                    : Math.max(end, (at - 1) / Marker.EVERY * Marker.EVERY);
            try {
                entries.addAll(end > at ? entries.size() : 0, slice(Math.min(at, next), Math.max(at, next)));
            } catch (Evicted miss) {
                if (entries.isEmpty()) {
                    throw miss;
                }
                break;
            }
            at = next;
        }
        return entries;
    }

    /** The entries of a {@link #slice}, found by walking back from the next marker. It reads only as far as it is consumed. */
    public Stream<PlacedEntry> newestFirst(long from, long to) {
        if (from >= to) {
            return Stream.empty();
        }
        long above = Math.ceilDiv(to, Marker.EVERY);
        long count = Math.min(above * Marker.EVERY, size());
        long position =
                count == size() ? accounts.lastPosition() : marker(above).position();
        return Stream.iterate(
                        PlacedEntry.at(history, position),
                        each -> PlacedEntry.at(
                                history, each.position() - each.posted().backBytes()))
                .limit(count - from)
                .skip(count - to);
    }

    private Marker marker(long number) {
        return Marker.read(requireNonNull(history.find(Marker.key(accounts.seller(), accounts.currency(), number)))
                .value());
    }
}
