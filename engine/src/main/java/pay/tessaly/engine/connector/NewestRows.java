package pay.tessaly.engine.connector;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import pay.tessaly.engine.connector.TransactionLog.Dated;
import pay.tessaly.engine.gateway.EarlierPayments;

/** The rows of a provider's latest transactions, newest first. It lists no more pages than its readers need. */
final class NewestRows {
    /** A search that gets this many knows that there may be more. */
    static final int MAX_ROWS = EarlierPayments.ROWS_AT_EACH_END;

    private final List<Dated> rows = new ArrayList<>();
    private String cursor = "";
    private boolean hasEnded;

    /**
     * Reads may overlap or fail, and each goes on from the last page that any of them got.
     *
     * @param pages lists the page after a cursor
     */
    void read(long skipped, int limit, BiConsumer<String, Consumer<Connector.Page>> pages, Consumer<List<Dated>> then) {
        if (hasEnded || rows.size() - skipped >= limit) {
            then.accept(rows.stream().skip(skipped).limit(limit).toList());
            return;
        }
        String asked = cursor;
        pages.accept(asked, page -> {
            if (!hasEnded && cursor.equals(asked)) {
                page.transactions()
                        .forEach(each -> each.rows().forEach(row -> rows.add(new Dated(each.createdS(), row))));
                cursor = page.next();
                hasEnded = cursor.isEmpty() || rows.size() >= MAX_ROWS;
            }
            read(skipped, limit, pages, then);
        });
    }
}
