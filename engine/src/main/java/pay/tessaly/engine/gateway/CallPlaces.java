package pay.tessaly.engine.gateway;

import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.admission.CallCounts;
import pay.tessaly.engine.admission.CallCounts.Count;
import pay.tessaly.engine.admission.CallCounts.Sign;
import pay.tessaly.engine.admission.CallCounts.State;
import pay.tessaly.engine.admission.GatewayBudget;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.engine.admission.Turn;
import pay.tessaly.money.saga.OperationRef.Kind;

/**
 * Decides which of one reactor's open calls at one gateway have a place in their lane's line, which admission keeps short. A call has one
 * for as long as it may be waiting for its turn, whether the gateway refuses it or keeps it in a queue. An authorization that meets
 * trouble has none, since it can be left unsent.
 */
final class CallPlaces {
    /** A call that has no place, and is still refused at this age, counts as overdue. */
    private static final long OVERDUE_MS = 3000;

    /** Calls that leave within this time may reach the gateway in any order. */
    private static final long SAME_BURST_MS = 1000;

    /** An inherited call is older than those that were refused before it. No slow service has more in line. */
    private static final int OLDEST_AMONG = 64;

    private final Loop loop;
    private final GatewayBudget budget;
    private final CallCounts counts;

    /** Those that the gateway has said are still running. */
    private final Set<InFlightCall> outlasting = new HashSet<>();

    /** By kind, those in line that the gateway has refused, in that order, and when each was opened. */
    private final List<Map<InFlightCall, Long>> refused = Kind.ALL.stream()
            .<Map<InFlightCall, Long>>map(_ -> new LinkedHashMap<>())
            .toList();

    /** By kind, when the latest first request was sent that has been answered. */
    private final long[] servedUpToMs = new long[Kind.ALL.size()];

    /** @param counts the caller reports them after each method here */
    CallPlaces(Loop loop, GatewayBudget budget, CallCounts counts) {
        this.loop = loop;
        this.budget = budget;
        this.counts = counts;
        Arrays.fill(servedUpToMs, Long.MIN_VALUE);
    }

    static Priority laneOf(InFlightCall call) {
        return call.isOfRun() ? Priority.RUN : Priority.of(call.kind);
    }

    /** @param isWaiting whether it waits for something other than its turn */
    void opened(InFlightCall call, boolean isWaiting) {
        call.state = isWaiting ? State.WAITING : State.ACTIVE;
        counts.add(Count.OPENED, laneOf(call), 1);
        counts.add(call.state, laneOf(call), 1);
    }

    /** A run's payout keeps its place in an outage too, since no client is turned away for it. */
    void refused(InFlightCall call, long retryAfterMs, boolean first) {
        if (retryAfterMs > RetrySchedule.MAX_PAUSE_MS) {
            // A limit that comes in windows serves nothing until the next, and isn't out.
            counts.add(Sign.MOVING, laneOf(call));
        }
        if (keepsPlace(call)) {
            refused.get(call.kind.ordinal()).putIfAbsent(call, call.call().sinceMs());
            if (turnOf(call) == Turn.NOW) {
                loop.schedule(retryAfterMs + RetrySchedule.pauseMs(0, loop.random()), call::hurry);
            }
        } else if (call.isOnlyPolled()) {
            move(call, State.WAITING);
        } else if (!first && ageMs(call) >= (call.isOfRun() ? GatewayBudget.FINAL_WITHIN_MS : OVERDUE_MS)) {
            move(call, State.OVERDUE);
        }
    }

    /** For a call whose last request was refused. */
    Turn turnOf(InFlightCall call) {
        return keepsPlace(call) ? budget.turnOf(laneOf(call), call.call().sinceMs()) : Turn.ANY_TIME;
    }

    void unanswered(InFlightCall call) {
        if (!(mayBeQueuedThere(call) && keepsPlace(call))) {
            move(call, call.isOnlyPolled() ? State.WAITING : State.OVERDUE);
        }
    }

    /** Returns whether that is news of a refund or payout. */
    boolean stillRunning(InFlightCall call) {
        isInHand(call, mayBeQueuedThere(call));
        return isYoungTransfer(call) && outlasting.add(call);
    }

    /** An answer to a copy shows that the call has had its turn. */
    void copyAnswered(InFlightCall call, GatewayResult answer, boolean first) {
        if (first) {
            int kind = call.kind.ordinal();
            servedUpToMs[kind] = Math.max(servedUpToMs[kind], call.firstAskedMs());
        }
        if (!(answer instanceof GatewayResult.Decided)) {
            // A bank that keeps everything pending would otherwise show no pace.
            boolean isWithBank = answer.isOperation() && laneOf(call).isTransfer() && call.state != State.WAITING;
            counts.add(Count.SETTLED, laneOf(call), isWithBank && !call.isOver() && !outlasting.contains(call) ? 1 : 0);
            move(call, State.WAITING);
        }
    }

    /** A look-up doesn't, since an adapter may show a queued call as pending, or not at all. */
    void lookedUp(InFlightCall call, GatewayResult answer) {
        if (answer instanceof GatewayResult.Pending) {
            boolean isAwaited = call.origin == CallSafety.Origin.NOBODY || outlasting.contains(call);
            isInHand(call, isAwaited && call.state != State.WAITING && mayBeQueuedThere(call));
        } else if (!answer.isOperation() && !keepsPlace(call)) {
            move(call, State.WAITING);
        }
    }

    private void isInHand(InFlightCall call, boolean isInLine) {
        if (isInLine) {
            counts.add(Sign.MOVING, laneOf(call));
        }
        move(call, isInLine ? State.ACTIVE : State.WAITING);
    }

    /** A transfer that a poll or a repeat found decided may have had its turn long before, so it shows no pace. */
    void closed(InFlightCall call, boolean settled) {
        Priority lane = laneOf(call);
        boolean wasWaitedFor = lane.isTransfer() && (outlasting.remove(call) || call.isPending());
        counts.add(Count.SETTLED, lane, settled && !wasWaitedFor ? 1 : 0);
        if (settled && call.state == State.OVERDUE) {
            counts.add(Sign.OVERDUE_SERVED, lane);
        }
        leaveState(call);
    }

    /** Adds the oldest refused call of each kind to the counts, and returns whether there is any. */
    boolean noteOldest() {
        if (refused.stream().allMatch(Map::isEmpty)) {
            return false;
        }
        for (Kind kind : Kind.ALL) {
            refused.get(kind.ordinal()).values().stream()
                    .limit(OLDEST_AMONG)
                    .forEach(sinceMs -> counts.refusedCallOf(Priority.of(kind), sinceMs));
        }
        return true;
    }

    private boolean keepsPlace(InFlightCall call) {
        return call.state == State.ACTIVE
                && call.kind != Kind.AUTHORIZATION
                && !call.isOver()
                && budget.keepsPlace(laneOf(call), ageMs(call), loop.nowMs());
    }

    /** A refund or payout may wait for the adapter's own limiter. One that a later call has overtaken is only slow, or lost. */
    private boolean mayBeQueuedThere(InFlightCall call) {
        if (!isYoungTransfer(call)) {
            return false;
        }
        long sentMs = call.origin == CallSafety.Origin.NOBODY ? call.firstAskedMs() : loop.nowMs() - ageMs(call);
        return servedUpToMs[call.kind.ordinal()] < sentMs + SAME_BURST_MS;
    }

    /** After a minute it counts as stuck. */
    private boolean isYoungTransfer(InFlightCall call) {
        return (call.kind == Kind.REFUND || call.kind == Kind.PAYOUT)
                && !call.isOver()
                && ageMs(call) < GatewayBudget.FINAL_WITHIN_MS;
    }

    private long ageMs(InFlightCall call) {
        return loop.wallMs() - call.call().sinceMs();
    }

    private void move(InFlightCall call, State to) {
        if (!call.isOver() && call.state != to) {
            leaveState(call);
            counts.add(to, laneOf(call), 1);
            call.state = to;
        }
    }

    private void leaveState(InFlightCall call) {
        counts.add(call.state, laneOf(call), -1);
        Map<InFlightCall, Long> ofKind = refused.get(call.kind.ordinal());
        if (!ofKind.isEmpty()) {
            ofKind.remove(call);
        }
    }
}
