package pay.tessaly.cluster.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import pay.tessaly.base.FeatureLevel;

/**
 * The order in which each shard's replicas stand for election. A node's shards of each kind are dealt out to its peers in turn, so
 * that its death burdens them alike. Every node works that out from the placement, and no safety rests on their agreeing.
 */
public final class Succession {
    private static final Function<Placement, Succession> READER = Succession::new;
    private static final String ANY_KIND = "";

    private record Bequest(String from, String to, String kind) {}

    private final Placement placement;
    private final List<String> kinds;
    private final Map<Bequest, Integer> dealt = new HashMap<>();
    private final List<List<Integer>> byShard = new ArrayList<>();

    private Succession(Placement placement) {
        this.placement = placement;
        kinds = List.copyOf(placement.kinds());
        boolean isDealt = placement.featureLevel().atLeast(FeatureLevel.V0_8);
        for (Shard shard : placement.shards()) {
            byShard.add(isDealt && shard.id() != Shard.DIRECTORY_ID ? deal(shard) : shard.preferredFirst());
        }
    }

    /** The shard's replica ids, starting with the preferred one. */
    public static List<Integer> of(Placement placement, int shard) {
        return placement.derive(READER).byShard.get(shard);
    }

    private List<Integer> deal(Shard shard) {
        List<Integer> order = new ArrayList<>(shard.preferredFirst());
        List<Integer> peers = order.subList(1, order.size());
        // Each kind starts with another peer. Otherwise the same reactors of each peer would get a shard of every kind.
        peers.sort(Comparator.comparing(shard::node));
        Collections.rotate(peers, kinds.indexOf(shard.kind()));
        peers.sort(Comparator.<Integer>comparingDouble(peer -> shareWithOneMore(shard, peer, shard.kind()))
                .thenComparingDouble(peer -> shareWithOneMore(shard, peer, ANY_KIND)));
        dealt.merge(bequest(shard, peers.getFirst(), shard.kind()), 1, Integer::sum);
        dealt.merge(bequest(shard, peers.getFirst(), ANY_KIND), 1, Integer::sum);
        return List.copyOf(order);
    }

    private double shareWithOneMore(Shard shard, int peer, String kind) {
        int cores = requireNonNull(placement.member(shard.node(peer))).cores();
        return (dealt.getOrDefault(bequest(shard, peer, kind), 0) + 1.0) / cores;
    }

    private static Bequest bequest(Shard shard, int peer, String kind) {
        return new Bequest(shard.node(shard.preferred()), shard.node(peer), kind);
    }
}
