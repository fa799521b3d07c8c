package pay.tessaly.engine.admission;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;

/** The calls of one node that wait for the gateway's rate limit, earliest deadline first. */
final class CallQueue {
    /** However busy the gateway is, one call in this many may be a poll, since callbacks can be lost. */
    private static final int CALLS_PER_POLL = 20;

    /** @param send must be run on {@code loop} */
    record Entry(Priority priority, long dueMs, Loop loop, Runnable send) {}

    private final List<ArrayDeque<Entry>> queues =
            Priority.ALL.stream().map(_ -> new ArrayDeque<Entry>()).toList();
    private int sinceLastPoll;

    /** Transfers that have piled up are all overdue. They get only every other turn, or sales would wait for the whole pile. */
    private boolean lastWasTransfer;

    void add(Priority priority, boolean goesFirst, Loop loop, Runnable send) {
        if (goesFirst) {
            queues.get(priority.ordinal()).addFirst(new Entry(priority, Long.MIN_VALUE, loop, send));
        } else {
            queues.get(priority.ordinal()).add(new Entry(priority, loop.nowMs() + priority.yieldsMs, loop, send));
        }
    }

    @Nullable
    Entry next(Predicate<Priority> mayLeave) {
        Entry ofSale = lastWasTransfer ? earliest(Priority.OPERATIONS, mayLeave.and(lane -> !lane.isTransfer())) : null;
        Entry operation = ofSale != null ? ofSale : earliest(Priority.OPERATIONS, mayLeave);
        Entry poll = earliest(Priority.POLLS, mayLeave);
        Entry next = poll != null && (operation == null || sinceLastPoll >= CALLS_PER_POLL - 1) ? poll : operation;
        if (next != null) {
            sinceLastPoll = next.priority.isPoll() ? 0 : Math.min(CALLS_PER_POLL, sinceLastPoll + 1);
            lastWasTransfer = next.priority.isPoll() ? lastWasTransfer : next.priority.isTransfer();
            queues.get(next.priority.ordinal()).remove();
        }
        return next;
    }

    private @Nullable Entry earliest(List<Priority> among, Predicate<Priority> mayLeave) {
        Entry earliest = null;
        for (Priority priority : among) {
            Entry head = queues.get(priority.ordinal()).peek();
            if (head != null && (earliest == null || head.dueMs < earliest.dueMs) && mayLeave.test(priority)) {
                earliest = head;
            }
        }
        return earliest;
    }

    int size(Priority priority) {
        return queues.get(priority.ordinal()).size();
    }

    boolean isEmpty() {
        return queues.stream().allMatch(ArrayDeque::isEmpty);
    }
}
