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

    private final Loop system;
    private final OptionalLong lastRunMs;
    private boolean hasServiceAnswered;
    private OptionalLong serviceOffsetMs = OptionalLong.empty();
    private OptionalLong operatorOffsetMs = OptionalLong.empty();
    private long operatorSaidMs;

    /** @param lastRunMs the cluster's time when this node last ran */
    public TimeWitnesses(Loop system, OptionalLong lastRunMs) {
        this.system = system;
        this.lastRunMs = lastRunMs;
    }

    /** An outside service has just answered, with its time or without. */
    public void hearService(OptionalLong wallMs) {
        wallMs.ifPresent(ms -> serviceOffsetMs = OptionalLong.of(ms - system.nowMs()));
        hasServiceAnswered = true;
    }

    /** A time that was heard before says nothing about the present, so it is ignored. */
    public void hearOperator(long wallMs) {
        if (wallMs != operatorSaidMs) {
            operatorSaidMs = wallMs;
            operatorOffsetMs = OptionalLong.of(wallMs - system.nowMs());
        }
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
        if (!isFarFromLastRun(offsetMs) || service.isEmpty() || isBeforeLastRun(service.getAsLong())) {
            return offsetMs;
        }
        return isBeforeLastRun(offsetMs) || offsetMs - service.getAsLong() > LARGE_STEP_MS
                ? service.getAsLong()
                : offsetMs;
    }

    private boolean isFarFromLastRun(long offsetMs) {
        return lastRunMs.isPresent() && Math.abs(system.nowMs() + offsetMs - lastRunMs.getAsLong()) > LARGE_STEP_MS;
    }

    private boolean isBeforeLastRun(long offsetMs) {
        return system.nowMs() + offsetMs < lastRunMs.orElseThrow() - ClusterClock.TOLERANCE_MS;
    }

    private static boolean isNear(OptionalLong witness, long offsetMs) {
        return witness.isPresent() && Math.abs(witness.getAsLong() - offsetMs) <= TOLERANCE_MS;
    }
}
