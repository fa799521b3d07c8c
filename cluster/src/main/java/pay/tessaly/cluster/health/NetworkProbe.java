package pay.tessaly.cluster.health;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds how much of the pings' round trips is this node's own. A slow link of its own lengthens all of them, so that is
 * the shortest. The distance to another zone is no fault of the network, and neither is a busy reactor, so they are taken off.
 * So is the share of a peer that is much slower, since that may be the only neighbour.
 */
final class NetworkProbe {
    /** A node that was slow from its start has never seen the true distance. One with a neighbour assumes at most this. */
    private static final long MAX_DISTANCE_MS = 100;

    /** A message waits for its socket's turn, for its own, and for the flush. */
    private static final int TURNS_AT_EACH_END = 3;

    private final String zone;
    private final Map<String, Long> shortestByAddress = new HashMap<>();

    NetworkProbe(String zone) {
        this.zone = zone;
    }

    /** @param lagMs how long this node's reactor may have held a ping up */
    long ownDelayMs(List<SlownessChecks.Peer> peers, long lagMs) {
        boolean hasNeighbour = peers.stream().anyMatch(peer -> peer.zone().equals(zone));
        long[] delaysMs = peers.stream()
                .mapToLong(peer -> delayMs(peer, lagMs, hasNeighbour))
                .toArray();
        long leastMs = Math.max(0, Arrays.stream(delaysMs).min().orElse(0));
        long ownMs = leastMs;
        for (int each = 0; each < peers.size(); each++) {
            long theirsMs = peers.get(each).delays().networkMs();
            if (theirsMs > 2 * leastMs) {
                ownMs = Math.min(ownMs, delaysMs[each] - theirsMs);
            }
        }
        return Math.max(0, ownMs);
    }

    private long delayMs(SlownessChecks.Peer peer, long lagMs, boolean hasNeighbour) {
        long shortestMs = shortestByAddress.merge(peer.address(), peer.roundTripMs(), Math::min);
        long distanceMs = hasNeighbour ? Math.min(shortestMs, MAX_DISTANCE_MS) : shortestMs;
        long inTransitMs =
                peer.roundTripMs() - TURNS_AT_EACH_END * (lagMs + peer.delays().lagMs());
        return inTransitMs - (peer.zone().equals(zone) ? 0 : distanceMs);
    }
}
