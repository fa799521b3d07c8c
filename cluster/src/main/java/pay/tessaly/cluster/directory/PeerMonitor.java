package pay.tessaly.cluster.directory;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.cluster.health.NodeHealth;
import pay.tessaly.cluster.health.OutlierDetector;
import pay.tessaly.cluster.health.SlownessChecks;
import pay.tessaly.cluster.host.Loop;

/** Keeps the peers' last answers to this node's pings, and compares the node's health and speed with them. */
final class PeerMonitor {
    private static final long FORGET_MS = 2000;

    private record Heard(String from, Gossip.Pong pong, long atMs) {
        SlownessChecks.Peer peer() {
            return new SlownessChecks.Peer(from, pong.zone(), atMs - pong.askedMs(), pong.delays());
        }
    }

    private final Loop loop;
    private final ClusterClock clock;
    private final NodeHealth health;
    private final SlownessChecks slowness;
    private final OutlierDetector outliers;
    private final Map<String, Heard> byAddress = new LinkedHashMap<>();

    PeerMonitor(Loop loop, ClusterClock clock, NodeHealth health, SlownessChecks slowness) {
        this.slowness = slowness;
        this.loop = loop;
        this.clock = clock;
        this.health = health;
        outliers = new OutlierDetector(health, loop.nowMs());
    }

    Gossip.Pong answer(Gossip.Ping ping, long version) {
        long unconfirmed = clock.isChecked() ? Gossip.Pong.GUESSED : Gossip.Pong.UNCHECKED;
        long checkedMs = clock.isConfirmed() ? loop.wallMs() : unconfirmed;
        return new Gossip.Pong(
                version,
                ping.askedMs(),
                clock.systemMs(),
                checkedMs,
                health.report(),
                slowness.zone(),
                slowness.delays());
    }

    void hear(String from, Gossip.Pong pong) {
        long roundTripMs = loop.nowMs() - pong.askedMs();
        Heard last = byAddress.get(from);
        // One from the future answers this node's last run, whose steady clock was another.
        if (roundTripMs >= 0 && (last == null || last.pong.askedMs() < pong.askedMs())) {
            byAddress.put(from, new Heard(from, pong, loop.nowMs()));
            slowness.onHeard(pong.delays());
        }
    }

    void tick(List<String> sample) {
        byAddress.values().removeIf(heard -> loop.nowMs() - heard.atMs > FORGET_MS);
        slowness.update(sample.stream()
                .map(byAddress::get)
                .filter(Objects::nonNull)
                .map(Heard::peer)
                .toList());
        outliers.update(answersOf(sample).map(Gossip.Pong::health).toList(), loop.nowMs());
    }

    /** Whether, with this node, a majority of the sample has been heard since. */
    boolean hasHeardMostSince(List<String> sample, long sinceMs) {
        long heard = sample.stream()
                .map(byAddress::get)
                .filter(each -> each != null && each.atMs > sinceMs)
                .count();
        return sample.isEmpty() || heard >= GossipPeers.majorityOf(sample);
    }

    /** When this node last asked a question that, with itself, a majority of the sample has answered. */
    OptionalLong majorityAskedMs(List<String> sample) {
        return askedMs(sample, GossipPeers.majorityOf(sample));
    }

    /** When this node last asked a question that so many of these have answered. */
    OptionalLong askedMs(List<String> addresses, int needed) {
        return answersOf(addresses)
                .map(Gossip.Pong::askedMs)
                .sorted(Comparator.reverseOrder())
                .skip(needed - 1L)
                .mapToLong(Long::longValue)
                .findFirst();
    }

    private Stream<Gossip.Pong> answersOf(List<String> sample) {
        return sample.stream().map(byAddress::get).filter(Objects::nonNull).map(Heard::pong);
    }
}
