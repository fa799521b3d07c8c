package pay.tessaly.cluster.plan;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.LeaderZones;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Shard;

/** The nodes that can take replicas of one kind, emptiest first. */
final class Hosts {
    private final Tally ofKind = new Tally();
    private final Map<String, Member> byName = new HashMap<>();
    private final NavigableSet<Member> emptiestFirst;
    private final long zones;

    /** Only those that have one of these nodes. */
    private final LeaderZones leaderZones;

    /** @param others the replicas of other kinds, which only break ties */
    Hosts(List<Member> hosts, Tally others, LeaderZones wanted) {
        List<String> present = hosts.stream().map(Member::zone).distinct().toList();
        zones = present.size();
        leaderZones = new LeaderZones(
                wanted.inOrder().stream().filter(present::contains).toList());
        emptiestFirst = new TreeSet<>(Comparator.comparingDouble(ofKind::costOfOneMore)
                .thenComparingDouble(others::costOfOneMore)
                .thenComparing(Member::name));
        hosts.forEach(host -> byName.put(host.name(), host));
        emptiestFirst.addAll(hosts);
    }

    /** These nodes, with the replicas that they have. One that is moving counts at its destination. */
    static Hosts of(List<Shard> shards, String kind, List<Member> able, LeaderZones leaderZones) {
        Tally others = new Tally();
        Tally own = new Tally();
        for (Shard shard : shards) {
            for (int replicaId = 0; replicaId < shard.assignments().size(); replicaId++) {
                (shard.kind().equals(kind) ? own : others).add(shard.destination(replicaId), 1);
            }
        }
        Hosts hosts = new Hosts(able, others, leaderZones);
        able.forEach(node -> hosts.count(node.name(), own.of(node.name())));
        return hosts;
    }

    void count(String node, int change) {
        Member host = byName.get(node);
        if (host != null) {
            emptiestFirst.remove(host);
            ofKind.add(node, change);
            emptiestFirst.add(host);
        }
    }

    void shift(String from, String to) {
        count(from, -1);
        count(to, 1);
    }

    /** The node that should join these replicas: in the first of the leaders' zones that has none, or else in the zone that has fewest, and then the emptiest. */
    @Nullable
    Member best(List<Member> peers, Predicate<Member> allowed) {
        long leastPossible = leastCrowding(peers);
        Member best = null;
        for (Member host : emptiestFirst) {
            if (!peers.contains(host) && allowed.test(host)) {
                if (best == null || crowding(host.zone(), peers) < crowding(best.zone(), peers)) {
                    best = host;
                }
                if (crowding(best.zone(), peers) <= leastPossible) {
                    break;
                }
            }
        }
        return best;
    }

    /** Whether some node might be a better place than this one for a replica with these peers. It is cheap. */
    boolean mayImproveOn(Member from, List<Member> peers) {
        return crowding(from.zone(), peers) > leastCrowding(peers)
                || (!emptiestFirst.isEmpty() && evensOut(from, emptiestFirst.getFirst()));
    }

    boolean improves(Member from, Member to, List<Member> peers) {
        long change = crowding(to.zone(), peers) - crowding(from.zone(), peers);
        return change < 0 || (change == 0 && evensOut(from, to));
    }

    double fullness(Member host) {
        return ofKind.gainOfOneLess(host);
    }

    private boolean evensOut(Member from, Member to) {
        return ofKind.costOfOneMore(to) < ofKind.gainOfOneLess(from);
    }

    private long leastCrowding(List<Member> peers) {
        long least = peers.size() / Math.max(1, zones);
        for (String zone : leaderZones.inOrder()) {
            least = Math.min(least, crowding(zone, peers));
        }
        return least;
    }

    /** Below zero for one of the leaders' zones that has no replica yet. */
    private long crowding(String zone, List<Member> peers) {
        long inZone = 0;
        for (Member peer : peers) {
            inZone += peer.zone().equals(zone) ? 1 : 0;
        }
        return inZone > 0 ? inZone : -leaderZones.preferenceFor(zone);
    }
}
