package pay.tessaly.engine.gateway;

import java.time.DateTimeException;
import java.time.Instant;
import java.util.OptionalLong;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpDates;

/**
 * The optional header of the feed's answers that says up to which time the feed is whole. Without it, a feed that withholds its newest
 * rows looks like one that has no more, and their sales become breaks.
 */
public final class Watermark {
    public static final String HEADER = "tpay-watermark";

    private static final long NO_DATE = -1;

    private Watermark() {}

    /**
     * How far an answer's watermark is behind its {@code Date}. Both are of the gateway's clock, so no node's clock matters.
     *
     * @return empty unless it has both, and both can be read
     */
    public static OptionalLong lagMs(Headers answer) {
        String watermark = answer.get(HEADER);
        long dateMs = watermark == null ? NO_DATE : HttpDates.parse(answer.get("date"), NO_DATE);
        try {
            return dateMs == NO_DATE
                    ? OptionalLong.empty()
                    : OptionalLong.of(
                            Math.clamp(dateMs - Instant.parse(watermark).toEpochMilli(), 0, dateMs));
        } catch (DateTimeException | ArithmeticException _) {
            return OptionalLong.empty();
        }
    }
}
