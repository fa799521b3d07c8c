package pay.tessaly.engine.admission;

import java.util.Arrays;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** Counts of one gateway's calls, by priority. A reactor adds its own to its node's, and the budget's owner sums the nodes'. */
public final class CallCounts implements Encodable {
    /** What an open call asks of the gateway. */
    public enum State {
        /** It is queued or under way. */
        ACTIVE,
        /** Its last request got no answer, or it has been refused again and again. */
        OVERDUE,
        /** It waits for something other than capacity, such as a bank's decision. */
        WAITING
    }

    /** Those from {@code OPEN} on are a node's readings. The others count what has happened since the last report. */
    public enum Count {
        OPENED,
        SETTLED,
        SENT,
        /** Requests that took no turn, less turns that made no request. */
        OUT_OF_TURN,
        ANSWERED,
        ANSWER_MS,
        REFUSED,
        /** Those that were their call's first request. */
        REFUSED_AT_ONCE,
        REFUSAL_MS,
        /** Calls that are reserved, active or overdue. */
        OPEN,
        /** Calls that are reserved or queued. An authorization counts with the captures that it will bring. */
        QUEUED,
        WANTED_PER_MINUTE,
        /** The nodes that want any. */
        BUSY_NODES,
        SHOPPERS,
        SHOPPERS_CALLS
    }

    private static final int LANES = Priority.ALL.size();
    private static final int STATES = State.values().length;

    private final long[] cells = new long[(STATES + Count.values().length) * LANES];

    /** The time of day at which the oldest of the calls that were refused was opened. */
    private final long[] oldestMs = new long[LANES];

    /** For the {@link RunLane}. They stay on their node. */
    long runsOwed;

    long runsServed;

    public CallCounts() {
        clear();
    }

    public void clear() {
        runsOwed = 0;
        runsServed = 0;
        Arrays.fill(cells, 0);
        Arrays.fill(oldestMs, Long.MAX_VALUE);
    }

    public void add(State state, Priority lane, int calls) {
        cells[state.ordinal() * LANES + lane.ordinal()] += calls;
    }

    public void add(Count count, Priority lane, long amount) {
        cells[(STATES + count.ordinal()) * LANES + lane.ordinal()] += amount;
    }

    /** A run's payout takes a place in the runs' window. It counts as waiting meanwhile, since it has none among the single payouts. */
    public void runPayoutOpened() {
        runsOwed++;
    }

    public void runPayoutLeft(boolean wasServed) {
        runsOwed--;
        runsServed += wasServed ? 1 : 0;
    }

    public void refusedCallOf(Priority lane, long sinceMs) {
        oldestMs[lane.ordinal()] = Math.min(oldestMs(lane), sinceMs);
    }

    CallCounts add(CallCounts other) {
        Arrays.setAll(cells, cell -> cells[cell] + other.cells[cell]);
        Arrays.setAll(oldestMs, lane -> Math.min(oldestMs[lane], other.oldestMs[lane]));
        return this;
    }

    long get(State state, Priority lane) {
        return cells[state.ordinal() * LANES + lane.ordinal()];
    }

    long get(Count count, Priority lane) {
        return cells[(STATES + count.ordinal()) * LANES + lane.ordinal()];
    }

    long sum(Count count, List<Priority> lanes) {
        return lanes.stream().mapToLong(lane -> get(count, lane)).sum();
    }

    long oldestMs(Priority lane) {
        return oldestMs[lane.ordinal()];
    }

    @Override
    public void write(Encoder out) {
        Arrays.stream(cells).forEach(out::number);
        Arrays.stream(oldestMs).forEach(out::number);
    }

    static CallCounts read(Decoder in) {
        CallCounts counts = new CallCounts();
        Arrays.setAll(counts.cells, _ -> in.number());
        Arrays.setAll(counts.oldestMs, _ -> in.number());
        return counts;
    }
}
