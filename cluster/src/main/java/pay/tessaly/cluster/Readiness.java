package pay.tessaly.cluster;

import java.util.Locale;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.Departure;
import pay.tessaly.cluster.replica.WarmUp;
import pay.tessaly.cluster.route.View;

/**
 * Whether a node is worth sending requests to. Only its own trouble counts: if a shard that is down for everyone made
 * it unready, a load balancer would drop every node. Any thread may ask.
 */
final class Readiness {
    /** A starting node waits this long for elections, before it takes a shard with no leader to be down for everyone. */
    private static final long ELECTIONS_MS = 10_000;

    private final Member self;
    private final View view;
    private final Departure departure;
    private final WarmUp warmUp;
    private final Loop loop;
    private volatile long electionsEndMs = Long.MAX_VALUE;
    private volatile boolean caughtUp;

    Readiness(Member self, View view, Departure departure, WarmUp warmUp, Loop loop) {
        this.self = self;
        this.view = view;
        this.departure = departure;
        this.warmUp = warmUp;
        this.loop = loop;
    }

    /** Empty if it is ready. */
    String whyNot() {
        if (!view.hasPlacement()) {
            return "this node has joined no cluster yet; if the cluster has lost its disks, bring it back with `tpay restore`; only a new one needs init";
        }
        Placement placement = view.placement();
        String why = whyNotInStateMachine(placement);
        if (why.isEmpty() && !caughtUp) {
            why = whyNotCaughtUp(placement);
        }
        if (why.isEmpty() && (view.contacts().isCutOff() || !view.settings().isInTouch(loop.nowMs()))) {
            why = "this node is cut off from most of the others, or has yet to catch up with them";
        }
        caughtUp |= why.isEmpty();
        return why.isEmpty() ? view.health().whyNotReady() : why;
    }

    private String whyNotInStateMachine(Placement placement) {
        if (!placement.isFounded()) {
            return "the cluster is being founded";
        }
        if (departure.hasBegun()) {
            return "the node is shutting down";
        }
        Member listed = placement.member(self.name());
        if (listed == null || !listed.address().equals(self.address())) {
            return "the directory has yet to admit this node; one that was removed joins again only on an empty data folder";
        }
        // Until it is empty it keeps its clients, whom the others have least time for while they copy its shards.
        if (listed.state() == Member.State.REMOVED
                && placement.shards().stream().noneMatch(shard -> shard.involves(self.name()))) {
            return "this node has been removed from the cluster";
        }
        return "";
    }

    private String whyNotCaughtUp(Placement placement) {
        boolean anyLed = placement.shards().stream()
                .anyMatch(shard ->
                        shard.id() != Shard.DIRECTORY_ID && view.liveLeader(shard.id()) != Shard.NO_REPLICA_ID);
        electionsEndMs = anyLed ? Math.min(electionsEndMs, loop.nowMs() + ELECTIONS_MS) : Long.MAX_VALUE;
        for (Shard shard : placement.workingShards()) {
            ReplicaStatus status = view.replicas().get(shard.id());
            ReplicaStatus.State state = status == null ? ReplicaStatus.State.LOADING : status.state();
            boolean isBehind =
                    shard.replicaIdOf(self.name()) != Shard.NO_REPLICA_ID && state != ReplicaStatus.State.CURRENT;
            boolean isLed = view.liveLeader(shard.id()) != Shard.NO_REPLICA_ID;
            boolean isDown = !isLed && !view.isReportedLed(shard.id()) && loop.nowMs() >= electionsEndMs;
            if (shard.id() == Shard.DIRECTORY_ID || (isDown && !(isBehind && state == ReplicaStatus.State.LOADING))) {
                continue;
            }
            if (isBehind) {
                return "this node's replica of shard " + shard.id() + " is "
                        + state.name().toLowerCase(Locale.ROOT);
            }
            if (!isLed) {
                return "this node knows of no live leader of shard " + shard.id();
            }
        }
        return warmUp.holdsBack() ? "this node is warming its code up, while its peers carry the load" : "";
    }
}
