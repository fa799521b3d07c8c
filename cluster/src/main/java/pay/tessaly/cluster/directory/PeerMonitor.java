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

/** Keeps the peers' last answers to this node's pings, and compares the node's clock, health and speed with them. */
final class PeerMonitor {
    /** A clock is read at some moment of the round trip, so it is known only to within half of that. */
    private static final long MAX_ROUND_TRIP_MS = ClusterClock.TOLERANCE_MS;

    private static final long FORGET_MS = 2000;

    private record Heard(String from, Gossip.Pong pong, long atMs) {
        SlownessChecks.Peer peer() {
            return new SlownessChecks.Peer(from, pong.zone(), atMs - pong.askedMs(), pong.delays());
        }

        ClusterClock.Reading reading() {
            long readMs = (pong.askedMs() + atMs) / 2;
            return new ClusterClock.Reading(
                    pong.systemMs() - readMs,
                    pong.checkedMs() == Gossip.Pong.UNCHECKED
                            ? OptionalLong.empty()
                            : OptionalLong.of(pong.checkedMs() - readMs));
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
        long checkedMs = clock.isChecked() ? loop.wallMs() : Gossip.Pong.UNCHECKED;
        return new Gossip.Pong(
                version,
                ping.askedMs(),
                clock.systemMs(),
                checkedMs,
                health.report(),
                slowness.zone(),
                slowness.delays());
    }

    void hear(String from, Gossip.Pong pong, List<String> sample) {
        long roundTripMs = loop.nowMs() - pong.askedMs();
        Heard last = byAddress.get(from);
        // One from the future answers this node's last run, whose steady clock was another.
        if (roundTripMs >= 0 && (last == null || last.pong.askedMs() < pong.askedMs())) {
            byAddress.put(from, new Heard(from, pong, loop.nowMs()));
            if (!clock.isChecked()) {
                compareClocks(sample);
            }
        }
    }

    void tick(List<String> sample) {
        compareClocks(sample);
        slowness.update(sample.stream()
                .map(byAddress::get)
                .filter(Objects::nonNull)
                .map(Heard::peer)
                .toList());
        outliers.update(answersOf(sample).map(Gossip.Pong::health).toList(), loop.nowMs());
    }

    /** When this node last asked a question that, with itself, a majority of the sample has answered. */
    OptionalLong majorityAskedMs(List<String> sample) {
        return answersOf(sample)
                .map(Gossip.Pong::askedMs)
                .sorted(Comparator.reverseOrder())
                .skip((sample.size() - 1) / 2)
                .mapToLong(Long::longValue)
                .findFirst();
    }

    private void compareClocks(List<String> sample) {
        byAddress.values().removeIf(heard -> loop.nowMs() - heard.atMs > FORGET_MS);
        clock.compare(
                byAddress.values().stream()
                        .filter(heard -> heard.atMs - heard.pong.askedMs() <= MAX_ROUND_TRIP_MS)
                        .map(Heard::reading)
                        .toList(),
                sample.size());
    }

    private Stream<Gossip.Pong> answersOf(List<String> sample) {
        return sample.stream().map(byAddress::get).filter(Objects::nonNull).map(Heard::pong);
    }
}
