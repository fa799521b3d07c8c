package pay.tessaly.cluster.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.cluster.placement.LeaderZones;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;

/** Works out the next step towards a cluster that is whole and even. Once it is, the shards come back unchanged. */
public final class Planner {
    /**
     * These throttle moves, to leave disks and networks to live traffic. A move spends seconds on its index and its switch, so
     * a node takes more than it copies at once.
     */
    static final int MAX_MOVES_TO_NODE = 4;

    static final int MAX_MOVES_OF_NODES_SHARDS = 6;
    static final int MAX_MOVES = 128;

    /** Why a replica might move, most urgent first. */
    private enum Reason {
        LOST,
        UNWANTED,
        BALANCE
    }

    private final Placement placement;
    private final Health health;
    private final Moves moves;
    private final LeaderZones leaderZones;
    private final List<Shard> shards = new ArrayList<>();
    private final Map<String, Hosts> hostsByKind = new TreeMap<>();
    private final Tally arriving = new Tally();
    private final Tally serving = new Tally();
    private int underWay;

    private Planner(Placement placement, Health health) {
        this.placement = placement;
        this.health = health;
        moves = new Moves(health);
        leaderZones = LeaderZones.of(placement);
    }

    public static List<Shard> plan(Placement placement, Health health) {
        return new Planner(placement, health).plan();
    }

    private List<Shard> plan() {
        shards.addAll(placement.shards());
        callOffNeedlessMoves();
        shards.replaceAll(shard -> moves.advance(shard, node -> mayTake(member(node), shard.kind())));
        shards.stream().filter(shard -> shard.move() != null).forEach(shard -> countMove(shard, 1));
        placement.kinds().forEach(kind -> hostsByKind.put(kind, hosts(kind)));
        for (Reason reason : Reason.values()) {
            for (int id = 0; id < shards.size(); id++) {
                consider(shards.get(id), reason);
            }
        }
        return Leaders.balance(
                shards,
                placement.members().size(),
                this::candidate,
                (shard, node) -> mayLead(shard, node) && !yieldsToZone(shard, node));
    }

    /** A move that is no longer a gain, as when the lost node has returned, ends before its switch. Each that ends may show another. */
    private void callOffNeedlessMoves() {
        placement.kinds().forEach(kind -> hostsByKind.put(kind, hosts(kind)));
        List<Shard> before;
        do {
            before = List.copyOf(shards);
            shards.replaceAll(this::callOffIfNeedless);
        } while (!shards.equals(before));
    }

    private Shard callOffIfNeedless(Shard shard) {
        Shard.Move move = shard.move();
        if (move == null || !move.from().equals(shard.node(move.replicaId()))) {
            return shard;
        }
        Member from = member(move.from());
        if (!mayTake(from, shard.kind()) || health.isImpaired(from.name())) {
            return shard;
        }
        Hosts hosts = requireNonNull(hostsByKind.get(shard.kind()));
        hosts.shift(move.to(), move.from());
        if (hosts.improves(from, member(move.to()), peersOf(shard, move.replicaId()))) {
            hosts.shift(move.from(), move.to());
            return shard;
        }
        return shard.moving(null);
    }

    private List<Member> peersOf(Shard shard, int replicaId) {
        return shard.peers(replicaId).mapToObj(peer -> member(shard.node(peer))).toList();
    }

    /** A node leads a shard only while none of its replicas in a more wanted zone can. */
    private boolean yieldsToZone(Shard shard, Member node) {
        if (preferenceFor(node) == leaderZones.inOrder().size()) {
            return false;
        }
        Shard.Move move = shard.move();
        return shard.preferredFirst().stream()
                .filter(replicaId -> move == null || move.replicaId() != replicaId)
                .map(replicaId -> member(shard.node(replicaId)))
                .anyMatch(other -> preferenceFor(other) > preferenceFor(node) && mayLead(shard, other));
    }

    private int preferenceFor(Member node) {
        return health.of(node.name()).isAlive() ? leaderZones.preferenceFor(node.zone()) : 0;
    }

    /** An impaired node can hand a shard only to its preferred leader, so that must then be one that is there. */
    private boolean mayLead(Shard shard, Member node) {
        return node.mayHost(shard.kind())
                && !isLost(node)
                && !health.isImpaired(node.name())
                && (health.of(node.name()).isAlive()
                        || shard.assignments().stream().noneMatch(assignment -> health.isImpaired(assignment.node())));
    }

    private Leaders.Candidate candidate(Shard shard, int replicaId) {
        ReplicaStatus status = health.replica(shard.node(replicaId), shard.id());
        Member node = member(shard.node(replicaId));
        return status == null
                ? new Leaders.Candidate(new Leaders.Place(node, Leaders.Place.UNKNOWN_REACTOR), false, false)
                : new Leaders.Candidate(
                        new Leaders.Place(node, status.reactor()),
                        status.leading(),
                        status.state() == ReplicaStatus.State.CURRENT);
    }

    private Hosts hosts(String kind) {
        return Hosts.of(
                shards,
                kind,
                placement.members().stream().filter(node -> mayTake(node, kind)).toList(),
                leaderZones);
    }

    private void consider(Shard shard, Reason reason) {
        Hosts hosts = requireNonNull(hostsByKind.get(shard.kind()));
        List<Integer> fullestFirst = new ArrayList<>();
        for (int replicaId : shard.preferredFirst().reversed()) {
            if (reasonToLeave(member(shard.node(replicaId)), shard) == reason) {
                fullestFirst.add(replicaId);
            }
        }
        fullestFirst.sort(Comparator.comparingDouble(replicaId -> -hosts.fullness(member(shard.node(replicaId)))));
        for (int replicaId : fullestFirst) {
            if (tryToMove(shard, replicaId, reason, hosts)) {
                return;
            }
        }
    }

    private boolean tryToMove(Shard shard, int replicaId, Reason reason, Hosts hosts) {
        Member from = member(shard.node(replicaId));
        List<Member> peers = peersOf(shard, replicaId);
        if (reason == Reason.BALANCE && !(health.of(from.name()).isAlive() && hosts.mayImproveOn(from, peers))) {
            return false;
        }
        // A new child holds nothing that could be lost with the node.
        boolean expendable = reason == Reason.LOST && placement.splits().isNew(shard.id());
        boolean forced = (expendable || isWrittenOff(from)) && moves.arePeersWaitingFor(shard, replicaId);
        if (!forced && !mayStartMove(shard, replicaId, reason)) {
            return false;
        }
        // The best node is waited for if it is busy: the next best would only have to pass the replica on.
        Member to = hosts.best(peers, node -> !node.equals(from) && !health.isImpaired(node.name()));
        if (to == null && reason != Reason.BALANCE && (isLost(from) || !holdsUp(from, shard))) {
            to = hosts.best(peers, node -> !node.equals(from));
        }
        if (to == null
                || (reason == Reason.BALANCE && !hosts.improves(from, to, peers))
                || (!forced && arriving.of(to.name()) >= MAX_MOVES_TO_NODE)) {
            return false;
        }
        hosts.shift(shard.destination(replicaId), to.name());
        countMove(shard, -1);
        Shard next = forced ? force(shard, replicaId, to) : shard.moving(moveOf(shard, replicaId, to));
        countMove(next, 1);
        shards.set(shard.id(), next);
        return true;
    }

    private boolean mayStartMove(Shard shard, int replicaId, Reason reason) {
        Shard.Move move = shard.move();
        if (move != null) {
            // Its new host was lost after the switch.
            return reason == Reason.LOST
                    && move.to().equals(shard.node(replicaId))
                    && moves.arePeersCurrent(shard, replicaId);
        }
        return underWay < MAX_MOVES
                && shard.peers(replicaId).allMatch(peer -> serving.of(shard.node(peer)) < MAX_MOVES_OF_NODES_SHARDS)
                && moves.arePeersCurrent(shard, replicaId);
    }

    /** When a move is redirected, the node that it began at goes on keeping its copy. */
    private static Shard.Move moveOf(Shard shard, int replicaId, Member to) {
        Shard.Move earlier = shard.move();
        boolean keeps = earlier != null && !earlier.from().equals(to.name());
        return new Shard.Move(replicaId, keeps ? requireNonNull(earlier).from() : shard.node(replicaId), to.name(), 0);
    }

    /** Another replica's move is kept only if it is past its switch, when its old host may have entries that matter. */
    private static Shard force(Shard shard, int replicaId, Member to) {
        Shard.Move move = shard.move();
        boolean keep = move != null
                && move.replicaId() != replicaId
                && shard.node(move.replicaId()).equals(move.to());
        return shard.assigning(replicaId, to.name()).moving(keep ? move : moveOf(shard.moving(null), replicaId, to));
    }

    private void countMove(Shard shard, int change) {
        Shard.Move move = shard.move();
        if (move != null && health.of(move.to()).isAlive()) {
            underWay += change;
            arriving.add(move.to(), change);
            shard.peers(move.replicaId()).forEach(peer -> serving.add(shard.node(peer), change));
        }
    }

    private Reason reasonToLeave(Member node, Shard shard) {
        if ((isLost(node) && !isAwaited(node, shard)) || holdsUp(node, shard)) {
            return Reason.LOST;
        }
        return node.mayHost(shard.kind()) ? Reason.BALANCE : Reason.UNWANTED;
    }

    /**
     * A silent zone is waited for only where zones are far apart, which an operator says by choosing the leaders' zones. Removing
     * a node ends the wait. A new child has nothing to copy, so it never waits.
     */
    private boolean isAwaited(Member node, Shard shard) {
        return !leaderZones.inOrder().isEmpty()
                && node.state() == Member.State.ACTIVE
                && health.isAwaited(node.zone())
                && !placement.splits().isNew(shard.id());
    }

    /** A node with a full disk never makes its replica of a new child, and every later split waits for that one. */
    private boolean holdsUp(Member node, Shard shard) {
        return placement.splits().isNew(shard.id())
                && health.isImpaired(node.name())
                && health.replica(node.name(), shard.id()) == null;
    }

    private boolean isLost(Member node) {
        Health.Presence presence = health.of(node.name());
        return presence == Health.Presence.DEAD || (node.state() == Member.State.REMOVED && !presence.isAlive());
    }

    /**
     * A restarted replica can't tell whether its disk is an old copy, and the dead one may hold what it lacks. So only
     * an operator can give up on the dead one.
     */
    private boolean isWrittenOff(Member node) {
        return node.state() == Member.State.REMOVED && health.of(node.name()) == Health.Presence.DEAD;
    }

    private boolean mayTake(Member node, String kind) {
        return node.mayHost(kind) && health.of(node.name()).isAlive();
    }

    private Member member(String name) {
        return requireNonNull(placement.member(name));
    }
}
