package pay.tessaly.cluster.plan;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;

/**
 * Takes a move through its steps: copy, switch the assignment, clear. Each step is in the placement, so whichever node leads
 * the directory next goes on from there.
 */
record Moves(Health health) {
    Shard advance(Shard shard, Predicate<String> mayTake) {
        Shard.Move move = shard.move();
        if (move == null) {
            return shard;
        }
        if (shard.switchedMove() != null) {
            return isCurrent(shard, move.replicaId()) ? shard.moving(null) : shard;
        }
        if (!mayTake.test(move.to())
                || !hasPeersToMove(
                        shard,
                        move.replicaId(),
                        peer -> health.of(shard.node(peer)).isAlive())) {
            return shard.moving(null);
        }
        if (!maySwitch(shard, move)) {
            return shard;
        }
        boolean planned = move.from().equals(shard.node(move.replicaId()))
                && health.of(move.from()).isAlive();
        long ready = requireNonNull(health.replica(move.to(), shard.id())).ticket();
        long ticket = planned ? ready : Shard.Move.ticket(Shard.Move.copyIdOf(ready), 0);
        return shard.assigning(move.replicaId(), move.to())
                .moving(new Shard.Move(move.replicaId(), move.from(), move.to(), ticket));
    }

    /** The new host may count as damaged until it has caught up, so a majority must be sound without it. */
    private boolean maySwitch(Shard shard, Shard.Move move) {
        ReplicaStatus copy = health.replica(move.to(), shard.id());
        ReplicaStatus old = health.replica(shard.node(move.replicaId()), shard.id());
        return copy != null
                && copy.state() == ReplicaStatus.State.COPIED
                && health.of(move.to()) == Health.Presence.STEADY
                && (old == null || !old.leading())
                && shard.preferred() != move.replicaId()
                && arePeersCurrent(shard, move.replicaId());
    }

    boolean arePeersCurrent(Shard shard, int replicaId) {
        return hasPeersToMove(shard, replicaId, peer -> isCurrent(shard, peer));
    }

    /** A move that can wait does so for every peer. One from a node that is down can't, as a second may be down for good too. */
    private boolean hasPeersToMove(Shard shard, int replicaId, IntPredicate sound) {
        int needed = health.of(shard.node(replicaId)).isAlive() ? shard.replicas() - 1 : shard.majority();
        return shard.peers(replicaId).filter(sound).count() >= needed;
    }

    boolean isCurrent(Shard shard, int replicaId) {
        Shard.ReplicaAssignment assignment = shard.assignments().get(replicaId);
        ReplicaStatus status = health.replica(assignment.node(), shard.id());
        return status != null
                && status.state() == ReplicaStatus.State.CURRENT
                && status.epoch() == assignment.epoch()
                && health.of(assignment.node()) == Health.Presence.STEADY;
    }

    /** Whether a majority run, and one of them can't start without this replica. */
    boolean arePeersWaitingFor(Shard shard, int replicaId) {
        List<ReplicaStatus> peers = shard.peers(replicaId)
                .mapToObj(peer -> health.replica(shard.node(peer), shard.id()))
                .filter(Objects::nonNull)
                .toList();
        return peers.size() >= shard.majority()
                && peers.stream().anyMatch(peer -> peer.state() == ReplicaStatus.State.WAITING_FOR_PEERS);
    }
}
