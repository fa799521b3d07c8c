package pay.tessaly.engine.shard;

import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a new schedule's cron expression must be. {@link Timetable} reads more than that, since saved schedules may have it. */
public final class CronRules {
    public static final String FORM = "must have five fields and match some time, as \"0 6 * * MON\" does";

    /** Sunday is both the week's first day and its last. Programs differ on whether these forms reach from one to the other. */
    private static final Pattern UNCLEAR_WEEKDAYS = Pattern.compile("(?i)(?:^|,)(?:SUN-(?:SUN|7)|(?!SUN|0+/)\\w+/)");

    private static final int LEAP_YEAR = 2000;

    private CronRules() {}

    /** Gives the rest of a sentence about the expression, or null if it is fine. */
    public static @Nullable String problemOf(String cron) {
        String[] fields = cron.strip().split("\\s+", -1);
        if (fields.length != 5 || cron.contains("|")) {
            return FORM;
        }
        try {
            new Timetable(cron, ZoneOffset.UTC);
        } catch (IllegalArgumentException _) {
            return FORM;
        }
        if (!fields[2].equals("*") && !fields[4].equals("*")) {
            return "must have * for the day of the month or for the day of the week, since cron programs differ on how the two combine";
        }
        if (UNCLEAR_WEEKDAYS.matcher(fields[4]).find()) {
            return "must say which days of the week it means, as MON-FRI/2 or SUN-SAT do, since cron programs differ on where a week ends";
        }
        return someMonthHasADay(fields[2], fields[3]) ? null : FORM;
    }

    /** The library would search for most of a second before it gave up on February 30. Each of these searches ends within a year. */
    private static boolean someMonthHasADay(String days, String months) {
        int earliest = firstDayFrom(Month.JANUARY, "0 0 " + days + " * *").getDayOfMonth();
        return Arrays.stream(Month.values())
                .filter(month -> month.maxLength() >= earliest)
                .anyMatch(month -> firstDayFrom(month, "0 0 1 " + months + " *").getMonth() == month);
    }

    private static LocalDate firstDayFrom(Month month, String cron) {
        long startMs = LocalDate.of(LEAP_YEAR, month, 1)
                .atStartOfDay(ZoneOffset.UTC)
                .toInstant()
                .toEpochMilli();
        long firstMs = new Timetable(cron, ZoneOffset.UTC).nextAfter(startMs - 1);
        return LocalDate.ofInstant(Instant.ofEpochMilli(firstMs), ZoneOffset.UTC);
    }
}
