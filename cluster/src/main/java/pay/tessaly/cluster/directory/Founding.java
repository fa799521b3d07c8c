package pay.tessaly.cluster.directory;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.plan.Layout;

/** What {@code init} asks for: how many nodes to wait for, and how many shards of each kind, or 0 to let it choose. */
public record Founding(int nodes, List<Kind> kinds) implements Encodable {
    private static final int MIN_SHARDS = 12;

    /** @param maxChosen the most shards of this kind that are made unless asked for */
    public record Kind(String name, int shards, int maxChosen) {}

    /** Why these nodes can't found a cluster yet, or empty. */
    String obstacle(Collection<Member> members) {
        Set<String> names = new HashSet<>();
        for (Member member : members) {
            if (!names.add(member.name())) {
                return "two nodes are named " + member.name();
            }
        }
        if (members.size() < nodes) {
            return members.size() + " of " + nodes + " nodes have joined";
        }
        return kinds.stream()
                .filter(kind -> hosts(members, kind.name).size() < Shard.REPLICAS)
                .map(kind -> "fewer than three nodes have the role " + kind.name)
                .findFirst()
                .orElse("");
    }

    public Placement place(long clusterId, Collection<Member> members) {
        Layout layout = new Layout(members);
        layout.add(Shard.DIRECTORY_KIND, 1);
        for (Kind kind : kinds) {
            List<Member> hosts = hosts(members, kind.name);
            int reactors = hosts.stream().mapToInt(Member::cores).sum();
            // A whole number of leaders for each reactor, or the reactors with one more would set the pace.
            int suited = Math.max(Math.max(reactors, 2 * hosts.size()), MIN_SHARDS) / reactors * reactors;
            layout.add(kind.name, kind.shards > 0 ? kind.shards : Math.min(suited, kind.maxChosen));
        }
        return new Placement(clusterId, 1, false, members, layout.shards(), Map.of());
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
