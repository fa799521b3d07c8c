package pay.tessaly.cluster.plan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.directory.Founding;
import pay.tessaly.cluster.placement.Change;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;

/** A cluster whose replicas do at once what the placement says. Every step is checked against the rules for moves. */
final class Model implements Health {
    private static final int MAX_STEPS = 1000;

    final Map<String, Presence> presence = new HashMap<>();

    final Set<String> impaired = new HashSet<>();

    final Set<String> awaitedZones = new HashSet<>();

    /** Their replicas wait for as long as a peer is down. */
    final Set<String> restarted = new HashSet<>();

    /** Their replicas are catching up. */
    final Set<String> behind = new HashSet<>();

    /** By shard, the node that leads in place of the preferred one. */
    final Map<Integer, String> elected = new HashMap<>();

    private final Map<String, Map<Integer, Integer>> reactors = new HashMap<>();

    Placement placement;
    int switches;

    Model(List<Member> members, int shardsOfA, int shardsOfB) {
        this(members, new Founding.Replicas(3, 3), shardsOfA, shardsOfB);
    }

    Model(List<Member> members, Founding.Replicas replicas, int shardsOfA, int shardsOfB) {
        placement = new Founding(
                        members.size(),
                        replicas,
                        List.of(new Founding.Kind("a", shardsOfA, 1), new Founding.Kind("b", shardsOfB, 1)))
                .place(1, members);
        placement.shards().forEach(shard -> reactorOf(shard.node(shard.preferred()), shard.id()));
    }

    static Member node(int number, String zone, int cores, String... roles) {
        return new Member("n" + number, "host:" + number, zone, List.of(roles), cores, Member.State.ACTIVE);
    }

    void put(Member member) {
        List<Member> members = new ArrayList<>(placement.members());
        members.removeIf(each -> each.name().equals(member.name()));
        members.add(member);
        placement = placement.next(true, members, placement.shards());
    }

    void settle() {
        for (int steps = 0; step(); steps++) {
            assertThat(steps).isLessThan(MAX_STEPS);
        }
        assertThat(placement.shards()).allMatch(shard -> shard.move() == null);
    }

    boolean step() {
        Placement next = placement.next(true, placement.members(), Planner.plan(placement, this));
        Change change = Change.read(new Decoder(Change.between(placement, next).toBytes()));
        change.shards().forEach(shard -> check(placement.shard(shard.id()), shard));
        placement = change.applyTo(placement);
        assertThat(placement.toBytes()).isEqualTo(next.toBytes());
        if (restarted.isEmpty()) {
            assertThat(count(placement.shards().stream()
                                    .map(Shard::move)
                                    .filter(Objects::nonNull)
                                    .map(Shard.Move::to))
                            .values())
                    .allMatch(arriving -> arriving <= Planner.MAX_MOVES_TO_NODE);
        }
        return !change.shards().isEmpty();
    }

    private void check(Shard before, Shard after) {
        assertThat(after.assignments().stream().map(Shard.ReplicaAssignment::node))
                .doesNotHaveDuplicates();
        for (int replicaId = 0; replicaId < after.replicas(); replicaId++) {
            if (!before.assignments().get(replicaId).equals(after.assignments().get(replicaId))) {
                switches++;
                assertThat(after.assignments().get(replicaId).epoch())
                        .isEqualTo(before.assignments().get(replicaId).epoch() + 1);
                assertThat(before.peers(replicaId)
                                .filter(peer -> of(before.node(peer)).isAlive())
                                .count())
                        .as("peers that are alive")
                        .isGreaterThanOrEqualTo(
                                of(before.node(replicaId)).isAlive() ? before.replicas() - 1 : before.majority());
                if (of(before.node(replicaId)).isAlive()) {
                    assertThat(before.isMovingTo(after.node(replicaId)))
                            .as("copied first")
                            .isTrue();
                    assertThat(after.involves(before.node(replicaId)))
                            .as("keeps its data")
                            .isTrue();
                    assertThat(before.preferred()).isNotEqualTo(replicaId);
                }
            }
        }
    }

    Map<String, Long> replicas(String kind) {
        return count(placement.shards(kind).stream()
                .flatMap(shard -> shard.assignments().stream())
                .map(Shard.ReplicaAssignment::node));
    }

    Map<String, Long> leaders(String kind) {
        return count(placement.shards(kind).stream().map(shard -> shard.node(shard.preferred())));
    }

    /** Each node deals out the replicas of a kind as it gets them, starting with those that it is to lead. */
    private int reactorOf(String node, int shard) {
        Map<Integer, Integer> own =
                reactors.computeIfAbsent(node + placement.shard(shard).kind(), _ -> new HashMap<>());
        return own.computeIfAbsent(
                shard, _ -> own.size() % requireNonNull(placement.member(node)).cores());
    }

    Map<String, Long> leadersByReactor(String kind) {
        return count(placement.shards(kind).stream()
                .map(shard ->
                        shard.node(shard.preferred()) + '/' + reactorOf(shard.node(shard.preferred()), shard.id())));
    }

    long zones(Shard shard) {
        return shard.assignments().stream()
                .map(assignment ->
                        requireNonNull(placement.member(assignment.node())).zone())
                .distinct()
                .count();
    }

    private static Map<String, Long> count(Stream<String> names) {
        return names.collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }

    @Override
    public Presence of(String node) {
        return presence.getOrDefault(node, Presence.STEADY);
    }

    @Override
    public boolean isImpaired(String node) {
        return impaired.contains(node);
    }

    @Override
    public boolean isAwaited(String zone) {
        return awaitedZones.contains(zone);
    }

    @Override
    public @Nullable ReplicaStatus replica(String node, int id) {
        Shard shard = placement.shard(id);
        int replicaId = shard.replicaIdOf(node);
        if (!of(node).isAlive() || !shard.involves(node)) {
            return null;
        }
        if (replicaId == Shard.NO_REPLICA_ID) {
            return new ReplicaStatus(
                    id,
                    shard.isMovingTo(node) ? ReplicaStatus.State.COPIED : ReplicaStatus.State.RETIRED,
                    0,
                    false,
                    0,
                    0);
        }
        boolean waits = restarted.contains(node)
                && shard.peers(replicaId).anyMatch(peer -> !of(shard.node(peer)).isAlive());
        return new ReplicaStatus(
                id,
                waits
                        ? ReplicaStatus.State.WAITING_FOR_PEERS
                        : behind.contains(node) ? ReplicaStatus.State.CATCHING_UP : ReplicaStatus.State.CURRENT,
                shard.assignments().get(replicaId).epoch(),
                node.equals(elected.getOrDefault(id, shard.node(shard.preferred()))),
                reactorOf(node, id),
                0);
    }
}
