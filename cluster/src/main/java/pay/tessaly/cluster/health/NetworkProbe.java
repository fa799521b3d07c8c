package pay.tessaly.cluster.health;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds how much of the pings' round trips is this node's own. A slow link of its own lengthens all of them, so that is
 * the shortest. The distance to another zone is no fault of the network, and neither is a busy reactor, so they are taken off.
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
        long leastMs = peers.isEmpty() ? 0 : Long.MAX_VALUE;
        for (SlownessChecks.Peer peer : peers) {
            long shortestMs = shortestByAddress.merge(peer.address(), peer.roundTripMs(), Math::min);
            long distanceMs = hasNeighbour ? Math.min(shortestMs, MAX_DISTANCE_MS) : shortestMs;
            long inTransitMs = peer.roundTripMs()
                    - TURNS_AT_EACH_END * (lagMs + peer.delays().lagMs());
            leastMs = Math.min(leastMs, inTransitMs - (peer.zone().equals(zone) ? 0 : distanceMs));
        }
        return Math.max(0, leastMs);
    }
}
