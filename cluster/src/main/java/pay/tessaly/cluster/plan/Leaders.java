package pay.tessaly.cluster.plan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.cluster.placement.LeaderWeights;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Shard;

/**
 * Evens out the preferred leaders of one kind: over reactors, since one full reactor limits the whole cluster, and then over
 * nodes. A reactor with too many may share no shard with one that has too few, so leadership is passed along chains.
 * A reactor that leads a shard of a scarce kind counts as having that shard's {@link LeaderWeights weight} already.
 */
final class Leaders {
    /** Small enough that a node's share only breaks ties between reactors. */
    private static final double NODE_WEIGHT = 1.0 / (1 << 20);

    /** Where a replica runs. */
    record Place(Member node, int reactor) {
        /** Before there are any replicas. A node spreads those that it is to lead over its reactors by itself. */
        static final int ANY_REACTOR = -1;

        static final int UNKNOWN_REACTOR = -2;

        @Override
        public boolean equals(Object other) {
            return other instanceof Place place
                    && reactor == place.reactor
                    && node.name().equals(place.node.name());
        }

        @Override
        public int hashCode() {
            return node.name().hashCode() * 31 + reactor;
        }
    }

    /** One replica, as its node last described it. */
    record Candidate(Place place, boolean isLeading, boolean isCurrent) {}

    private record Pass(Place from, int shard, int toReplicaId) {}

    private final List<Shard> shards;
    private final List<List<Candidate>> candidates;
    private final BiPredicate<Shard, Member> mayLead;
    private final Map<Place, Integer> burdens;
    private final Tally byNode = new Tally();
    private final Map<Place, Set<Integer>> led = new LinkedHashMap<>();

    /** @param shards all of one kind, in the order of their indexes */
    private Leaders(
            List<Shard> shards,
            BiFunction<Shard, Integer, Candidate> candidateOf,
            BiPredicate<Shard, Member> mayLead,
            Map<Place, Integer> burdens) {
        this.burdens = burdens;
        burdens.forEach((place, weight) -> byNode.add(place.node.name(), weight));
        this.shards = new ArrayList<>(shards);
        this.mayLead = mayLead;
        candidates = shards.stream()
                .map(shard -> IntStream.range(0, shard.replicas())
                        .mapToObj(replicaId -> candidateOf.apply(shard, replicaId))
                        .toList())
                .toList();
    }

    /** Balances each kind, the heaviest first, so that the lighter ones can make way for it. */
    static List<Shard> balance(
            List<Shard> shards,
            int nodes,
            BiFunction<Shard, Integer, Candidate> candidateOf,
            BiPredicate<Shard, Member> mayLead) {
        LeaderWeights weights = new LeaderWeights(shards, nodes);
        List<List<Shard>> kinds = new ArrayList<>(shards.stream()
                .collect(Collectors.groupingBy(Shard::kind, LinkedHashMap::new, Collectors.toList()))
                .values());
        kinds.sort(Comparator.comparingInt(kind -> -weights.of(kind.getFirst().kind())));
        List<Shard> balanced = new ArrayList<>(shards);
        Map<Place, Integer> burdens = new HashMap<>();
        for (List<Shard> kind : kinds) {
            for (Shard shard : balanceKind(new Leaders(kind, candidateOf, mayLead, burdens))) {
                balanced.set(shard.id(), shard);
                if (weights.of(shard.kind()) > 0) {
                    burdens.merge(
                            candidateOf.apply(shard, shard.preferred()).place, weights.of(shard.kind()), Integer::sum);
                }
            }
        }
        return balanced;
    }

    private static List<Shard> balanceKind(Leaders leaders) {
        List<Shard> shards = List.copyOf(leaders.shards);
        shards.forEach(shard -> leaders.count(shard, 1));
        shards.forEach(leaders::replaceIfUnfit);
        boolean improved = true;
        while (improved) {
            improved = leaders.relieveTheFullest();
        }
        return leaders.shards;
    }

    /** One that has been elected meanwhile stays, unless that is uneven. */
    private void replaceIfUnfit(Shard shard) {
        if (!isFit(shard, shard.preferred())) {
            shard.preferredFirst().stream()
                    .filter(replicaId -> isFit(shard, replicaId))
                    .min(Comparator.<Integer, Boolean>comparing(replicaId -> !candidate(shard, replicaId).isLeading)
                            .thenComparingDouble(replicaId -> costOfOneMore(at(shard, replicaId))))
                    // With every assignment on a draining node, a move must still be able to get past the leader.
                    .or(() -> shard.preferredFirst().stream()
                            .filter(replicaId -> !isMoving(shard, replicaId))
                            .findFirst())
                    .ifPresent(replicaId -> prefer(shard.index(), replicaId));
        }
    }

    /**
     * A search that fails rules out all that it reached, since the reactors after it are no fuller. A silent node's reactors
     * aren't known, so it keeps its shards for when it returns. A replica that is behind gets none: a chain that ended there would
     * leave its last leader with one too many until it had caught up.
     */
    private boolean relieveTheFullest() {
        List<Place> fullestFirst = new ArrayList<>(led.keySet());
        fullestFirst.removeIf(place -> place.reactor == Place.UNKNOWN_REACTOR);
        fullestFirst.sort(Comparator.comparingDouble(this::gainOfOneLess).reversed());
        Set<Place> ruledOut = new HashSet<>();
        boolean improved = false;
        for (Place place : fullestFirst) {
            improved |= !ruledOut.contains(place) && relieve(place, ruledOut);
        }
        return improved;
    }

    private boolean relieve(Place full, Set<Place> ruledOut) {
        Map<Place, Pass> reachedBy = new HashMap<>();
        ArrayDeque<Place> next = new ArrayDeque<>(List.of(full));
        while (!next.isEmpty()) {
            Place from = next.remove();
            for (int index : ledAt(from)) {
                Shard shard = shards.get(index);
                for (int replicaId : shard.preferredFirst()) {
                    Place to = at(shard, replicaId);
                    if (to.equals(full)
                            || !candidate(shard, replicaId).isCurrent
                            || ruledOut.contains(to)
                            || !isFit(shard, replicaId)
                            || reachedBy.putIfAbsent(to, new Pass(from, index, replicaId)) != null) {
                        continue;
                    }
                    if (costOfOneMore(to) < gainOfOneLess(full)) {
                        for (Pass pass = reachedBy.get(to); pass != null; pass = reachedBy.get(pass.from)) {
                            prefer(pass.shard, pass.toReplicaId);
                        }
                        return true;
                    }
                    next.add(to);
                }
            }
        }
        ruledOut.addAll(reachedBy.keySet());
        return false;
    }

    private double costOfOneMore(Place place) {
        return (place.reactor == Place.ANY_REACTOR ? 0 : load(place)) + NODE_WEIGHT * byNode.costOfOneMore(place.node);
    }

    private double gainOfOneLess(Place place) {
        return (place.reactor == Place.ANY_REACTOR ? 0 : load(place) - 1)
                + NODE_WEIGHT * byNode.gainOfOneLess(place.node);
    }

    private int load(Place place) {
        return ledAt(place).size() + burdens.getOrDefault(place, 0);
    }

    private Set<Integer> ledAt(Place place) {
        return led.getOrDefault(place, Set.of());
    }

    private boolean isFit(Shard shard, int replicaId) {
        return !isMoving(shard, replicaId) && mayLead.test(shard, at(shard, replicaId).node);
    }

    private static boolean isMoving(Shard shard, int replicaId) {
        return shard.move() != null && shard.move().replicaId() == replicaId;
    }

    private void prefer(int index, int replicaId) {
        count(shards.get(index), -1);
        shards.set(index, shards.get(index).preferring(replicaId));
        count(shards.get(index), 1);
    }

    private void count(Shard shard, int change) {
        Place leader = at(shard, shard.preferred());
        byNode.add(leader.node.name(), change);
        Set<Integer> own = led.computeIfAbsent(leader, _ -> new TreeSet<>());
        if (change > 0) {
            own.add(shard.index());
        } else {
            own.remove(shard.index());
        }
    }

    private Place at(Shard shard, int replicaId) {
        return candidate(shard, replicaId).place;
    }

    private Candidate candidate(Shard shard, int replicaId) {
        return candidates.get(shard.index()).get(replicaId);
    }
}
