package pay.tessaly.cluster.directory;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.cluster.host.Loop;

/** Collects the peers' clocks for {@link ClusterClock}: the sample's always, and every member's while it is in doubt. */
final class ClockPoller {
    /** A clock is read at some moment of the round trip, so it is known only to within half of that. */
    private static final long MAX_ROUND_TRIP_MS = ClusterClock.TOLERANCE_MS;

    private static final long FORGET_MS = 2000;

    /** A large cluster's members are asked in turn, and their readings are kept for a whole turn. */
    private static final int MAX_ASKED_PER_TICK = 32;

    private record Heard(ClusterClock.Reading reading, long askedMs, long atMs) {}

    private final Loop loop;
    private final ClusterClock clock;
    private final Map<String, Heard> byAddress = new LinkedHashMap<>();
    private long asked;

    ClockPoller(Loop loop, ClusterClock clock) {
        this.loop = loop;
        this.clock = clock;
    }

    void hear(String from, Gossip.Pong pong, GossipPeers peers) {
        long roundTripMs = loop.nowMs() - pong.askedMs();
        Heard last = byAddress.get(from);
        if (roundTripMs < 0 || roundTripMs > MAX_ROUND_TRIP_MS || (last != null && last.askedMs >= pong.askedMs())) {
            return;
        }
        long readMs = pong.askedMs() + roundTripMs / 2;
        boolean guesses = pong.checkedMs() == Gossip.Pong.GUESSED;
        OptionalLong checked = guesses || pong.checkedMs() == Gossip.Pong.UNCHECKED
                ? OptionalLong.empty()
                : OptionalLong.of(pong.checkedMs() - readMs);
        byAddress.put(
                from,
                new Heard(
                        new ClusterClock.Reading(pong.systemMs() - readMs, checked, guesses),
                        pong.askedMs(),
                        loop.nowMs()));
        if (!clock.isConfirmed()) {
            compare(peers);
        }
    }

    /** Returns whom to ping besides the sample. */
    List<String> tick(GossipPeers peers) {
        compare(peers);
        if (!clock.isInDoubt()) {
            return List.of();
        }
        List<String> rest = peers.unsampled();
        return IntStream.range(0, Math.min(rest.size(), MAX_ASKED_PER_TICK))
                .mapToObj(_ -> rest.get((int) (asked++ % rest.size())))
                .toList();
    }

    private void compare(GossipPeers peers) {
        long keptMs = FORGET_MS + peers.members() / MAX_ASKED_PER_TICK * Membership.TICK_MS;
        byAddress.values().removeIf(heard -> loop.nowMs() - heard.atMs > keptMs);
        long silent = peers.sample().stream()
                .filter(address -> !byAddress.containsKey(address))
                .count();
        clock.compare(new ClusterClock.Poll(
                byAddress.values().stream().map(Heard::reading).toList(),
                peers.sample().size(),
                (int) silent,
                peers.members()));
    }
}
