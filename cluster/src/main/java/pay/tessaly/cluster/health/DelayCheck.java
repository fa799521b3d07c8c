package pay.tessaly.cluster.health;

import java.util.Arrays;
import java.util.stream.LongStream;

/** A health check that fails while one of a node's delays is both long, and far above that of most of its peers. */
final class DelayCheck {
    private static final int TIMES_THE_PEERS = 3;

    /** Their median is used, so a single pause counts for nothing, however long. */
    private static final int READINGS = 3;

    private final NodeHealth health;
    private final String name;
    private final long marginMs;
    private final int grace;
    private final String detail;
    private final long[] readings = new long[READINGS];
    private int next;
    private long limitMs;
    private int timesOver;

    /**
     * @param grace how many updates in a row may be over the limit
     * @param detail a format for this node's delay, and then its peers'
     */
    DelayCheck(NodeHealth health, String name, long marginMs, int grace, String detail) {
        this.grace = grace;
        this.health = health;
        this.name = name;
        this.marginMs = marginMs;
        this.detail = detail;
    }

    void update(long readingMs, LongStream peersMs) {
        readings[next] = readingMs;
        next = (next + 1) % READINGS;
        long[] peers = peersMs.toArray();
        if (peers.length == 0) {
            return;
        }
        long usualMs = median(peers);
        limitMs = marginMs + TIMES_THE_PEERS * usualMs;
        timesOver = isWithinLimit(delayMs()) ? 0 : timesOver + 1;
        if (isFailing()) {
            health.fail(name, detail.formatted(delayMs(), usualMs));
        } else {
            health.pass(name);
        }
    }

    /** A check that has cost the node its leaders passes only at half the limit, so a delay near the limit moves them once. */
    boolean isWithinLimit(long delayMs) {
        return delayMs <= (isFailing() && health.isImpaired() ? limitMs / 2 : limitMs);
    }

    long delayMs() {
        return median(readings);
    }

    boolean isFailing() {
        return timesOver > grace;
    }

    /** The upper one, so that half of the peers sharing a delay excuse it. */
    private static long median(long[] values) {
        return Arrays.stream(values).sorted().toArray()[values.length / 2];
    }
}
