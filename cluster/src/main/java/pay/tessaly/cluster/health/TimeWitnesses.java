package pay.tessaly.cluster.health;

import java.util.OptionalLong;
import pay.tessaly.cluster.host.Loop;

/**
 * What a node knows of the time of day besides its members' clocks. Those may all be wrong in the same way, and nothing
 * among themselves tells that from a correction. Offsets are from the node's steady clock. Only the loop of the
 * {@link ClusterClock} may call it.
 */
public final class TimeWitnesses {
    /** The cluster's setting that holds the last time which an operator confirmed, in milliseconds since 1970. */
    public static final String SETTING = "confirmed-time";

    /** A larger step of the members' clocks needs a witness. */
    public static final long LARGE_STEP_MS = 300_000;

    /** A witness this close to the new time is further from the old one. */
    public static final long TOLERANCE_MS = LARGE_STEP_MS / 2;

    /** A cluster that seems to have been stopped for longer is likelier to have wrong clocks. */
    static final long LONG_STOP_MS = 14 * 86_400_000L;

    private final Loop system;
    /** The time, if none had passed between the last run and this one. */
    private final OptionalLong lastRunOffsetMs;

    private boolean hasServiceAnswered;
    private OptionalLong serviceOffsetMs = OptionalLong.empty();
    private OptionalLong operatorOffsetMs = OptionalLong.empty();
    private OptionalLong operatorSaidMs = OptionalLong.empty();

    /** @param lastRunMs the cluster's time when this node last ran */
    public TimeWitnesses(Loop system, OptionalLong lastRunMs) {
        this.system = system;
        lastRunOffsetMs = lastRunMs.stream().map(ms -> ms - system.nowMs()).findAny();
    }

    /** An outside service has just answered, with its time or without. */
    public void hearService(OptionalLong wallMs) {
        wallMs.ifPresent(ms -> serviceOffsetMs = OptionalLong.of(ms - system.nowMs()));
        hasServiceAnswered = true;
    }

    /** Only a change says something about the present. The first value that a run hears may be of any age. */
    public void hearOperator(long wallMs) {
        if (wallMs != operatorSaidMs.orElse(wallMs)) {
            operatorOffsetMs = OptionalLong.of(wallMs - system.nowMs());
        }
        operatorSaidMs = OptionalLong.of(wallMs);
    }

    boolean confirm(long offsetMs) {
        return isNear(serviceOffsetMs, offsetMs) || isNear(operatorOffsetMs, offsetMs);
    }

    /** Whether a node that starts with this time should give the service a moment to answer. */
    boolean areAwaitedFor(long offsetMs) {
        return !hasServiceAnswered && isFarFromLastRun(offsetMs);
    }

    /**
     * The time for a node that starts while its members' clocks say this. The service overrules them only if its own time
     * fits the node's last run, and theirs is far later or doesn't fit. Between two times that fit, the earlier does less harm.
     */
    long atStart(long offsetMs) {
        OptionalLong service = serviceOffsetMs;
        if (!isFarFromLastRun(offsetMs)
                || confirm(offsetMs)
                || service.isEmpty()
                || isBeforeLastRun(service.getAsLong())) {
            return offsetMs;
        }
        return isBeforeLastRun(offsetMs) || offsetMs - service.getAsLong() > LARGE_STEP_MS
                ? service.getAsLong()
                : offsetMs;
    }

    /** The time of the last run, if the clocks are long after it and nobody has said whether they are right. */
    OptionalLong insteadOfUnwitnessed(long offsetMs, long longestStopMs) {
        return lastRunOffsetMs.stream()
                .filter(last -> offsetMs - last > longestStopMs
                        && !confirm(offsetMs)
                        && serviceOffsetMs.stream().allMatch(this::isBeforeLastRun))
                .findAny();
    }

    private boolean isFarFromLastRun(long offsetMs) {
        return lastRunOffsetMs.isPresent() && Math.abs(offsetMs - lastRunOffsetMs.getAsLong()) > LARGE_STEP_MS;
    }

    private boolean isBeforeLastRun(long offsetMs) {
        return offsetMs < lastRunOffsetMs.orElseThrow() - ClusterClock.TOLERANCE_MS;
    }

    private static boolean isNear(OptionalLong witness, long offsetMs) {
        return witness.isPresent() && Math.abs(witness.getAsLong() - offsetMs) <= TOLERANCE_MS;
    }
}
