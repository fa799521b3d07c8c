package pay.tessaly.client;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Starts payout runs at fixed intervals, or by the calendar.
 *
 * @param minimum a seller with less than this isn't paid
 * @param everyS null if it has a {@code cron}
 * @param nextAt null once it is stopped
 */
public record PayoutSchedule(
        String id,
        Status status,
        String currency,
        long minimum,
        @Nullable String group,
        @Nullable Long everyS,
        @Nullable String cron,
        @Nullable String timeZone,
        @Nullable Instant nextAt,
        @Nullable String gateway) {
    public enum Status {
        ACTIVE,
        STOPPED
    }

    /** What {@link Tessaly#createSchedule} asks for. */
    public static final class Terms {
        private final Map<String, Object> fields;

        private Terms(Map<String, Object> fields) {
            this.fields = fields;
        }

        /** @param interval in whole seconds */
        public static Terms every(Duration interval, String currency) {
            return new Terms(Map.of("currency", currency, "every_s", interval.toSeconds()));
        }

        /** @param cron minute, hour, day of the month, month and day of the week, as in {@code 0 6 * * MON} */
        public static Terms cron(String cron, ZoneId zone, String currency) {
            return new Terms(Map.of("currency", currency, "cron", cron, "time_zone", zone.getId()));
        }

        public Terms withMinimum(long minimum) {
            return with("minimum", minimum);
        }

        /** It pays only the sellers whose settings have this payout group. */
        public Terms withGroup(String group) {
            return with("group", group);
        }

        /** Runs are named after their times, so a schedule that is made again after a restore needs its original one. */
        public Terms withFirstAt(Instant firstAt) {
            return with("first_at", firstAt.toString());
        }

        /** Every seller is paid by this gateway, whatever it holds. */
        public Terms withGateway(String gateway) {
            return with("gateway", gateway);
        }

        private Terms with(String name, Object value) {
            Map<String, Object> more = new TreeMap<>(fields);
            more.put(name, value);
            return new Terms(more);
        }

        String toJson() {
            return Tessaly.JSON.writeValueAsString(new TreeMap<>(fields));
        }
    }
}
