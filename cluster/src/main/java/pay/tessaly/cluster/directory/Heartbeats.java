package pay.tessaly.cluster.directory;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Dismissal;
import pay.tessaly.cluster.placement.ClusterSettings;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;

/** Sends one node's heartbeats, and learns from the answers which replica leads each shard. */
final class Heartbeats {
    private static final long MIN_PERIOD_MS = 500;

    /** Nodes of a large cluster beat more slowly, so that the directory never hears more than this. */
    private static final long MAX_BEATS_PER_S = 500;

    private final Reactor reactor;
    private final Member self;
    private final FeatureLevel newestLevel;
    private final ClusterSettings settings;
    private final BooleanSupplier leaving;
    private final LeaseRenewal renewal;
    private final Supplier<List<Sighting>> sightings;
    private final Tenure tenure;
    private long startedMs = Long.MAX_VALUE;
    private long leadersDigest;
    private List<Integer> leaders = List.of();
    private boolean waiting;
    private boolean answered;

    Heartbeats(
            Reactor reactor,
            Member self,
            FeatureLevel newestLevel,
            ClusterSettings settings,
            BooleanSupplier leaving,
            LeaseRenewal renewal,
            Tenure tenure,
            Supplier<List<Sighting>> sightings) {
        this.sightings = sightings;
        this.reactor = reactor;
        this.self = self;
        this.newestLevel = newestLevel;
        this.settings = settings;
        this.leaving = leaving;
        this.renewal = renewal;
        this.tenure = tenure;
    }

    static long periodMs(Placement placement) {
        return Math.max(MIN_PERIOD_MS, placement.members().size() * 1000L / MAX_BEATS_PER_S);
    }

    /** Whether the last heartbeat got through. */
    boolean isAnswered() {
        return answered;
    }

    /** Goes on for good. The node must have a placement. */
    void start() {
        boolean mayJoin = mayJoin();
        if (!waiting) {
            waiting = true;
            var heartbeat = new DirectoryQuery.Heartbeat(
                    self,
                    leaving.getAsBoolean(),
                    leadersDigest,
                    List.copyOf(reactor.view().replicas().values()),
                    build(reactor.view().placement()),
                    reactor.view().health().report(),
                    mayJoin,
                    sightings.get());
            long askedMs = reactor.loop().nowMs();
            startedMs = Math.min(startedMs, askedMs);
            reactor.router().read(Shard.DIRECTORY_ID, heartbeat, 0, answer -> onAnswer(answer, askedMs));
        }
        reactor.loop().schedule(periodMs(reactor.view().placement()), this::start);
    }

    private boolean mayJoin() {
        return tenure.mayJoin(reactor.view().settings().newest());
    }

    private void learn(long digest, List<Integer> replicaIds) {
        leadersDigest = digest;
        leaders = replicaIds;
        reactor.view().report(replicaIds);
    }

    /**
     * The directory knows a claimant only by its address, and takes a holder for alive for some time after its last word. So an early
     * refusal may be meant for an earlier process here, beside a holder that has stopped since.
     */
    private void yieldName(long askedMs) {
        if (askedMs - startedMs > 2 * Roster.silentMs(reactor.view().placement())) {
            throw Dismissal.ofNamesake(self.name());
        }
    }

    private void onAnswer(Answer answer, long askedMs) {
        waiting = false;
        answered = answer instanceof Answer.Ok;
        if (answer instanceof Answer.Ok ok) {
            Decoder body = ok.body();
            switch (HeartbeatAnswer.read(body)) {
                case HeartbeatAnswer.NoNews() -> {}
                case HeartbeatAnswer.Leading(long digest, List<Integer> replicaIds) -> learn(digest, replicaIds);
                // One heartbeat is out at a time, so this node still has the list whose digest it sent.
                case HeartbeatAnswer.NewLeaders news -> learn(news.digest(), news.applyTo(leaders));
                case HeartbeatAnswer.NameTaken() -> {
                    yieldName(askedMs);
                    return;
                }
            }
            long version = body.remaining() == 0 ? 0 : body.number();
            tenure.onDirectory(version);
            mayJoin();
            renewal.onDirectory(version, askedMs);
        }
    }

    /** It holds the cluster's level back by claiming no more than the settings allow. */
    private Build build(Placement placement) {
        FeatureLevel required = placement.level().required().orLater(newestLevel.floor());
        FeatureLevel allowed = settings.highestLevel(placement).orLater(required);
        return new Build(allowed.atLeast(newestLevel) ? newestLevel : allowed, required);
    }
}
