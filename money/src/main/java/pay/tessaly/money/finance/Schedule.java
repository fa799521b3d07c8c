package pay.tessaly.money.finance;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** Starts a payout run at fixed intervals, or by the calendar. */
public record Schedule(String id, Plan plan, long nextAtMs, boolean stopped) implements Encodable {
    /** Leaves room for the time in a run's id. */
    public static final int MAX_ID_CHARS = 40;

    private static final DateTimeFormatter IN_ID =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /**
     * @param everyMs 0 if it has a cron expression in its place. Replicas may have different rules for a time zone, so the leader
     *     works those times out, and its commands state them. Since V0_7
     * @param firstAtMs 0 for one interval after the schedule is made
     */
    public record Plan(Terms terms, long everyMs, long firstAtMs, String cron, String zone) implements Encodable {
        public Plan(Terms terms, long everyMs, long firstAtMs) {
            this(terms, everyMs, firstAtMs, "", "");
        }

        public boolean isCron() {
            return everyMs == 0;
        }

        @Override
        public void write(Encoder out) {
            terms.write(out);
            out.number(everyMs).number(firstAtMs);
            if (isCron()) {
                out.text(cron).text(zone);
            }
        }

        static Plan read(Decoder in) {
            var plan = new Plan(Terms.read(in), in.number(), in.number());
            return plan.isCron() ? new Plan(plan.terms, 0, plan.firstAtMs, in.text(), in.text()) : plan;
        }
    }

    /** The same schedule, due at the first of its times that is after now. */
    Schedule after(long nowMs) {
        long intervals = Math.max(0, Math.floorDiv(nowMs - nextAtMs, plan.everyMs) + 1);
        return new Schedule(id, plan, nextAtMs + intervals * plan.everyMs, stopped);
    }

    /** The id of the run for the time before {@code nextAtMs}. */
    String lastRunId() {
        return runIdAt(nextAtMs - plan.everyMs);
    }

    public String runIdAt(long timeMs) {
        return id + '-' + IN_ID.format(Instant.ofEpochMilli(timeMs));
    }

    /** The last of its times that isn't after this one, as if it had always existed. Only for fixed intervals. */
    public long lastTimeBy(long timeMs) {
        return timeMs - Math.floorMod(timeMs - nextAtMs, plan.everyMs);
    }

    @Override
    public void write(Encoder out) {
        plan.write(out.text(id));
        out.number(nextAtMs).flag(stopped);
    }

    public static Schedule read(Decoder in) {
        return new Schedule(in.text(), Plan.read(in), in.number(), in.flag());
    }
}
