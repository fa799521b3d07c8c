package pay.tessaly.cluster.route;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;

/**
 * One reactor's circuit breaker for one shard. It opens when the shard falls silent, or no leader can be found. Calls then
 * wait at the sender, and one at a time goes as a probe, ever more rarely. Any answer of substance closes it.
 *
 * <p>So a shard that is overloaded or electing gets less traffic than a healthy one, however many calls wait for it.
 */
final class Circuit {
    /** A probe is given at least this long before the next replica is tried. */
    static final long PROBE_TIMEOUT_MS = 250;

    /** After this long without a probe, what was learnt of the shard is out of date. */
    private static final long FORGET_MS = 5000;

    /** The least that a shard's own replicas wait for their leader. */
    private static final long LEAST_PATIENCE_MS = 275;

    /** A slow answer is remembered for this long, and so is a closed connection. */
    private static final long MEMORY_MS = 15_000;

    /** A replica that seems to have gone is left out of the probes until the others have had the time to elect. */
    private static final long SUSPECT_MS = 500;

    final int shard;
    private final Loop loop;
    private final View view;
    private long answers;
    private long answeredMs = Long.MIN_VALUE;
    private long newestWriteAnswered = -1;
    private long newestReadAnswered = -1;
    private long slowestMs;
    private long slowestUntilMs = Long.MIN_VALUE;
    private long ignoresClosingsUntilMs = Long.MIN_VALUE;
    private int suspect = Shard.NO_REPLICA_ID;
    private long suspectUntilMs;
    private boolean open;
    private long failingSinceMs;
    private long nextProbeMs;
    private int replicaId;
    private int knownLeader;
    private boolean redirected;

    /** The last probe, until it is turned away. */
    private @Nullable Call unanswered;

    private @Nullable Route lastRoute;

    private record Route(Placement placement, int replicaId, String address) {}

    Circuit(int shard, Loop loop, View view) {
        this.shard = shard;
        this.loop = loop;
        this.view = view;
    }

    String addressOf(int replica) {
        Placement placement = view.newest();
        if (lastRoute == null || lastRoute.placement != placement || lastRoute.replicaId != replica) {
            lastRoute = new Route(placement, replica, placement.address(shard, replica));
        }
        return lastRoute.address;
    }

    boolean isOpen() {
        return open;
    }

    long answers() {
        return answers;
    }

    long answeredMs() {
        return answeredMs;
    }

    void countAnswer(Call call, boolean carriedOut) {
        answers++;
        long nowMs = loop.recentMs();
        answeredMs = nowMs;
        if (!call.isHeld() && (nowMs - call.startMs() >= slowestMs || nowMs >= slowestUntilMs)) {
            slowestMs = nowMs - call.startMs();
            slowestUntilMs = nowMs + MEMORY_MS;
        }
        if (carriedOut && call.type == Message.Type.WRITE) {
            newestWriteAnswered = Math.max(newestWriteAnswered, call.id);
        } else if (carriedOut) {
            newestReadAnswered = Math.max(newestReadAnswered, call.id);
        }
    }

    /** Whether a like call that left later has been carried out. Then this one was lost, and isn't merely queued. */
    boolean hasOvertaken(Call call) {
        return (call.type == Message.Type.WRITE ? newestWriteAnswered : newestReadAnswered) >= call.firstLaterId;
    }

    /**
     * After how long a silence the leader has most likely gone. Where this node has a replica, that one tells. A first call may wait for
     * a connection, and probes would only open more.
     */
    long patienceMs() {
        return view.isWitnessed(shard) || answers == 0 ? Long.MAX_VALUE : Math.max(LEAST_PATIENCE_MS, 2 * slowestMs);
    }

    /** A proxy may close every connection again and again, so this is seldom believed. */
    void onConnectionClosed(String address) {
        int leader = view.target(shard);
        if (!view.isWitnessed(shard)
                && leader != Shard.NO_REPLICA_ID
                && leader == view.replicaIdAt(shard, address)
                && loop.nowMs() >= ignoresClosingsUntilMs) {
            ignoresClosingsUntilMs = loop.nowMs() + MEMORY_MS;
            openOnSilence(leader, 0);
        }
    }

    void openOnSilence(int silentReplicaId, long silentForMs) {
        suspect = silentReplicaId;
        suspectUntilMs = loop.nowMs() + SUSPECT_MS - silentForMs;
        open(loop.nowMs() - silentForMs, after(silentReplicaId));
        nextProbeMs = loop.nowMs();
    }

    void openOnRedirect() {
        open(loop.nowMs(), view.target(shard));
        nextProbeMs = loop.nowMs() + pauseMs();
    }

    private void open(long sinceMs, int firstReplicaId) {
        open = true;
        failingSinceMs = sinceMs;
        replicaId = Math.max(0, firstReplicaId);
        knownLeader = view.liveLeader(shard);
        unanswered = null;
    }

    void close() {
        open = false;
        unanswered = null;
    }

    /** News of another leader ends the pause. */
    boolean isProbeDue() {
        int leader = view.liveLeader(shard);
        if ((leader != knownLeader && leader != Shard.NO_REPLICA_ID) || loop.nowMs() - nextProbeMs > FORGET_MS) {
            open(loop.nowMs(), view.target(shard));
            nextProbeMs = loop.nowMs();
        }
        knownLeader = leader;
        return loop.nowMs() >= nextProbeMs;
    }

    /** Whether the last probe wasn't turned away, and may be lying with a leader that holds its answer. */
    boolean mayBeHeld() {
        return unanswered != null && unanswered.isHeld();
    }

    /** Makes this call the probe, and returns the replica to send it to. */
    int probeWith(Call call) {
        // Another reactor may take the leader from the view at any moment, so it is read once.
        int target = view.target(shard);
        if (view.isWitnessed(shard) && target != Shard.NO_REPLICA_ID) {
            replicaId = target;
        } else if (unanswered != null) {
            replicaId = after(replicaId);
        }
        unanswered = call;
        redirected = false;
        nextProbeMs = loop.nowMs() + Math.max(PROBE_TIMEOUT_MS, pauseMs());
        return replicaId;
    }

    int probedReplicaId() {
        return replicaId;
    }

    /** A replica has said that it doesn't lead. Returns whether the probe should go on at once to the one that it names. */
    boolean onRedirect(Call call, int leaderReplicaId) {
        if (call != unanswered) {
            return false;
        }
        boolean follows = !redirected
                && leaderReplicaId != Shard.NO_REPLICA_ID
                && leaderReplicaId != replicaId
                && !view.isWitnessed(shard);
        replicaId = leaderReplicaId == Shard.NO_REPLICA_ID ? after(replicaId) : leaderReplicaId;
        if (replicaId == suspect && loop.nowMs() < suspectUntilMs) {
            replicaId = after(suspect);
            follows = false;
        }
        redirected = true;
        if (!follows) {
            unanswered = null;
            nextProbeMs = loop.nowMs() + pauseMs();
        }
        return follows;
    }

    int after(int tried) {
        return (tried + 1) % view.newest().shard(shard).assignments().size();
    }

    private long pauseMs() {
        return Backoff.pauseMs(loop.nowMs() - failingSinceMs, loop.random());
    }
}
