package pay.tessaly.engine.gateway;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.money.saga.OperationRef;

/**
 * Times out the first copies of one reactor's calls to one gateway, and goes on listening to them. A call that has timed out makes
 * its next request, and takes whichever answer comes first. Only a first copy is listened to, so a call has two requests open at most.
 *
 * <p>A copy is judged by the timeout as it is now, so one that left just before the gateway slowed gains from what has been learned since.
 */
final class FirstCopies {
    private static final long SWEEP_MS = 100;

    /** A lost request holds its stream or its connection for this much longer. */
    private static final long LISTEN_ON_MS = 10_000;

    /** While more than so many have timed out, and more than one in eight, they are lost and not slow. New ones then end at their timeout. */
    private static final int FEW_OVERDUE = 16;

    private static final int IN_TIME_PER_OVERDUE = 7;

    /** The copies of one kind that are still in time, oldest first. It is linked through the calls, since nearly all leave it early. */
    private static final class Line {
        @Nullable
        InFlightCall oldest;

        @Nullable
        InFlightCall newest;
    }

    private final Loop loop;
    private final CallTimeouts timeouts;
    private final List<Line> lines =
            OperationRef.Kind.ALL.stream().map(_ -> new Line()).toList();
    private int inTime;
    private int overdue;
    private boolean isSweepDue;

    FirstCopies(Loop loop, CallTimeouts timeouts) {
        this.loop = loop;
        this.timeouts = timeouts;
    }

    /** For a copy that is about to leave. Returns how long its request stays open. */
    long add(InFlightCall call) {
        Line line = lines.get(call.kind.ordinal());
        call.older = line.newest;
        if (line.newest == null) {
            line.oldest = call;
        } else {
            line.newest.newer = call;
        }
        line.newest = call;
        inTime++;
        sweepSoon();
        boolean listensOn = overdue <= Math.max(FEW_OVERDUE, inTime / IN_TIME_PER_OVERDUE);
        return Math.min(CallTimeouts.LONGEST_MS, timeouts.nextMs(call.kind) + (listensOn ? LISTEN_ON_MS : 0));
    }

    /** Its request has ended, with an answer or without. Returns false if it had timed out before. */
    boolean end(InFlightCall call) {
        Line line = lines.get(call.kind.ordinal());
        if (call.older == null && !Objects.equals(line.oldest, call)) {
            overdue--;
            return false;
        }
        unlink(line, call);
        return true;
    }

    private void unlink(Line line, InFlightCall call) {
        if (call.older == null) {
            line.oldest = call.newer;
        } else {
            call.older.newer = call.newer;
        }
        if (call.newer == null) {
            line.newest = call.older;
        } else {
            call.newer.older = call.older;
        }
        call.older = null;
        call.newer = null;
        inTime--;
    }

    private void sweepSoon() {
        if (!isSweepDue && inTime > 0) {
            isSweepDue = true;
            loop.schedule(SWEEP_MS, this::sweep);
        }
    }

    private void sweep() {
        isSweepDue = false;
        sweepSoon();
        for (OperationRef.Kind kind : OperationRef.Kind.ALL) {
            Line line = lines.get(kind.ordinal());
            long dueBeforeMs = loop.nowMs() - timeouts.timeoutMs(kind);
            for (InFlightCall call = line.oldest;
                    call != null && call.firstAskedMs() <= dueBeforeMs;
                    call = line.oldest) {
                unlink(line, call);
                overdue++;
                call.timeOut();
            }
        }
    }
}
