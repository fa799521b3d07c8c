package pay.tessaly.gatewaysimulator.model;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;

/**
 * A planted difference between the settlement feed and what really happened.
 *
 * @param operation the gateway's id in the row, or in the row that was left out
 */
public record FeedBreak(Kind kind, String operation) {
    /** What is wrong with the row. */
    public enum Kind {
        LEFT_OUT,
        EXTRA,
        DUPLICATE,
        WRONG_AMOUNT,
        WRONG_CURRENCY;

        @JsonValue
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * Every break asked for so far.
     *
     * @param waiting those that wait for a row, since rows that have been read never change
     */
    public record Report(List<FeedBreak> planted, List<Kind> waiting) {}
}
