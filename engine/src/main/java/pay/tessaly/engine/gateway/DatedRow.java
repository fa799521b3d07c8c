package pay.tessaly.engine.gateway;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A row of the feed with its {@code created_at}, by which the provider cuts its settlement files. Nothing is booked by that time.
 *
 * @param createdAt null unless the row has an RFC 3339 time there
 */
public record DatedRow(Settlements.Row row, @Nullable Instant createdAt) {
    /** A clock that counts whole seconds has moved on by then. */
    public static final Duration BETWEEN_READS = Duration.ofMillis(1100);

    /** An adapter that works a row's true time out anew for each answer may round it differently. */
    private static final Duration ROUNDING = Duration.ofMillis(500);

    private static final int CREATED_AT = FeedPage.COLUMNS.size();

    /** Whether two reads of one row, {@link #BETWEEN_READS} apart, gave its own time and not the present. */
    public static boolean lasts(Instant first, Instant again) {
        return Duration.between(first, again).abs().compareTo(ROUNDING) <= 0;
    }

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
