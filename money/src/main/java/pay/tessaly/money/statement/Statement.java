package pay.tessaly.money.statement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.SellerHistory;
import pay.tessaly.money.journal.Totals;

/**
 * One page of a seller's statement.
 *
 * @param whole the entries of all pages. The first page fixes it, so all have the same opening and closing
 * @param left those of later pages
 * @param beforePage the totals before the oldest of {@code entries}, which are in the order posted
 */
public record Statement(
        Span whole, Span left, Totals opening, Totals closing, Totals beforePage, List<PlacedEntry> entries)
        implements Encodable {

    /** Null if the query's spans don't belong to its seller and times. */
    static @Nullable Statement of(SellerHistory history, LedgerQuery.StatementPage query) {
        Span inTime = new Span(
                history.countBefore(query.timesMs().from()),
                history.countBefore(query.timesMs().to()));
        boolean isFirst = query.whole().equals(Span.UNSET);
        Span whole = isFirst ? inTime : query.whole();
        Span left = isFirst ? inTime : query.left();
        if (!inTime.contains(whole) || !whole.contains(left)) {
            return null;
        }
        Totals opening = history.totalsOf(whole.from());
        Totals closing = history.totalsOf(whole.to());
        long wanted = Math.min(query.limit(), left.size());
        List<PlacedEntry> entries = query.newestFirst()
                ? history.sliceAtHand(left.to(), left.to() - wanted)
                : history.sliceAtHand(left.from(), left.from() + wanted);
        long size = entries.size();
        long from = query.newestFirst() ? left.to() - size : left.from();
        return new Statement(
                whole,
                query.newestFirst() ? new Span(left.from(), from) : new Span(from + size, left.to()),
                opening,
                closing,
                history.totalsOf(from),
                entries);
    }

    @Override
    public void write(Encoder out) {
        List.of(whole, left, opening, closing, beforePage).forEach(part -> part.write(out));
        out.list(entries, PlacedEntry::write);
    }

    public static Statement read(Decoder in) {
        return new Statement(
                Span.read(in),
                Span.read(in),
                Totals.ofSeller().load(in),
                Totals.ofSeller().load(in),
                Totals.ofSeller().load(in),
                in.list(PlacedEntry::read));
    }
}
