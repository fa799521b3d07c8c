package pay.tessaly.cluster.directory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;

/** What {@code init} asks for: how many nodes to wait for, and how many shards of each kind, or 0 to let it choose. */
public record Founding(int nodes, List<Kind> kinds) implements Encodable {
    private static final int MIN_SHARDS = 12;

    /** @param maxChosen the most shards of this kind that are made unless asked for */
    public record Kind(String name, int shards, int maxChosen) {}

    /** Why these nodes can't found a cluster yet, or empty. */
    String obstacle(Collection<Member> members) {
        if (members.size() < nodes) {
            return members.size() + " of " + nodes + " nodes have joined";
        }
        return kinds.stream()
                .filter(kind -> hosts(members, kind.name).size() < Shard.SLOTS)
                .map(kind -> "fewer than three nodes have the role " + kind.name)
                .findFirst()
                .orElse("");
    }

    Placement place(long clusterId, Collection<Member> members) {
        List<Shard> shards = new ArrayList<>();
        Map<String, Integer> load = new HashMap<>();
        spread(Shard.DIRECTORY_KIND, 1, members, load, shards);
        for (Kind kind : kinds) {
            List<Member> hosts = hosts(members, kind.name);
            int suited = Math.max(hosts.stream().mapToInt(Member::cores).sum(), 2 * hosts.size());
            spread(
                    kind.name,
                    kind.shards > 0 ? kind.shards : Math.clamp(suited, MIN_SHARDS, kind.maxChosen),
                    members,
                    load,
                    shards);
        }
        return new Placement(clusterId, 1, false, members, shards, Map.of());
    }

    /** Each seat goes to the node with the fewest so far, in a zone that the shard isn't in yet if there is one. */
    private static void spread(
            String kind, int count, Collection<Member> members, Map<String, Integer> load, List<Shard> shards) {
        List<Member> hosts = hosts(members, kind);
        Map<String, Integer> leading = new HashMap<>();
        for (int index = 0; index < count; index++) {
            List<Member> chosen = new ArrayList<>();
            while (chosen.size() < Shard.SLOTS) {
                Member next = hosts.stream()
                        .filter(host -> !chosen.contains(host))
                        .min(Comparator.<Member>comparingLong(host -> chosen.stream()
                                        .filter(other -> other.zone().equals(host.zone()))
                                        .count())
                                .thenComparingInt(host -> load.getOrDefault(host.name(), 0)))
                        .orElseThrow();
                load.merge(next.name(), 1, Integer::sum);
                chosen.add(next);
            }
            Member leader =
                    Collections.min(chosen, Comparator.comparingInt(host -> leading.getOrDefault(host.name(), 0)));
            leading.merge(leader.name(), 1, Integer::sum);
            shards.add(new Shard(
                    shards.size(),
                    kind,
                    index,
                    chosen.stream().map(host -> new Shard.Seat(host.name(), 1)).toList(),
                    chosen.indexOf(leader),
                    null));
        }
    }

    private static List<Member> hosts(Collection<Member> members, String kind) {
        return members.stream().filter(member -> member.mayHost(kind)).toList();
    }

    @Override
    public void write(Encoder out) {
        out.number(nodes)
                .list(
                        kinds,
                        (kind, to) -> to.text(kind.name).number(kind.shards).number(kind.maxChosen));
    }

    static Founding read(Decoder in) {
        return new Founding(in.count(), in.list(from -> new Kind(from.text(), from.count(), from.count())));
    }
}
