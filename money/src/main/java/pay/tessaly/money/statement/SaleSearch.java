package pay.tessaly.money.statement;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.SellerHistory;
import pay.tessaly.money.pending.PendingFunds;

/**
 * One step of the search for a completed checkout's sale among a seller's entries. It widens both ways from the time of
 * completion until it finds the sale, so clocks that differ between shards cost time, never the answer.
 *
 * @param found the sale and the entries that it leads to, or nothing
 */
public record SaleSearch(List<PlacedEntry> found, Span searched, boolean isOver) implements Encodable {
    private static final int FIRST_STEP_ENTRIES = 128;
    private static final int MAX_STEP_ENTRIES = 512;

    static SaleSearch step(SellerHistory history, LedgerQuery.Sale query, PendingFunds pending) {
        Span before = query.searched();
        if (before.equals(Span.UNSET)) {
            long start = history.roundedCountBefore(query.nearMs() + 1);
            before = new Span(start, start);
        }
        long step = Math.clamp(before.size(), FIRST_STEP_ENTRIES, MAX_STEP_ENTRIES);
        Span after = new Span(Math.max(0, before.from() - step), Math.min(history.size(), before.to() + step));
        // A sale is posted just before its checkout completes, so the later entries are seldom read.
        Optional<PlacedEntry> sale = find(history.newestFirst(after.from(), before.from()), query);
        if (sale.isEmpty()) {
            sale = find(history.newestFirst(before.to(), after.to()), query);
        }
        List<PlacedEntry> found = sale.stream()
                .flatMap(sold -> Stream.concat(Stream.of(sold), pending.movesOf(sold).stream()))
                .toList();
        return new SaleSearch(found, after, sale.isPresent() || after.size() == history.size());
    }

    private static Optional<PlacedEntry> find(Stream<PlacedEntry> entries, LedgerQuery.Sale query) {
        return entries.filter(each -> each.entry().kind() == EntryKind.SALE
                        && each.entry().checkout().equals(query.checkout()))
                .findFirst();
    }

    @Override
    public void write(Encoder out) {
        searched.write(out.list(found, PlacedEntry::write));
        out.flag(isOver);
    }

    public static SaleSearch read(Decoder in) {
        return new SaleSearch(in.list(PlacedEntry::read), Span.read(in), in.flag());
    }
}
