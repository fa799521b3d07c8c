package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Succession;
import pay.tessaly.cluster.raft.Consensus;
import pay.tessaly.cluster.statemachine.Reactor;

/** Decides when a leader gives its shard to another replica, and to which. */
final class LeadershipTransfer {
    /** A returning node gets its shards back one by one within this time, so that it warms up under part of the load. */
    private static final long HAND_BACK_SPREAD_MS = 6000;

    private static final long HAND_BACK_MIN_MS = 1000;

    /** A busy successor falls behind for a moment again and again, which must not put its turn off for ever. */
    private static final long MAX_LAPSE_MS = 1000;

    /** A node that most others can't reach says so after this long, and hands over after twice as long. By then its peers have said the same. */
    private static final long ISOLATION_MS = 750;

    /** A peer repeats at each tick that it is unwilling or impaired. */
    private static final long WORD_STANDS_MS = 1500;

    /** Less than a node must have been cut off to seem so. An outage that both share thus leaves neither in touch. */
    private static final long IN_TOUCH_MS = 750;

    private final Reactor reactor;
    private final Departure departure;
    private final int shardId;
    private final int replicaId;
    private final Map<Integer, Long> unwillingUntilMs = new HashMap<>();
    private final Map<Integer, Long> impairedUntilMs = new HashMap<>();
    private final Map<Integer, Long> inTouchUntilMs = new HashMap<>();
    private long handBackAtMs = Long.MIN_VALUE;
    private long soonestHandBackMs = Long.MIN_VALUE;
    private long preferredSeenMs;
    private boolean hasTriedUnwilling;

    LeadershipTransfer(Reactor reactor, Departure departure, int shardId, int replicaId) {
        this.reactor = reactor;
        this.departure = departure;
        this.shardId = shardId;
        this.replicaId = replicaId;
        preferredSeenMs = reactor.loop().nowMs();
    }

    /** The replica that the leader must now hand over to, or {@link Shard#NO_REPLICA_ID}. It asks at each tick. */
    int successor(Consensus group, boolean busy) {
        Placement placement = reactor.view().placement();
        if (departure.hasBegun()) {
            return leave(placement, group, busy);
        }
        Optional<Integer> reachable =
                isIsolated(2 * ISOLATION_MS) ? willing(placement, group).findFirst() : inTouch(placement, group);
        return reachable.orElseGet(() ->
                reactor.view().health().isImpaired() ? stepDown(placement, group) : handBack(placement, group, busy));
    }

    private Optional<Integer> inTouch(Placement placement, Consensus group) {
        return seemsCutOff()
                ? willing(placement, group).findFirst().filter(other -> says(inTouchUntilMs, other))
                : Optional.empty();
    }

    void offerIfInTouch(PeerLink peers, int unwilling) {
        if (reactor.view().liveLeader(shardId) == unwilling
                && reactor.view().settings().wasHeardByMostAfter(reactor.loop().nowMs() - IN_TOUCH_MS)) {
            peers.send(unwilling, PeerLink.Kind.IN_TOUCH, _ -> {});
        }
    }

    void onInTouch(int other) {
        inTouchUntilMs.put(other, reactor.loop().nowMs() + IN_TOUCH_MS);
    }

    private boolean seemsCutOff() {
        return reactor.view().settings().seemsCutOff();
    }

    /** For a leader that can't go on: whichever peer keeps up, or {@link Shard#NO_REPLICA_ID}. */
    int anySuccessor(Consensus group) {
        Placement placement = reactor.view().placement();
        return willing(placement, group)
                .findFirst()
                .or(() -> keepingUp(placement, group).findFirst())
                .orElse(Shard.NO_REPLICA_ID);
    }

    /** For one that is elected and mustn't lead: a peer that may, or {@link Shard#NO_REPLICA_ID}. */
    int willingSuccessor(Consensus group) {
        return willing(reactor.view().placement(), group).findFirst().orElse(Shard.NO_REPLICA_ID);
    }

    /** At each tick, it tells the peers if they shouldn't hand the shard to this replica. */
    void tell(PeerLink peers, boolean isCold) {
        if (seemsCutOff() || isIsolated(ISOLATION_MS) || departure.hasBegun() || isCold) {
            peers.broadcast(PeerLink.Kind.LEAVING, _ -> {});
        }
        if (reactor.view().health().isImpaired()) {
            peers.broadcast(PeerLink.Kind.IMPAIRED, _ -> {});
        }
    }

    void onUnwilling(int other, Shard shard) {
        unwillingUntilMs.put(other, reactor.loop().nowMs() + WORD_STANDS_MS);
        // Between two that are both isolated, the directory's choice stands.
        if (other == shard.preferred() && !isIsolated(ISOLATION_MS)) {
            postponeHandBack();
        }
    }

    void onImpaired(int other) {
        impairedUntilMs.put(other, reactor.loop().nowMs() + WORD_STANDS_MS);
    }

    private boolean says(Map<Integer, Long> untilMs, int other) {
        return reactor.loop().nowMs() < untilMs.getOrDefault(other, Long.MIN_VALUE);
    }

    /** One follower is enough to keep a leader in office, where most nodes can't reach it. */
    private boolean isIsolated(long forMs) {
        return reactor.view().settings().isIsolated(forMs, reactor.loop().nowMs());
    }

    /**
     * An impaired leader waits for no turn. It hands over to the directory's choice or, if that one is unwilling, to a healthy
     * peer, so two such nodes never pass a shard back and forth. With a full disk, the placement that has that choice may never
     * be saved. The directory's own leader waits for no choice, since it would be slow to make it.
     */
    private int stepDown(Placement placement, Consensus group) {
        int preferred = requireNonNull(reactor.view().settings().newest())
                .shard(shardId)
                .preferred();
        boolean wouldChooseItself = shardId == Shard.DIRECTORY_ID && preferred == replicaId;
        if ((wouldChooseItself || says(unwillingUntilMs, preferred)) && !isIsolated(ISOLATION_MS)) {
            return willing(placement, group)
                    .filter(other -> !says(impairedUntilMs, other))
                    .findFirst()
                    .orElse(Shard.NO_REPLICA_ID);
        }
        boolean isDue = reactor.loop().nowMs() >= soonestHandBackMs;
        return preferred != replicaId && isDue && group.hasAllBut(Consensus.ENTRIES_AN_APPEND, preferred)
                ? preferred
                : Shard.NO_REPLICA_ID;
    }

    /**
     * A leader that is leaving takes whichever peer keeps up, but an unwilling one only if there is no other, and only the
     * first time. Nodes that all stop would otherwise pass the shard around until they exit.
     */
    private int leave(Placement placement, Consensus group, boolean busy) {
        int successor = willing(placement, group)
                .findFirst()
                .or(() -> keepingUp(placement, group)
                        .filter(_ -> !hasTriedUnwilling)
                        .findFirst())
                .filter(_ -> !busy || departure.letsBusyLeaderGo(reactor.loop().nowMs()))
                .orElse(Shard.NO_REPLICA_ID);
        hasTriedUnwilling |= says(unwillingUntilMs, successor);
        return successor;
    }

    private Stream<Integer> willing(Placement placement, Consensus group) {
        return keepingUp(placement, group).filter(other -> !says(unwillingUntilMs, other));
    }

    /** The healthy come first. */
    private Stream<Integer> keepingUp(Placement placement, Consensus group) {
        return Succession.of(placement, shardId).stream()
                .filter(other -> other != replicaId && group.hasAllBut(Consensus.MAX_LAG_ENTRIES, other))
                .sorted(Comparator.comparing(other -> says(impairedUntilMs, other)));
    }

    /** The preferred leader may always trail. It is near enough if the append that starts a hand-over gives it the whole log. */
    private int handBack(Placement placement, Consensus group, boolean busy) {
        Shard shard = placement.shard(shardId);
        long nowMs = reactor.loop().nowMs();
        if (shard.preferred() != replicaId && group.hasAllBut(Consensus.ENTRIES_AN_APPEND, shard.preferred())) {
            preferredSeenMs = nowMs;
            if (nowMs >= handBackAtMs
                    && !says(impairedUntilMs, shard.preferred())
                    && (!busy
                            || Turns.isDue(
                                    shard, placement.shards(), reactor.loop().wallMs()))) {
                return shard.preferred();
            }
        } else if (nowMs - preferredSeenMs > MAX_LAPSE_MS) {
            postponeHandBack();
        }
        return Shard.NO_REPLICA_ID;
    }

    void postponeHandBack() {
        soonestHandBackMs = reactor.loop().nowMs() + HAND_BACK_MIN_MS;
        postponeHandBackWhileHealthy();
    }

    /** An impaired leader steps down as soon as before. */
    void postponeHandBackWhileHealthy() {
        long soonestMs = reactor.loop().nowMs() + HAND_BACK_MIN_MS;
        if (handBackAtMs < soonestMs) {
            handBackAtMs = soonestMs + reactor.loop().random().nextLong(HAND_BACK_SPREAD_MS);
        }
    }
}
