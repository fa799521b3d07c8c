package pay.tessaly.cluster.route;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among a cell's relays by pinging them, for as long as it is asked to. One that is silent is passed over, and
 * so is one that is much slower than another. The comparison is relative, since when all are slow the cause may be the
 * very packets that relaying would save.
 */
final class RelayMonitor {
    private static final long PING_EVERY_MS = 200;

    /** Under the time after which a call is sent again, so that a relay's death delays no call twice. */
    private static final long SILENT_MS = 600;

    private static final double SLOW_FACTOR = 2;
    private static final double SLOW_MARGIN_MS = 30;
    private static final double NEWEST_WEIGHT = 0.3;
    private static final double NEWEST_WEIGHT_AMONG_ALL = 0.05;

    private static final class Peer {
        long pingedMs;
        long answeredPingMs;
        double roundTripMs;
        long leastRoundTripMs = Long.MAX_VALUE;

        Peer(long nowMs) {
            pingedMs = nowMs - PING_EVERY_MS;
            answeredPingMs = nowMs - SILENT_MS;
        }

        /** What no pace can shorten. Even the quickest ping may have waited for a pace each way. */
        long distanceMs() {
            return Math.max(0, leastRoundTripMs - 2 * Pace.SHORTEST_CALLS_MS);
        }

        boolean isSilent(long nowMs) {
            return nowMs - answeredPingMs >= SILENT_MS;
        }
    }

    private final String self;
    private final Consumer<String> ping;
    private final Map<String, Peer> peers = new HashMap<>();
    private double usualRoundTripMs;

    RelayMonitor(String self, Consumer<String> ping) {
        this.self = self;
        this.ping = ping;
    }

    /** The first that is fit, or null. A node is always fit for itself, but no measure for others. */
    @Nullable
    String choose(List<String> relays, long nowMs) {
        double bestMs = Double.MAX_VALUE;
        for (String relay : relays) {
            if (!relay.equals(self)) {
                Peer peer = watch(relay, nowMs);
                bestMs = peer.isSilent(nowMs) ? bestMs : Math.min(bestMs, peer.roundTripMs);
            }
        }
        for (String relay : relays) {
            Peer peer = relay.equals(self) ? null : peers.get(relay);
            if (peer == null || (!peer.isSilent(nowMs) && isFit(peer.roundTripMs, bestMs))) {
                return relay;
            }
        }
        return null;
    }

    private static boolean isFit(double roundTripMs, double bestMs) {
        return roundTripMs <= SLOW_FACTOR * bestMs + SLOW_MARGIN_MS;
    }

    /** Whether the node has lately answered a ping. */
    boolean answers(String address, long nowMs) {
        return !watch(address, nowMs).isSilent(nowMs);
    }

    /** A moving average over all that it pings, less their distance, but for answers so slow that their relay would be passed over. */
    double usualRoundTripMs() {
        return usualRoundTripMs;
    }

    private Peer watch(String relay, long nowMs) {
        Peer peer = peers.get(relay);
        if (peer == null) {
            peer = new Peer(nowMs);
            peers.put(relay, peer);
        }
        if (nowMs - peer.pingedMs >= PING_EVERY_MS) {
            peer.pingedMs = nowMs;
            ping.accept(relay);
        }
        return peer;
    }

    void onPong(String relay, long pingedMs, long nowMs) {
        Peer peer = peers.get(relay);
        // One from the future answers this node's last run, whose clock was another.
        if (peer != null && pingedMs > peer.answeredPingMs && pingedMs <= nowMs) {
            double weight = peer.isSilent(nowMs) ? 1 : NEWEST_WEIGHT;
            peer.roundTripMs += weight * (nowMs - pingedMs - peer.roundTripMs);
            peer.answeredPingMs = pingedMs;
            peer.leastRoundTripMs = Math.min(peer.leastRoundTripMs, nowMs - pingedMs);
            double bestMs = peers.values().stream()
                    .filter(each -> !each.isSilent(nowMs))
                    .mapToDouble(each -> each.roundTripMs)
                    .min()
                    .orElse(Double.MAX_VALUE);
            if (isFit((double) (nowMs - pingedMs), bestMs)) {
                usualRoundTripMs += NEWEST_WEIGHT_AMONG_ALL
                        * (Math.min(nowMs - pingedMs - peer.distanceMs(), SILENT_MS) - usualRoundTripMs);
            }
        }
    }
}
