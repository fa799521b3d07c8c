package pay.tessaly.engine.admission;

import pay.tessaly.engine.admission.CallCounts.Count;
import pay.tessaly.engine.admission.CallCounts.Sign;
import pay.tessaly.engine.admission.CallCounts.State;

/**
 * The calls that one node owes in one lane, and how fast the gateway serves them.
 *
 * <p>A call that is refused or unanswered keeps its place in line for as long as the lane moves, since it may only be waiting for its
 * turn. A lane that stands still has no turns to wait for: its gateway is out, or its calls are stuck. They then give up their places.
 */
final class Lane {
    /** A lane moves for this long after any node has had a call of it served. */
    private static final long SERVED_MS = 6000;

    /** And for this long after the gateway has said that a call must wait for its turn. Polls may be so far apart. */
    private static final long PROMISED_MS = 17_000;

    /** A lane that has been idle gets this long to move. */
    private static final long START_MS = 2000;

    /** What the owner tells holds for this long. */
    static final long HEARD_MS = 1000;

    /** In a shorter line a call wins soon enough by chance, and strict turns would leave the service idle. */
    private static final long LONG_LINE_MS = 15_000;

    /** Calls that were opened within this time have their turn together. */
    private static final long SAME_TURN_MS = 2000;

    /** A longer line is at a service that is fast enough for its limit to be learned, and too many calls would be looking for their turns. */
    private static final int MOST_IN_TURNS = 500;

    private final Priority priority;

    /** Calls of work that is counted on, and that nobody follows to its commit. Some never open, so the count fades. */
    final DecayingRate reserved = new DecayingRate(1000);

    final DecayingRate sent = new DecayingRate(1000);
    final DecayingRate served = new DecayingRate(1000);
    final DecayingRate servedInCluster = new DecayingRate(1000);
    private final DecayingRate servedLately = new DecayingRate(SERVED_MS);

    /** Those of the commands in a {@link HeldRoom}. */
    long held;

    long active;
    long overdue;

    /** The active calls with which the lane last stood still. Each learns only at its next answer that it has lost its place. */
    private long leftBehind;

    /** The lane's own clock, by which the times below go. */
    private long nowMs;

    private long movesHereUntilMs;
    private long movesUntilMs = START_MS;
    private long overdueCountUntilMs;
    private long stoodStillMs = Long.MIN_VALUE;
    private long heardMs;

    /** When the cluster's oldest refused call was opened, by the time of day. */
    private long oldestRefusedMs = Long.MAX_VALUE;

    private boolean isFallingBehind;

    /** How long the gateway would take over the whole cluster's line, at its pace of late. It is 0 unless calls are being refused. */
    private double lineMs;

    Lane(Priority priority) {
        this.priority = priority;
    }

    void pass(long elapsedMs) {
        reserved.pass(elapsedMs);
        sent.pass(elapsedMs);
        served.pass(elapsedMs);
        servedInCluster.pass(elapsedMs);
        servedLately.pass(elapsedMs);
        nowMs += elapsedMs;
        movesUntilMs = active > 0 ? movesUntilMs : Math.max(movesUntilMs, nowMs + START_MS);
        if (nowMs >= heardMs + HEARD_MS) {
            lineMs = 0;
            isFallingBehind = false;
        }
        stoodStillMs = stillForMs() > 0 ? nowMs : stoodStillMs;
    }

    void add(CallCounts counts) {
        long servedNow = counts.get(Count.SETTLED, priority.service());
        reserved.add((double) -counts.get(Count.OPENED, priority.service()));
        sent.add((double) counts.get(Count.SENT, priority.service()));
        served.add((double) servedNow);
        active += counts.get(State.ACTIVE, priority);
        overdue += counts.get(State.OVERDUE, priority);
        leftBehind = Math.clamp(leftBehind - Math.max(0, counts.get(State.OVERDUE, priority)), 0, Math.max(0, active));
        if (servedNow > 0 && stillForMs() > 0) {
            leftBehind = Math.max(0, active);
        }
        long movesForMs = counts.has(Sign.MOVING, priority) ? PROMISED_MS : servedNow > 0 ? SERVED_MS : 0;
        if (movesForMs > 0) {
            movesHereUntilMs = Math.max(movesHereUntilMs, nowMs + movesForMs);
            movesUntilMs = Math.max(movesUntilMs, movesHereUntilMs);
        }
        overdueCountUntilMs = counts.has(Sign.OVERDUE_SERVED, priority) ? nowMs + SERVED_MS : overdueCountUntilMs;
    }

    /** Takes the sum of all nodes' reports. */
    void hear(CallCounts total, long wallMs) {
        servedInCluster.add((double) total.get(Count.SETTLED, priority.service()));
        servedLately.add((double) total.get(Count.SETTLED, priority.service()));
        // The other nodes tell of no runs.
        long line = total.get(Count.OPEN, priority.service()) + (priority == Priority.RUN ? active : 0);
        oldestRefusedMs = line <= MOST_IN_TURNS ? total.oldestMs(priority) : Long.MAX_VALUE;
        lineMs = oldestRefusedMs == Long.MAX_VALUE ? 0 : 1000 * line / servedLately.perS();
        if (total.has(Sign.MOVING, priority)) {
            movesUntilMs = Math.max(movesUntilMs, nowMs + HEARD_MS);
        }
        heardMs = nowMs;
        isFallingBehind = oldestRefusedMs < wallMs - GatewayBudget.FINAL_WITHIN_MS / 2;
    }

    /** Whether a refused call has spent half of its minute in line. */
    boolean isFallingBehind() {
        return isFallingBehind;
    }

    boolean hasLongLine() {
        return lineMs >= LONG_LINE_MS;
    }

    /** One call shows no pace. */
    static double paceOf(DecayingRate served) {
        return served.count() < 1.5 ? 0 : served.perS();
    }

    double coming() {
        return reserved.count() + held;
    }

    /** Once the gateway serves an overdue call, the others that are overdue are waiting for their turns too. */
    double inLine() {
        if (nowMs < overdueCountUntilMs) {
            return coming() + active + overdue;
        }
        return coming() + active - (nowMs < stoodStillMs + SERVED_MS ? leftBehind : 0);
    }

    boolean movesHere() {
        return nowMs < movesHereUntilMs;
    }

    long stillForMs() {
        return Math.max(0, nowMs - movesUntilMs);
    }

    /** Whether the lane has stood still with a call of this age in it. */
    boolean hasLeftBehind(long ageMs) {
        return nowMs - ageMs + START_MS < stoodStillMs;
    }

    /** @param sinceMs the time of day at which a refused call was opened */
    Turn turnOf(long sinceMs) {
        if (lineMs < SERVED_MS) {
            return Turn.ANY_TIME;
        }
        if (sinceMs <= oldestRefusedMs + SAME_TURN_MS) {
            return Turn.NOW;
        }
        return hasLongLine() ? Turn.LATER : Turn.ANY_TIME;
    }
}
