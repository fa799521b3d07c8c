package pay.tessaly.gatewaysimulator.rules;

import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Weather;

/** The settings in force. They are replaced whole, so that a call sees one consistent set. */
record Conditions(
        List<Weather> timeline, long startUs, double callsPerS, long keyTtlUs, long seed, List<URI> callbacks) {
    static final Conditions INITIAL =
            new Conditions(List.of(Weather.INSTANT), 0, 1, TimeUnit.HOURS.toMicros(24), 0, List.of());

    Conditions with(Schedule schedule, long nowUs) {
        return new Conditions(
                schedule.timeline(),
                schedule.startEpochMs() == null ? nowUs : schedule.startEpochMs() * 1000,
                schedule.callsPerS(),
                schedule.keyTtlS() == null ? keyTtlUs : Math.round(schedule.keyTtlS() * 1e6),
                Objects.requireNonNullElse(schedule.seed(), seed),
                List.copyOf(Objects.requireNonNullElse(schedule.callbacks(), callbacks)));
    }

    Weather weatherAt(long nowUs) {
        return timeline.get(indexAt(nowUs));
    }

    long untilChangeUs(long nowUs) {
        int next = indexAt(nowUs) + 1;
        return next < timeline.size() ? beginsUs(next) - nowUs : Long.MAX_VALUE;
    }

    private int indexAt(long nowUs) {
        int index = 0;
        while (index + 1 < timeline.size() && beginsUs(index + 1) <= nowUs) {
            index++;
        }
        return index;
    }

    private long beginsUs(int index) {
        return startUs + Math.round(timeline.get(index).atS() * 1e6);
    }
}
