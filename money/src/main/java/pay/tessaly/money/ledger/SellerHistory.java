package pay.tessaly.money.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Archive;

/** One seller's entries in one currency, numbered from 0 in the order posted. */
public final class SellerHistory {
    private final Archive archive;
    private final SellerAccounts accounts;

    SellerHistory(Archive archive, SellerAccounts accounts) {
        this.archive = archive;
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
        long first = low * Marker.EVERY;
        return first
                + slice(first, Math.min(size(), first + Marker.EVERY)).stream()
                        .filter(each -> each.posted().postedAtMs() < timeMs)
                        .count();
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

    /** The entries from number {@code from} to just before {@code to}, found by walking back from the next marker. */
    public List<PlacedEntry> slice(long from, long to) {
        List<PlacedEntry> found = new ArrayList<>();
        if (from < to) {
            long above = Math.ceilDiv(to, Marker.EVERY);
            long count = Math.min(above * Marker.EVERY, size());
            long position =
                    count == size() ? accounts.lastPosition() : marker(above).position();
            for (; count > from; count--) {
                PlacedEntry each = PlacedEntry.at(archive, position);
                if (count <= to) {
                    found.add(each);
                }
                position -= each.posted().backBytes();
            }
        }
        return found.reversed();
    }

    private Marker marker(long number) {
        return Marker.read(requireNonNull(archive.find(Marker.key(accounts.seller(), accounts.currency(), number)))
                .value());
    }
}
