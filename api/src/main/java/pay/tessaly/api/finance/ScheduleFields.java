package pay.tessaly.api.finance;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Times;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.shard.Timetable;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.Schedule;
import pay.tessaly.money.finance.Terms;

/** When a payout schedule runs: at a fixed interval, or by a cron expression in a time zone. */
final class ScheduleFields {
    private static final long MAX_EVERY_S = 366 * 86_400L;
    private static final String CRON_RULE = "must have five fields and match some time, as \"0 6 * * MON\" does";

    private ScheduleFields() {}

    static FinanceCommand.AddSchedule read(Exchange exchange, String id, Fields body, Terms terms) {
        for (String other : body.has("cron") ? List.of("every_s", "first_at") : List.of("time_zone")) {
            if (body.has(other)) {
                throw body.invalid(
                        other, body.has("cron") ? "can't be given beside cron" : "is only for a schedule with cron");
            }
        }
        return body.has("cron") ? byCron(exchange, id, body, terms) : byInterval(exchange, id, body, terms);
    }

    private static FinanceCommand.AddSchedule byInterval(Exchange exchange, String id, Fields body, Terms terms) {
        long firstAtMs = body.has("first_at") ? Times.startMs("first_at", body.text("first_at")) : 0;
        if (body.has("first_at") && firstAtMs <= 0) {
            throw body.invalid("first_at", "must be after 1970");
        }
        var plan = new Schedule.Plan(terms, body.whole("every_s", 1, MAX_EVERY_S) * 1000, firstAtMs);
        boolean choosesTime =
                firstAtMs == 0 && exchange.placement().featureLevel().atLeast(FeatureLevel.V0_8);
        return new FinanceCommand.AddSchedule(
                id, plan, choosesTime ? exchange.reactor().loop().wallMs() + plan.everyMs() : 0);
    }

    /** What a repeat after a restore must add to the body, to get the same times. */
    static Map<String, String> chosenFor(FinanceCommand.AddSchedule add) {
        return add.plan().isCron() || add.chosenAtMs() == 0
                ? Map.of()
                : Map.of("first_at", Json.time(add.chosenAtMs()));
    }

    private static FinanceCommand.AddSchedule byCron(Exchange exchange, String id, Fields body, Terms terms) {
        exchange.requireLevel(FeatureLevel.V0_7);
        String zone = body.has("time_zone") ? body.text("time_zone") : "UTC";
        if (!ZoneId.getAvailableZoneIds().contains(zone)) {
            throw body.invalid("time_zone", "must be a name such as Europe/Paris");
        }
        var plan = new Schedule.Plan(terms, 0, 0, body.text("cron"), zone);
        long firstAtMs;
        try {
            firstAtMs = Timetable.of(plan).nextAfter(exchange.reactor().loop().wallMs());
        } catch (IllegalArgumentException | DateTimeException _) {
            throw body.invalid("cron", CRON_RULE);
        }
        if (firstAtMs == Long.MAX_VALUE) {
            throw body.invalid("cron", CRON_RULE);
        }
        return new FinanceCommand.AddSchedule(id, plan, firstAtMs);
    }

    static void write(Schedule.Plan plan, JsonBuffer json) {
        if (plan.isCron()) {
            json.writeStringProperty("cron", plan.cron()).writeStringProperty("time_zone", plan.zone());
        } else {
            json.writeNumberProperty("every_s", plan.everyMs() / 1000);
        }
    }
}
