package pay.tessaly.cluster.replica;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Fanout;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.Comparison.Finding;
import pay.tessaly.cluster.replica.Comparison.Outcome;
import pay.tessaly.cluster.replica.PeerStanding.Kind;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.RecordSums;
import pay.tessaly.cluster.store.Records;
import pay.tessaly.cluster.store.ShardStore;

/**
 * Keeps a replica whose history differs from a peer's from leading, and from being copied, unless it is proved right. It compares the
 * two when a {@link Tally} or a {@link Seam} gives reason to, and once at each start below V0_8, since earlier releases never did.
 *
 * <p>The log isn't in doubt, so such a replica still votes and stores entries. One that is proved wrong sets its state aside, and
 * copies a right one. Nothing here counts replicas, since most of them may be copies of a wrong one.
 */
final class Agreement {
    private static final Logger LOG = LoggerFactory.getLogger(Agreement.class);
    private static final long TALLY_EVERY_MS = 1000;

    /** How long a replica that has yet to be compared waits for a peer that is silent, or still replays its log. */
    private static final long PATIENCE_MS = 8000;

    // The pause between comparisons doubles while they change nothing, since each may cost the peer an image.
    private static final long LEAST_PAUSE_MS = 100;
    private static final long MOST_PAUSE_MS = 6400;

    /** The fetches that are about the log, or serve a comparison. No copy or repair can do with these alone. */
    private static final Set<Integer> UNCOPIED = Set.of(
            Export.HISTORY,
            Export.SNAPSHOT,
            Export.IMAGE,
            Export.FENCE,
            Export.LINEAGE,
            Export.COMMITTED,
            Export.APPLIED_INDEX,
            Export.KEPT_STATE,
            Export.SALVAGE);

    private final Reactor reactor;
    private final Replicas.Shared shared;
    private final int shardId;
    private final ShardStore store;
    private final Consumer<CorruptException> onWrong;
    private final List<PeerStanding> standings =
            new ArrayList<>(Collections.nCopies(Shard.MAX_REPLICAS, PeerStanding.AGREED));
    private final Map<Integer, Tally> heard = new TreeMap<>();

    /** By peer, the position from which a tally has given reason to compare. */
    private final Map<Integer, Long> doubts = new HashMap<>();

    private final boolean isUpgrading;
    private Map<Integer, Long> marks = Map.of();
    private @Nullable Tally untold;
    private LogPosition lastAtStart = LogPosition.EMPTY;
    private String omission = "";
    private long talliedUpTo;
    private long nextTallyMs;
    private long nextRoundMs;
    private long overdueMs;
    private long pauseMs = LEAST_PAUSE_MS;
    private boolean hasStarted;
    private boolean hasCompared;
    private boolean hasReplayed;
    private boolean isComparing;
    private boolean isClosed;

    Agreement(
            Reactor reactor,
            Replicas.Shared shared,
            int shardId,
            ShardStore store,
            Consumer<CorruptException> onWrong) {
        this.reactor = reactor;
        this.shared = shared;
        this.shardId = shardId;
        this.store = store;
        this.onWrong = onWrong;
        isUpgrading = shared.build().atLeast(FeatureLevel.V0_8) && !isTallying();
    }

    private boolean isTallying() {
        return reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_8);
    }

    /** Before the store is loaded, so that they are here when it is. */
    void readMarks() {
        store.disputes().readMarks(found -> marks = found);
    }

    /** The replica has replayed its log. */
    void start() {
        if (hasStarted) {
            return;
        }
        hasStarted = true;
        hasReplayed = !marks.isEmpty();
        lastAtStart = store.log().last();
        nextRoundMs = reactor.loop().nowMs();
        nextTallyMs = nextRoundMs;
        overdueMs = nextRoundMs + PATIENCE_MS;
        long end = store.history().end();
        if (end == Records.START) {
            marks.keySet().forEach(store.disputes()::unmark);
            return;
        }
        if (isUpgrading) {
            peers().forEach(peer -> standings.set(peer, new PeerStanding(Kind.UNCHECKED, end)));
        }
        marks.forEach((peer, position) -> {
            standings.set(peer, new PeerStanding(Kind.DISPUTED, position));
            report(shard().node(peer), PeerStanding.AGREED, standings.get(peer), Finding.NONE);
        });
    }

    boolean mayLead() {
        return standings.stream().noneMatch(each -> each.condemns() || each.kind() == Kind.UNCHECKED);
    }

    /** Whether its state is wrong, or may be. */
    boolean isCondemned() {
        return standings.stream().anyMatch(PeerStanding::condemns);
    }

    /** Whether a fetch must be refused. */
    boolean withholds(Decoder request) {
        return isCondemned() && !UNCOPIED.contains(request.fork().count());
    }

    boolean differsFrom(int peer) {
        return standings.get(peer).differs() || (!hasStarted && marks.containsKey(peer));
    }

    /** A copy adds to this replica's history, so that must be the start of the peer's. */
    boolean mayCopyFrom(int peer) {
        return !differsFrom(peer) && (hasCompared || standings.get(peer).kind() != Kind.UNCHECKED);
    }

    void onTally(int peer, Tally tally) {
        heard.put(peer, tally);
    }

    /** A copy has met other records at its {@link Seam}. */
    void onFork(long position) {
        peers().forEach(peer -> doubts.merge(peer, position, Math::min));
    }

    void tell(PeerLink link) {
        Tally tally = untold;
        untold = null;
        if (tally != null) {
            for (int peer : peers()) {
                long differsAt =
                        standings.get(peer).differs() ? standings.get(peer).position() : 0;
                link.send(peer, PeerLink.Kind.TALLY, new Tally(tally.extent(), tally.sums(), differsAt));
            }
        }
    }

    /** For a replica with an assignment, while its history isn't lent. */
    void tick(LazyApplier applier) {
        long nowMs = reactor.loop().nowMs();
        long index = store.log().applied().index();
        RecordSums sums = store.recordSums();
        if (nowMs >= nextTallyMs && isTallying() && shardId != Shard.DIRECTORY_ID) {
            nextTallyMs = nowMs + TALLY_EVERY_MS;
            untold = new Tally(new Extent(index, sums.end()), sums.since(talliedUpTo), 0);
            talliedUpTo = sums.end();
        }
        heard.forEach((peer, tally) -> tally.doubt(applier.isCurrent() ? index : 0, sums)
                .ifPresent(position -> doubts.merge(peer, position, Math::min)));
        heard.keySet().removeAll(doubts.keySet());
        if (isComparing || nowMs < nextRoundMs) {
            return;
        }
        if (doubts.isEmpty() && standings.stream().allMatch(PeerStanding.AGREED::equals)) {
            pauseMs = LEAST_PAUSE_MS;
            hasReplayed = false;
        } else {
            applier.current();
            startRound(new Extent(index, store.history().end()));
        }
    }

    /** One that is condemned asks all its peers, since its turn to be set aside depends on them all. */
    private void startRound(Extent own) {
        isComparing = true;
        List<Integer> asked = peers().stream()
                .filter(peer -> isCondemned()
                        || doubts.containsKey(peer)
                        || standings.get(peer).kind() != Kind.AGREED)
                .toList();
        List<PeerStanding> before = List.copyOf(standings);
        Map<Integer, Outcome> outcomes = new HashMap<>();
        Fanout.forEach(
                asked,
                (peer, finished) -> compare(peer, own, finding -> {
                    outcomes.put(peer, finding.outcome());
                    onFinding(peer, finding);
                    finished.run();
                }),
                () -> {
                    pauseMs = standings.equals(before) ? Math.min(2 * pauseMs, MOST_PAUSE_MS) : LEAST_PAUSE_MS;
                    endRound(outcomes);
                });
        doubts.keySet().retainAll(asked);
    }

    private void compare(int peer, Extent own, Consumer<Finding> then) {
        PeerStanding standing = standings.get(peer);
        long suspected = Math.min(
                doubts.getOrDefault(peer, Long.MAX_VALUE), standing.differs() ? standing.position() : Long.MAX_VALUE);
        // After a start, two replicas may both have yet to apply the entries at which they part.
        boolean isReplaying = store.log().applied().isBefore(lastAtStart);
        new Comparison(store, remote(peer), shared.arbiter(), own, finding -> {
                    if (!isClosed) {
                        boolean isEarly = isReplaying && finding.outcome() == Outcome.SAME;
                        then.accept(isEarly ? new Finding(Outcome.OWN_LAGS, finding.position(), "") : finding);
                    }
                })
                .start(suspected, standing.kind() == Kind.UNCHECKED || standing.kind() == Kind.UNHEARD);
    }

    private void onFinding(int peer, Finding finding) {
        if (finding.outcome() != Outcome.UNKNOWN) {
            doubts.remove(peer);
        }
        PeerStanding before = standings.get(peer);
        // A peer that is out gets no entries until this shard serves, so waiting for it would be in vain.
        boolean isOverdue = reactor.loop().nowMs() >= overdueMs
                || (finding.outcome() == Outcome.PEER_LAGS && store.log().mark().excludes(peer));
        PeerStanding now = before.after(finding, isOverdue);
        standings.set(peer, now);
        if (now.condemns()) {
            store.disputes().mark(peer, now.position());
        } else if (before.condemns()) {
            store.disputes().unmark(peer);
        }
        if (now.kind() != before.kind()) {
            report(shard().node(peer), before, now, finding);
        }
    }

    private void report(String peer, PeerStanding before, PeerStanding now, Finding finding) {
        switch (now.kind()) {
            case DISPUTED -> LOG.error("""
                    shard {} is halted: this replica differs from the one on {} from byte {} of the history on, and nothing proves \
                    which is right. Nothing is deleted. See ReplicaHalted in the runbook""", shardId, peer, now.position());
            case PEER_IS_WRONG ->
                LOG.error(
                        "this replica of shard {} differs from the one on {}, which is wrong: it lacks {}",
                        shardId,
                        peer,
                        finding.omission());
            case OWN_IS_WRONG -> {
                omission = finding.omission();
                LOG.error("""
                        this replica of shard {} differs from the one on {}, and is wrong: it lacks {}. It no longer leads, \
                        and is set aside once all its peers are up and a right one leads""", shardId, peer, omission);
            }
            case AGREED -> {
                if (before.differs()) {
                    LOG.info("this replica of shard {} agrees with the one on {} again", shardId, peer);
                }
            }
            case UNCHECKED, UNHEARD -> {}
        }
    }

    private void endRound(Map<Integer, Outcome> outcomes) {
        hasCompared = true;
        replayIfDisputed();
        List<Integer> sound = new ArrayList<>();
        Fanout.forEach(
                isNextToGo(outcomes) ? peers() : List.<Integer>of(),
                (peer, finished) -> remote(peer).isSound(peer, isSound -> {
                    if (isSound) {
                        sound.add(peer);
                    }
                    finished.run();
                }),
                () -> {
                    isComparing = false;
                    nextRoundMs = reactor.loop().nowMs() + (mayLead() || isCondemned() ? pauseMs : 0);
                    if (sound.size() == shard().replicas() - 1 && !isClosed) {
                        onWrong.accept(new CorruptException("this replica of shard " + shardId + " lacks " + omission));
                    }
                });
    }

    /**
     * The log settles a dispute that has arisen since the checkpoints, unless its cause repeats. Every replica applies it again, and a
     * wrong one then writes other records than before. One that has started with a dispute has done so already.
     */
    private void replayIfDisputed() {
        OptionalLong fork = standings.stream()
                .filter(each -> each.kind() == Kind.DISPUTED)
                .mapToLong(PeerStanding::position)
                .min();
        if (fork.isPresent() && !hasReplayed) {
            hasReplayed = true;
            store.disputes()
                    .replay(
                            fork.getAsLong(),
                            store.startCopy(),
                            "this replica of shard " + shardId + " differs from a peer");
        }
    }

    /**
     * Its log goes with its state, and a shard can spare only a minority of its logs. So replicas that are wrong alike go one at a
     * time, by their ids, and each only while a right one leads that it can copy.
     */
    private boolean isNextToGo(Map<Integer, Outcome> outcomes) {
        int own = shard().replicaIdOf(shared.node());
        return outcomes.get(reactor.view().liveLeader(shardId)) == Outcome.OWN_IS_WRONG
                && peers().stream().allMatch(peer -> switch (outcomes.getOrDefault(peer, Outcome.UNKNOWN)) {
                    case OWN_IS_WRONG -> true;
                    case SAME, PEER_LAGS, OWN_LAGS -> peer > own;
                    case UNKNOWN, DIFFERENT, PEER_IS_WRONG -> false;
                });
    }

    void close() {
        isClosed = true;
    }

    private List<Integer> peers() {
        Shard shard = shard();
        return IntStream.range(0, shard.replicas())
                .filter(peer -> !shard.node(peer).equals(shared.node()))
                .boxed()
                .toList();
    }

    private RemoteReplica remote(int peer) {
        return RemoteReplica.of(reactor, shardId, peer);
    }

    private Shard shard() {
        return reactor.view().placement().shard(shardId);
    }
}
