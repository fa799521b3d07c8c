package pay.tessaly.cluster.directory;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.ArchiveMove;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Splits;
import pay.tessaly.cluster.plan.Layout;

/**
 * What {@code init} asks for: how many nodes to wait for, and how many replicas and shards of each kind, or 0 to let it choose.
 *
 * @param awaitsArchive whether the cluster is to take no work until an archive protects it
 */
public record Founding(int nodes, Replicas replicas, List<Kind> kinds, boolean awaitsArchive) implements Encodable {
    public Founding(int nodes, Replicas replicas, List<Kind> kinds) {
        this(nodes, replicas, kinds, false);
    }

    public Founding awaitingArchive(boolean awaits) {
        return new Founding(nodes, replicas, kinds, awaits);
    }

    /** @param maxChosen the most shards of this kind that are made unless asked for */
    public record Kind(String name, int shards, int maxChosen) {}

    /** How many each shard has, and how many the directory. Neither can change later. */
    public record Replicas(int shards, int directory) {
        public static final Replicas CHOSEN = new Replicas(0, 0);

        /** @param hosts how many nodes have the scarcest role */
        int ofShards(int hosts) {
            boolean fits = hosts >= Shard.MAX_REPLICAS && directory != Shard.MIN_REPLICAS;
            return shards > 0 ? shards : fits ? Shard.MAX_REPLICAS : Shard.MIN_REPLICAS;
        }

        /** The directory carries no payments, so five cost it next to nothing. */
        int ofDirectory(int nodes) {
            int chosen = nodes >= Shard.MAX_REPLICAS ? Shard.MAX_REPLICAS : Shard.MIN_REPLICAS;
            return directory > 0 ? directory : chosen;
        }
    }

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
        int needed = replicasOfShards(members);
        return kinds.stream()
                .filter(kind -> hosts(members, kind.name).size() < needed)
                .map(kind -> "fewer than " + Shard.inWords(needed) + " nodes have the role " + kind.name)
                .findFirst()
                .orElse("");
    }

    public Placement place(long clusterId, Collection<Member> members) {
        Map<String, String> settings = new TreeMap<>(awaitsArchive ? ArchiveMove.awaitedBy(clusterId) : Map.of());
        int needed = replicasOfShards(members);
        Layout layout = new Layout(members);
        layout.add(Shard.DIRECTORY_KIND, 1, replicas.ofDirectory(members.size()));
        for (Kind kind : kinds) {
            int suited = Layout.suitedCount(hosts(members, kind.name));
            if (kind.shards > 0) {
                settings.putAll(Splits.countSetting(kind.name).to((long) kind.shards));
            }
            layout.add(kind.name, kind.shards > 0 ? kind.shards : Math.min(suited, kind.maxChosen), needed);
        }
        return new Placement(clusterId, 1, false, members, layout.shards(), settings);
    }

    private int replicasOfShards(Collection<Member> members) {
        return replicas.ofShards(kinds.stream()
                .mapToInt(kind -> hosts(members, kind.name).size())
                .min()
                .orElse(0));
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
        if (awaitsArchive || !replicas.equals(Replicas.CHOSEN)) {
            out.number(replicas.shards).number(replicas.directory);
        }
        if (awaitsArchive) {
            out.flag(true);
        }
    }

    static Founding read(Decoder in) {
        int nodes = in.count();
        List<Kind> kinds = in.list(from -> new Kind(from.text(), from.count(), from.count()));
        Replicas replicas = in.remaining() > 0 ? new Replicas(in.count(), in.count()) : Replicas.CHOSEN;
        return new Founding(nodes, replicas, kinds, in.remaining() > 0 && in.flag());
    }
}
