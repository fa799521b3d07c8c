package pay.tessaly.engine.admission;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** Counts of one gateway's calls, by priority. A reactor adds its own to its node's, and the budget's owner sums the nodes'. */
public final class CallCounts implements Encodable {
    /** What an open call asks of the gateway. */
    public enum State {
        /** It has a place in its lane's line: it is queued or under way, or waits for its turn at the gateway. */
        ACTIVE,
        /** It has lost its place to an outage, or is stuck. */
        OVERDUE,
        /** It waits for something other than capacity, such as a bank's decision. */
        WAITING
    }

    /** Those from {@code OPEN} on are a node's readings. The others count what has happened since the last report. */
    public enum Count {
        OPENED,
        /** Calls that the gateway has dealt with. A bank may still have to decide. */
        SETTLED,
        SENT,
        /** Requests that took no turn, less turns that made no request. */
        OUT_OF_TURN,
        ANSWERED,
        ANSWER_MS,
        REFUSED,
        /** Only release 0.6 counts these. The cells are kept for as long as it may be a peer. */
        REFUSED_AT_ONCE,
        REFUSAL_MS,
        /** Calls that are in line. */
        OPEN,
        /** Calls that are reserved or queued. An authorization counts with the captures that it will bring. */
        QUEUED,
        WANTED_PER_MINUTE,
        /** The nodes that want any. */
        BUSY_NODES,
        SHOPPERS,
        SHOPPERS_CALLS
    }

    /** What the gateway has shown of a lane. */
    public enum Sign {
        /** It is working its way through the lane's calls, though it may have served none just now. */
        MOVING,
        /** It has served one that had lost its place. */
        OVERDUE_SERVED
    }

    private static final int LANES = Priority.ALL.size();
    private static final int STATES = State.values().length;
    private static final int CELLS = (STATES + Count.values().length) * LANES;

    private final long[] cells = new long[CELLS];

    /** The time of day at which the oldest of the calls that were refused was opened. */
    private final long[] oldestMs = new long[Priority.SERVICES.size()];

    /** A bit for each sign and service. */
    private int signs;

    /** The captures that open authorizations will bring. Only the node itself is told. */
    private long capturesToCome;

    public CallCounts() {
        clear();
    }

    public void clear() {
        signs = 0;
        capturesToCome = 0;
        Arrays.fill(cells, 0);
        Arrays.fill(oldestMs, Long.MAX_VALUE);
    }

    public void add(State state, Priority lane, int calls) {
        cells[state.ordinal() * LANES + lane.ordinal()] += calls;
    }

    /** It counts for the lane's service. */
    public void add(Count count, Priority lane, long amount) {
        cells[(STATES + count.ordinal()) * LANES + lane.service().ordinal()] += amount;
    }

    public void addCapturesToCome(int calls) {
        capturesToCome += calls;
    }

    long capturesToCome() {
        return capturesToCome;
    }

    public void add(Sign sign, Priority lane) {
        signs |= bitOf(sign, lane);
    }

    boolean has(Sign sign, Priority lane) {
        return (signs & bitOf(sign, lane)) != 0;
    }

    private static int bitOf(Sign sign, Priority lane) {
        return 1 << (sign.ordinal() * Priority.SERVICES.size() + lane.service().ordinal());
    }

    public void refusedCallOf(Priority lane, long sinceMs) {
        oldestMs[lane.service().ordinal()] = Math.min(oldestMs(lane), sinceMs);
    }

    CallCounts add(CallCounts other) {
        Arrays.setAll(cells, cell -> cells[cell] + other.cells[cell]);
        Arrays.setAll(oldestMs, lane -> Math.min(oldestMs[lane], other.oldestMs[lane]));
        signs |= other.signs;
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
        return oldestMs[lane.service().ordinal()];
    }

    @Override
    public void write(Encoder out) {
        writeCells(out);
        writeSigns(out);
    }

    void writeCells(Encoder out) {
        sharedCells().forEach(cell -> out.number(cells[cell]));
        Arrays.stream(oldestMs).forEach(out::number);
    }

    /** They end a message, where release 0.6 doesn't look. */
    void writeSigns(Encoder out) {
        out.number(signs);
    }

    static CallCounts read(Decoder in) {
        CallCounts counts = readCells(in);
        counts.readSigns(in);
        return counts;
    }

    static CallCounts readCells(Decoder in) {
        CallCounts counts = new CallCounts();
        sharedCells().forEach(cell -> counts.cells[cell] = in.number());
        Arrays.setAll(counts.oldestMs, _ -> in.number());
        return counts;
    }

    void readSigns(Decoder in) {
        signs = in.remaining() > 0 ? in.count() : 0;
    }

    private static IntStream sharedCells() {
        return IntStream.range(0, CELLS).filter(cell -> cell % LANES < Priority.SERVICES.size());
    }
}
