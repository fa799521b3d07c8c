package pay.tessaly.load.trace;

/**
 * Puts one run of a node on the load's clock. The node read its own somewhere between a question and its answer, so the
 * quickest exchange places it best, to within half of that round trip.
 */
final class NodeClock {
    /** Room for drift. A reading that is further from the estimate comes from a machine that has been restarted. */
    private static final long MAX_DRIFT_US = 1_000_000;

    private long offsetUs;
    private long roundTripUs = Long.MAX_VALUE;

    /** Returns this clock, or a new one if the reading can't be of this one. */
    NodeClock observe(long askedUs, long readingUs, long answeredUs) {
        long tookUs = answeredUs - askedUs;
        long seenOffsetUs = askedUs + tookUs / 2 - readingUs;
        if (roundTripUs != Long.MAX_VALUE && Math.abs(seenOffsetUs - offsetUs) > tookUs + roundTripUs + MAX_DRIFT_US) {
            return new NodeClock().observe(askedUs, readingUs, answeredUs);
        }
        if (tookUs < roundTripUs) {
            roundTripUs = tookUs;
            offsetUs = seenOffsetUs;
        }
        return this;
    }

    long toRunUs(long readingUs) {
        return readingUs + offsetUs;
    }
}
