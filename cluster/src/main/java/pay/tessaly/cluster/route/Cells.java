package pay.tessaly.cluster.route;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.cluster.placement.LeaderWeights;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;

/**
 * Divides n nodes into cells of about √n, each within one zone, and names the few in each that may be its relay. Nodes
 * needn't agree on it: each only chooses its own next hop.
 */
final class Cells {
    /** One in use, and two to compare it with and to fall back on. */
    private static final int RELAYS_A_CELL = 3;

    final long version;
    final double usualSize;
    private final BitSet hubs = new BitSet();
    private final int hubCount;
    private final Map<String, List<String>> relaysByAddress = new HashMap<>();

    Cells(Placement placement) {
        version = placement.version();
        Map<String, Integer> led = new HashMap<>();
        LeaderWeights weights =
                new LeaderWeights(placement.shards(), placement.members().size());
        for (Shard shard : placement.shards()) {
            hubs.set(shard.id(), weights.of(shard.kind()) > 0);
            boolean heavy = shard.id() == Shard.DIRECTORY_ID || isHub(shard.id());
            led.merge(shard.node(shard.preferred()), heavy ? placement.shards().size() : 1, Integer::sum);
        }
        hubCount = hubs.cardinality();
        // Relaying is work, so it goes to those that lead least. But one that leads nothing may be dead, cold or slow.
        Comparator<Member> fittestFirst =
                Comparator.comparing(member -> led.getOrDefault(member.name(), Integer.MAX_VALUE));

        Map<String, List<Member>> zones = new TreeMap<>();
        placement
                .members()
                .forEach(member -> zones.computeIfAbsent(member.zone(), _ -> new ArrayList<>())
                        .add(member));
        usualSize = Math.sqrt(placement.members().size()) + 1;
        for (List<Member> zone : zones.values()) {
            int cells = Math.max(1, (int) Math.round(zone.size() / usualSize));
            for (int index = 0; index < cells; index++) {
                List<Member> cell = zone.subList(index * zone.size() / cells, (index + 1) * zone.size() / cells);
                List<String> relays = cell.stream()
                        .filter(member -> member.state() == Member.State.ACTIVE)
                        .sorted(fittestFirst)
                        .limit(RELAYS_A_CELL)
                        .map(Member::address)
                        .toList();
                cell.forEach(member -> relaysByAddress.put(member.address(), relays));
            }
        }
    }

    /** Whether the shard is of a {@link LeaderWeights scarce} kind, so that its leader has many more calls than any caller makes. */
    boolean isHub(int shard) {
        return hubs.get(shard);
    }

    int hubCount() {
        return hubCount;
    }

    /** The relays of this node's cell, best first. A stranger has none. */
    List<String> relaysOf(String address) {
        return relaysByAddress.getOrDefault(address, List.of());
    }
}
