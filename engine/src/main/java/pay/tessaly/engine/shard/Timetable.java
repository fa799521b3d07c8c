package pay.tessaly.engine.shard;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneRules;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.finance.Schedule;

/**
 * The times of a cron expression in a time zone. The expression is matched against the local clock, and each match is one instant. So a
 * time that the clocks skip comes an hour later, and one that they repeat comes once: no payout run is lost or doubled.
 */
public final class Timetable {
    private static final CronParser PARSER = new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));

    /** More than any change of the clocks. */
    private static final Duration LONGEST_SHIFT = Duration.ofHours(3);

    /** The library takes the name for 7, and would refuse the range as backward. */
    private static final Pattern RANGE_FROM_SUNDAY = Pattern.compile("(?i)\\bSUN(?=-(?!SUN|0*7))");

    private final ExecutionTime local;
    private final ZoneId zone;

    /** @throws IllegalArgumentException if it isn't an expression of five fields */
    public Timetable(String cron, ZoneId zone) {
        try {
            local = ExecutionTime.forCron(
                    PARSER.parse(RANGE_FROM_SUNDAY.matcher(cron).replaceAll("0")));
        } catch (IndexOutOfBoundsException unevenAlternatives) {
            throw new IllegalArgumentException(unevenAlternatives);
        }
        this.zone = zone;
    }

    /** The level from which every node can read the expression. */
    public static FeatureLevel since(String cron) {
        return RANGE_FROM_SUNDAY.matcher(cron).find() ? FeatureLevel.V0_8 : FeatureLevel.V0_7;
    }

    public static Timetable of(Schedule.Plan plan) {
        return new Timetable(plan.cron(), ZoneId.of(plan.zone()));
    }

    /** Gives the last of any schedule's times that isn't after a given one. */
    public static LongUnaryOperator lastTimesOf(Schedule schedule) {
        return schedule.plan().isCron() ? of(schedule.plan())::lastTimeBy : schedule::lastTimeBy;
    }

    /** It is {@link Long#MAX_VALUE} if there is none. */
    public long nextAfter(long timeMs) {
        Instant after = Instant.ofEpochMilli(timeMs);
        ZoneRules rules = zone.getRules();
        int offsetS = Math.min(
                rules.getOffset(after).getTotalSeconds(),
                rules.getOffset(after.minus(LONGEST_SHIFT)).getTotalSeconds());
        Optional<ZonedDateTime> next = local.nextExecution(
                after.truncatedTo(ChronoUnit.MINUTES).plusSeconds(offsetS).atZone(ZoneOffset.UTC));
        while (next.isPresent() && instantMs(next.get()) <= timeMs) {
            next = local.nextExecution(next.get());
        }
        return next.map(this::instantMs).orElse(Long.MAX_VALUE);
    }

    private long instantMs(ZonedDateTime onLocalClock) {
        return onLocalClock.toLocalDateTime().atZone(zone).toInstant().toEpochMilli();
    }

    /** It only goes forward, from ever further back, so it agrees with {@link #nextAfter}. It is 0 if there is none since 1970. */
    public long lastTimeBy(long timeMs) {
        long lastMs = 0;
        for (long backMs = 60_000; lastMs == 0 && backMs < timeMs; backMs *= 2) {
            for (long nextMs = nextAfter(timeMs - backMs); nextMs <= timeMs; nextMs = nextAfter(nextMs)) {
                lastMs = nextMs;
            }
        }
        return lastMs;
    }
}
