package pay.tessaly.api;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.statement.Span;

/** Dates and times in requests. A date is a day in UTC. */
public final class Times {
    private static final String DAY = "[0-9]{4}-[0-9]{2}-[0-9]{2}";

    private Times() {}

    /** The day's number from 1970, if it is over. */
    public static long pastDay(String field, String text, long nowMs) {
        if (!isDate(text) || endMs(field, text) > nowMs) {
            throw Problem.invalid(field, "must be a day that has ended in UTC, such as 2026-12-31");
        }
        return LocalDate.parse(text).toEpochDay();
    }

    /** The period between the request's {@code from} and {@code to}. Either may be left out. */
    public static Span period(Target target) {
        return period(target, ZoneOffset.UTC);
    }

    /** With its days in that zone. */
    public static Span period(Target target, ZoneId zone) {
        String from = target.parameter("from");
        String to = target.parameter("to");
        Span timesMs = new Span(
                from == null ? Long.MIN_VALUE : parse("from", from, 0, zone),
                to == null ? Long.MAX_VALUE : parse("to", to, 1, zone));
        if (timesMs.to() <= timesMs.from()) {
            throw Problem.invalid("to", "must be after from");
        }
        return timesMs;
    }

    /** A zone's name in either case, or an offset from UTC. With no name it is UTC. */
    public static ZoneId zone(String field, @Nullable String name) {
        try {
            ZoneId zone = ZoneId.of(ZoneId.getAvailableZoneIds().stream()
                    .filter(known -> known.equalsIgnoreCase(name))
                    .findAny()
                    .orElse(name == null ? "UTC" : name));
            return zone.equals(ZoneOffset.UTC) ? ZoneId.of("UTC") : zone;
        } catch (DateTimeException _) {
            throw Problem.invalid(field, "must be a name such as Europe/Paris");
        }
    }

    /** A time, or the start of a day. */
    public static long startMs(String field, String text) {
        return parse(field, text, 0, ZoneOffset.UTC);
    }

    /** A time, or the end of a day. */
    public static long endMs(String field, String text) {
        return parse(field, text, 1, ZoneOffset.UTC);
    }

    private static long parse(String field, String text, int daysLater, ZoneId zone) {
        if (!isDate(text)) {
            return timeMs(field, text, "a date such as 2026-12-31, or a time such as 2026-12-31T09:30:00Z");
        }
        try {
            return LocalDate.parse(text)
                    .plusDays(daysLater)
                    .atStartOfDay(zone)
                    .toInstant()
                    .toEpochMilli();
        } catch (DateTimeException _) {
            throw Problem.invalid(field, "is a day that doesn't exist");
        }
    }

    /** Entries have whole milliseconds, so a time between two of them belongs to the later. */
    public static long timeMs(String field, String text, String wanted) {
        return timeMs(() -> field, text, wanted);
    }

    static long timeMs(Supplier<String> field, String text, String wanted) {
        WrittenTime time = WrittenTime.parse(text);
        if (time == null) {
            throw Problem.invalid(field.get(), "must be " + wanted);
        }
        if (!time.hasOffset()) {
            throw Problem.invalid(
                    field.get(), "needs Z or an offset from UTC at its end, as in 2026-12-31T09:30:00+01:00");
        }
        try {
            return time.toInstant().plusNanos(999_999).toEpochMilli();
        } catch (DateTimeException _) {
            throw Problem.invalid(field.get(), "has a day, a time of day or an offset that doesn't exist");
        }
    }

    private static boolean isDate(String text) {
        return text.matches(DAY);
    }
}
