package pay.tessaly.engine.admission;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;

/** The calls of one node that wait for the gateway's rate limit. It is a start-time fair queue over the lanes. */
final class CallQueue {
    /** @param send must be run on {@code loop} */
    record Entry(Priority priority, Loop loop, Runnable send) {}

    private final List<ArrayDeque<Entry>> queues =
            Priority.ALL.stream().map(_ -> new ArrayDeque<Entry>()).toList();
    private final ToDoubleFunction<Priority> callsOfATurn;

    /** By lane, how far its next turn lies beyond the last that was given, in virtual time. An idle lane saves none up. */
    private final double[] ahead = new double[Priority.ALL.size()];

    CallQueue(ToDoubleFunction<Priority> callsOfATurn) {
        this.callsOfATurn = callsOfATurn;
    }

    void add(Priority priority, boolean goesFirst, Loop loop, Runnable send) {
        if (goesFirst) {
            queues.get(priority.ordinal()).addFirst(new Entry(priority, loop, send));
        } else {
            queues.get(priority.ordinal()).add(new Entry(priority, loop, send));
        }
    }

    @Nullable
    Entry next(Predicate<Priority> mayLeave) {
        Priority first = null;
        for (Priority lane : Priority.ALL) {
            if (size(lane) > 0
                    && (first == null || ahead[lane.ordinal()] < ahead[first.ordinal()])
                    && mayLeave.test(lane)) {
                first = lane;
            }
        }
        if (first == null) {
            return null;
        }
        double passed = ahead[first.ordinal()];
        for (int lane = 0; lane < ahead.length; lane++) {
            ahead[lane] = Math.max(0, ahead[lane] - passed);
        }
        ahead[first.ordinal()] = callsOfATurn.applyAsDouble(first) / first.weight;
        return queues.get(first.ordinal()).remove();
    }

    int size(Priority priority) {
        return queues.get(priority.ordinal()).size();
    }

    boolean isEmpty() {
        return queues.stream().allMatch(ArrayDeque::isEmpty);
    }

    /**
     * How many of so many turns would go to a lane that wanted them all. The others get their weights' part, or all that they want.
     *
     * @param wanted by lane
     */
    static double fairPart(Priority lane, double turns, double[] wanted) {
        double perWeight = 0;
        while (true) {
            double left = turns;
            double weights = lane.weight;
            for (Priority other : Priority.ALL) {
                if (other != lane && wanted[other.ordinal()] <= perWeight * other.weight) {
                    left -= wanted[other.ordinal()];
                } else if (other != lane) {
                    weights += other.weight;
                }
            }
            if (left / weights <= perWeight) {
                return left * (lane.weight / weights);
            }
            perWeight = left / weights;
        }
    }
}
