package pay.tessaly.engine.gateway;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;
import pay.tessaly.cluster.host.Slices;
import pay.tessaly.cluster.statemachine.Leader;

/**
 * Keeps a leader's calls while it has no lease or may have lost commits, at the cost of one timer. The lease is most often missing because the reactor is
 * behind, and thousands of calls that each looked for it again and again would keep it so.
 */
final class LeaseWaiters {
    private static final long LOOK_EVERY_MS = 25;

    /** After a restart every open call is in doubt, and looking at them all would take the CPU from the comparison that ends it. */
    private static final int MAX_IN_DOUBT_A_LOOK = 16;

    private final Leader leader;
    private final Slices slices;
    private final Predicate<InFlightCall> isInDoubt;
    private final Consumer<InFlightCall> release;
    private final ArrayDeque<InFlightCall> waiting = new ArrayDeque<>();
    private boolean looking;
    private int leftToLookAt;
    private int foundInDoubt;

    LeaseWaiters(Leader leader, Slices slices, Predicate<InFlightCall> isInDoubt, Consumer<InFlightCall> release) {
        this.isInDoubt = isInDoubt;
        this.leader = leader;
        this.slices = slices.keepingUp();
        this.release = release;
    }

    void add(InFlightCall inFlightCall) {
        waiting.add(inFlightCall);
        if (!looking) {
            looking = true;
            leader.later(LOOK_EVERY_MS, this::look);
        }
    }

    private void look() {
        leftToLookAt = waiting.size();
        foundInDoubt = 0;
        slices.repeat(
                () -> leftToLookAt > 0 && foundInDoubt < MAX_IN_DOUBT_A_LOOK && leader.holdsLease(),
                this::lookAtNext,
                this::lookAgainLater);
    }

    private void lookAtNext() {
        leftToLookAt--;
        InFlightCall call = waiting.remove();
        if (isInDoubt.test(call)) {
            foundInDoubt++;
            waiting.add(call);
        } else {
            release.accept(call);
        }
    }

    private void lookAgainLater() {
        looking = !waiting.isEmpty();
        if (looking) {
            leader.later(LOOK_EVERY_MS, this::look);
        }
    }
}
