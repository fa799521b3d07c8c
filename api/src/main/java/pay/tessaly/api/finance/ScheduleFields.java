package pay.tessaly.api.finance;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Times;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.shard.CronRules;
import pay.tessaly.engine.shard.Timetable;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.Schedule;
import pay.tessaly.money.finance.Terms;

/** When a payout schedule runs: at a fixed interval, or by a cron expression in a time zone. */
final class ScheduleFields {
    private static final long MAX_EVERY_S = 366 * 86_400L;

    private ScheduleFields() {}

    static Schedule.Plan read(Exchange exchange, Fields body, Terms terms) {
        for (String other : body.has("cron") ? List.of("every_s", "first_at") : List.of("time_zone")) {
            if (body.has(other)) {
                throw body.invalid(
                        other, body.has("cron") ? "can't be given beside cron" : "is only for a schedule with cron");
            }
        }
        return body.has("cron") ? byCron(exchange, body, terms) : byInterval(body, terms);
    }

    private static Schedule.Plan byInterval(Fields body, Terms terms) {
        long firstAtMs = body.has("first_at") ? Times.startMs("first_at", body.text("first_at")) : 0;
        if (body.has("first_at") && firstAtMs <= 0) {
            throw body.invalid("first_at", "must be after 1970");
        }
        return new Schedule.Plan(terms, body.whole("every_s", 1, MAX_EVERY_S) * 1000, firstAtMs);
    }

    private static Schedule.Plan byCron(Exchange exchange, Fields body, Terms terms) {
        exchange.requireLevel(Timetable.since(body.text("cron")));
        ZoneId zone = Times.zone("time_zone", body.has("time_zone") ? body.text("time_zone") : null);
        return new Schedule.Plan(terms, 0, 0, body.text("cron"), zone.getId());
    }

    /** Only for a schedule that isn't saved yet. */
    static void requireClearCron(Fields body) {
        String problem = body.has("cron") ? CronRules.problemOf(body.text("cron")) : null;
        if (problem != null) {
            throw body.invalid("cron", problem);
        }
    }

    /** Chooses the first time, unless the plan states it. */
    static FinanceCommand.AddSchedule toAdd(Exchange exchange, String id, Schedule.Plan plan) {
        long nowMs = exchange.reactor().loop().wallMs();
        if (plan.isCron()) {
            return new FinanceCommand.AddSchedule(id, plan, firstTimeByCron(plan, nowMs));
        }
        boolean choosesTime =
                plan.firstAtMs() == 0 && exchange.placement().featureLevel().atLeast(FeatureLevel.V0_8);
        return new FinanceCommand.AddSchedule(id, plan, choosesTime ? nowMs + plan.everyMs() : 0);
    }

    /** After a restore, an earlier release's schedule may be added again without the rules for new ones. */
    private static long firstTimeByCron(Schedule.Plan plan, long nowMs) {
        long firstAtMs;
        try {
            firstAtMs = Timetable.of(plan).nextAfter(nowMs);
        } catch (IllegalArgumentException | DateTimeException _) {
            firstAtMs = Long.MAX_VALUE;
        }
        if (firstAtMs == Long.MAX_VALUE) {
            throw Problem.invalid("cron", CronRules.FORM);
        }
        return firstAtMs;
    }

    /** What a repeat after a restore must add to the body, to get the same times. */
    static Map<String, String> chosenFor(FinanceCommand.AddSchedule add) {
        return add.plan().isCron() || add.chosenAtMs() == 0
                ? Map.of()
                : Map.of("first_at", Json.time(add.chosenAtMs()));
    }

    static void write(Schedule.Plan plan, JsonBuffer json) {
        if (plan.isCron()) {
            json.writeStringProperty("cron", plan.cron()).writeStringProperty("time_zone", plan.zone());
        } else {
            json.writeNumberProperty("every_s", plan.everyMs() / 1000);
        }
    }
}
