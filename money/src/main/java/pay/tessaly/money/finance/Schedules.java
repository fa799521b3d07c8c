package pay.tessaly.money.finance;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/**
 * The home shard's schedules. Times that pass in an outage, or while the last run has accounts left, make one run together. A run that
 * only waits for some payouts holds no later one up. Below V0_8 it does, since no leader names it as {@code through}.
 */
public final class Schedules implements Encodable {
    private static final int MAX_ACTIVE = 200;

    private final Map<String, Schedule> active = new TreeMap<>();
    private final Filed<Schedule> stopped;
    private final Runs runs;

    Schedules(ShardHistory history, Runs runs) {
        stopped = new Filed<>(history, "schedule", Schedule::read);
        this.runs = runs;
    }

    Collection<Schedule> active() {
        return active.values();
    }

    @Nullable
    Schedule find(String id) {
        Schedule schedule = active.get(id);
        return schedule != null ? schedule : stopped.find(id);
    }

    /** @param chosenAtMs see {@link FinanceCommand.AddSchedule} */
    Reply add(String id, Schedule.Plan plan, long chosenAtMs, long nowMs, Effects effects) {
        Schedule known = find(id);
        if (known != null) {
            return known.plan().equals(plan) ? Reply.of(known) : Verdict.ID_REUSED;
        }
        if (active.size() >= MAX_ACTIVE) {
            return Verdict.TOO_MANY_OPEN;
        }
        Schedule schedule = chosenAtMs != 0
                ? new Schedule(id, plan, chosenAtMs, false)
                : new Schedule(id, plan, plan.firstAtMs() == 0 ? nowMs : plan.firstAtMs(), false).after(nowMs);
        active.put(id, schedule);
        effects.accepted(Act.of("schedule.added", id).worth(plan.terms().currency(), 0));
        return Reply.of(schedule);
    }

    Reply stop(String id, Effects effects) {
        Schedule schedule = active.remove(id);
        if (schedule != null) {
            stopped.add(id, new Schedule(id, schedule.plan(), schedule.nextAtMs(), true));
            effects.accepted(Act.of("schedule.stopped", id));
        }
        return Finance.found(find(id));
    }

    /** @param through the open runs that have examined all their accounts, or were canceled */
    public boolean anyDue(long nowMs, List<String> through) {
        return active.values().stream()
                .anyMatch(schedule -> !schedule.plan().isCron() && isDue(schedule, nowMs, through));
    }

    public List<Schedule> dueByCron(long nowMs, List<String> through) {
        return active.values().stream()
                .filter(schedule -> schedule.plan().isCron() && isDue(schedule, nowMs, through))
                .toList();
    }

    /** A second copy finds the schedule past that time, and starts nothing. */
    Reply startByCron(FinanceCommand.StartCronRun asked, long nowMs) {
        Schedule schedule = active.get(asked.schedule());
        if (schedule != null && isDue(schedule, asked.timeMs(), asked.through())) {
            active.put(schedule.id(), new Schedule(schedule.id(), schedule.plan(), asked.nextAtMs(), false));
            runs.start(schedule.runIdAt(asked.timeMs()), schedule.plan().terms(), schedule.id(), nowMs, Effects.NONE);
        }
        return Verdict.OK;
    }

    private boolean isDue(Schedule schedule, long nowMs, List<String> through) {
        return nowMs >= schedule.nextAtMs()
                && !runs.isFull()
                && runs.open().stream()
                        .filter(run -> run.schedule().equals(schedule.id()))
                        .allMatch(run -> through.contains(run.id()) && !runs.isHalfFull());
    }

    Reply startDue(List<String> through, long nowMs) {
        for (Map.Entry<String, Schedule> each : active.entrySet()) {
            if (!each.getValue().plan().isCron() && isDue(each.getValue(), nowMs, through)) {
                Schedule next = each.getValue().after(nowMs);
                each.setValue(next);
                runs.start(next.lastRunId(), next.plan().terms(), next.id(), nowMs, Effects.NONE);
            }
        }
        return Verdict.OK;
    }

    @Override
    public void write(Encoder out) {
        out.list(active.values(), Schedule::write);
    }

    void load(Decoder in) {
        in.list(Schedule::read).forEach(schedule -> active.put(schedule.id(), schedule));
    }
}
