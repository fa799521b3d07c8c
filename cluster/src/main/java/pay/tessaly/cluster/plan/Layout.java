package pay.tessaly.cluster.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.cluster.host.ReactorRoles;
import pay.tessaly.cluster.placement.LeaderZones;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Shard;

/** Lays out the shards of a new cluster, one kind after another. */
public final class Layout {
    private static final int MIN_SHARDS = 6;

    private final Map<String, Member> members = new TreeMap<>();
    private final List<Shard> shards = new ArrayList<>();
    private final Tally earlier = new Tally();

    public Layout(Collection<Member> members) {
        members.forEach(member -> this.members.put(member.name(), member));
    }

    /** At least as many members as replicas must have the role. */
    public void add(String kind, int count, int replicas) {
        Hosts hosts = new Hosts(
                members.values().stream().filter(member -> member.mayHost(kind)).toList(), earlier, LeaderZones.NONE);
        List<Shard> added = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            added.add(shard(shards.size() + index, kind, index, replicas, hosts));
        }
        added.forEach(shard -> shard.assignments().forEach(assignment -> earlier.add(assignment.node(), 1)));
        shards.addAll(added);
    }

    /** How many shards of one kind keep these nodes busy. */
    public static int suitedCount(List<Member> hosts) {
        int reactors = hosts.stream()
                .mapToInt(host -> ReactorRoles.ofCores(host.cores()).pairs())
                .sum();
        // A whole number of leaders for each shard reactor, or the reactors with one more would set the pace.
        return Math.max(Math.max(reactors, 2 * hosts.size()), MIN_SHARDS) / reactors * reactors;
    }

    /** A new shard on the best of the hosts, which then count it. */
    static Shard shard(int id, String kind, int index, int replicas, Hosts hosts) {
        List<Member> chosen = new ArrayList<>();
        while (chosen.size() < replicas) {
            chosen.add(requireNonNull(hosts.best(chosen, _ -> true)));
            hosts.count(chosen.getLast().name(), 1);
        }
        List<Shard.ReplicaAssignment> assignments = chosen.stream()
                .map(host -> new Shard.ReplicaAssignment(host.name(), 1))
                .toList();
        return new Shard(id, kind, index, assignments, index % replicas, null);
    }

    public List<Shard> shards() {
        return List.copyOf(Leaders.balance(
                shards,
                members.size(),
                (shard, replicaId) -> new Leaders.Candidate(
                        new Leaders.Place(
                                requireNonNull(members.get(shard.node(replicaId))), Leaders.Place.ANY_REACTOR),
                        false,
                        true),
                (_, _) -> true));
    }
}
