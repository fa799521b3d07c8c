package pay.tessaly.engine.gateway;

import java.time.DateTimeException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A row of the feed with its {@code created_at}, by which the provider cuts its settlement files. Nothing is booked by that time.
 *
 * @param createdAt null unless the row has an RFC 3339 time there
 */
public record DatedRow(Settlements.Row row, @Nullable Instant createdAt) {
    private static final int CREATED_AT = FeedPage.COLUMNS.size();

    static DatedRow of(long seq, Cells cells, int columns) {
        String[] texts = cells.texts();
        boolean hasCell = texts.length == columns && columns > CREATED_AT;
        return new DatedRow(FeedRows.row(seq, cells, columns), hasCell ? timeIn(texts[CREATED_AT]) : null);
    }

    private static @Nullable Instant timeIn(String text) {
        try {
            return Instant.parse(text);
        } catch (DateTimeException _) {
            return null;
        }
    }
}
