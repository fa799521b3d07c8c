package pay.tessaly.load.trace;

import java.util.Arrays;

/**
 * The time that the cluster added to one traced checkout.
 *
 * @param leader the node that led the checkout's shard, by its place among the run's nodes
 * @param hopsUs by {@link Hop}
 */
public record TracedWait(int leader, long scheduledUs, long[] hopsUs) {
    public long us(Hop hop) {
        return hopsUs[hop.ordinal()];
    }

    public long totalUs() {
        return Arrays.stream(hopsUs).sum();
    }
}
