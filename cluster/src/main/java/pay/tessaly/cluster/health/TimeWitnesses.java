package pay.tessaly.cluster.health;

import java.util.OptionalLong;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Setting;

/**
 * What a node knows of the time of day besides its members' clocks. Those may all be wrong in the same way, and nothing
 * among themselves tells that from a correction. Offsets are from the node's steady clock. Only the loop of the
 * {@link ClusterClock} may call it.
 */
public final class TimeWitnesses {
    /** The cluster's setting that holds the last time which an operator confirmed, in milliseconds since 1970. Nodes of 0.5 go by it. */
    public static final Setting<Long> SETTING = Setting.number("confirmed-time");

    /** A larger step of the members' clocks needs a witness. */
    public static final long LARGE_STEP_MS = 300_000;

    /** A witness this close to the new time is further from the old one. */
    public static final long TOLERANCE_MS = LARGE_STEP_MS / 2;

    /** A {@code Date} is cut to the second, and is read some time after it was written. */
    private static final long CLOSE_MS = ClusterClock.TOLERANCE_MS;

    private final Loop system;
    /** The time, if none had passed between the last run and this one. */
    private final OptionalLong lastRunOffsetMs;

    private final OptionalLong lastRunsLeadMs;

    private OptionalLong serviceOffsetMs = OptionalLong.empty();

    /** There may be several services, each with its own error. */
    private OptionalLong greatestServiceOffsetMs = OptionalLong.empty();

    private volatile OptionalLong operatorOffsetMs = OptionalLong.empty();

    /**
     * @param lastRunMs the cluster's time when this node last ran
     * @param lastRunsLeadMs its {@link #leadMs} then
     */
    public TimeWitnesses(Loop system, OptionalLong lastRunMs, OptionalLong lastRunsLeadMs) {
        this.lastRunsLeadMs = lastRunsLeadMs;
        this.system = system;
        lastRunOffsetMs = lastRunMs.stream().map(ms -> ms - system.nowMs()).findAny();
    }

    /** An outside service has just told its time. */
    public void hearService(long wallMs) {
        serviceOffsetMs = OptionalLong.of(wallMs - system.nowMs());
    }

    /** The same, in one of the answers that come from the node's start until its end. Only those keep the {@link #leadMs} current. */
    public void followService(long wallMs) {
        hearService(wallMs);
        long offsetMs = serviceOffsetMs.getAsLong();
        greatestServiceOffsetMs = OptionalLong.of(Math.max(offsetMs, greatestServiceOffsetMs.orElse(offsetMs)));
    }

    /** The most by which a service has been ahead of this time. Until one has answered, it is the last run's. */
    OptionalLong leadMs(long offsetMs) {
        return greatestServiceOffsetMs.isEmpty()
                ? lastRunsLeadMs
                : OptionalLong.of(Math.max(0, greatestServiceOffsetMs.getAsLong() - offsetMs));
    }

    /** Whether an answer of the service could yet show that the clocks {@link #stoodStill}. */
    boolean mayShowLostTime() {
        return serviceOffsetMs.isEmpty() && lastRunsLeadMs.isPresent();
    }

    /**
     * A machine with no battery goes on from where its clock stopped, so a long stop passes for a short one. Only the service has then
     * counted it. A service whose clock is merely wrong was as far ahead in the last run.
     */
    private boolean stoodStill(long offsetMs) {
        return lastRunsLeadMs.isPresent()
                && !isFarFromLastRun(offsetMs)
                && serviceOffsetMs.orElse(offsetMs) - offsetMs > lastRunsLeadMs.getAsLong() + LARGE_STEP_MS;
    }

    /** On any thread of the node that was asked. Others might hear of it too late, so they follow this node's time instead. */
    public void hearOperator(long wallMs) {
        operatorOffsetMs = OptionalLong.of(wallMs - system.nowMs());
    }

    boolean confirm(long offsetMs) {
        return isNear(serviceOffsetMs, offsetMs) || isNear(operatorOffsetMs, offsetMs);
    }

    /** Whether a node that starts with this time should give the service a moment to answer. */
    boolean areAwaitedFor(long offsetMs) {
        return serviceOffsetMs.isEmpty()
                && !confirm(offsetMs)
                && (lastRunOffsetMs.isEmpty() || isFarFromLastRun(offsetMs));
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

    /**
     * Whether a node that starts has a reason to doubt this time, and knows no better one. It must then wait. If the clocks were right and
     * it went on from its last run, what it accepted meanwhile would expire early by the length of the stop.
     */
    boolean leaveOpen(long offsetMs) {
        return !confirm(offsetMs)
                && (lastRunOffsetMs.isEmpty()
                        ? serviceOffsetMs.stream().allMatch(service -> offsetMs - service > LARGE_STEP_MS)
                        : stoodStill(offsetMs)
                                || (isFarFromLastRun(offsetMs)
                                        && serviceOffsetMs.stream().allMatch(this::isBeforeLastRun)));
    }

    /** Whether the service's time is as close to this one as two clocks that agree. */
    boolean agreeWith(long offsetMs) {
        return serviceOffsetMs.stream().anyMatch(service -> Math.abs(service - offsetMs) <= CLOSE_MS);
    }

    /** This time, or the service's if that is earlier. It is empty until the service or an operator has told one that can be right. */
    OptionalLong limit(long offsetMs) {
        if (agreeWith(offsetMs) || isNear(operatorOffsetMs, offsetMs)) {
            return OptionalLong.of(offsetMs);
        }
        return serviceOffsetMs.stream()
                .filter(service -> lastRunOffsetMs.isEmpty() || !isBeforeLastRun(service))
                .map(service -> Math.min(service, offsetMs))
                .findAny();
    }

    /** Whether there is no last run, and the service has yet to answer. */
    boolean areAllMissing() {
        return lastRunOffsetMs.isEmpty() && serviceOffsetMs.isEmpty();
    }

    /** Whether nothing but the clocks speaks for or against this time. */
    boolean areSilentOn(long offsetMs) {
        return lastRunOffsetMs.isEmpty() && !confirm(offsetMs);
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
