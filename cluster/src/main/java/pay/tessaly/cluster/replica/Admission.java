package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.RestartEvidence.Archive;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.FolderState;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardLog;

/** How a starting {@link Voter} gets into its group: it claims its replica id, probes its peers, and takes their reports to its {@link RestartGuard}. */
final class Admission implements RestartGuard.Sources {
    /** A peer that is up has answered this long after another did. */
    private static final long ABSENT_ANSWER_MS = 1000;

    private final Reactor reactor;
    private final Replicas.Shared shared;
    private final int shardId;
    private final int replicaId;
    private final Claim claim;
    private final PeerLink peers;
    private final RollCall roll;
    private final ContinuityWatch continuity;
    private final RestartGuard guard;
    private final Probes probes;
    private final ArchiveFloor archive;
    private final Halt halt;
    private final Referee referee;
    private long firstReportMs = Long.MAX_VALUE;
    private boolean isRetired;

    /** What a voter shares with its admission. */
    record VoterParts(
            int replicaId, ShardLog log, Claim claim, PeerLink peers, RollCall roll, ContinuityWatch continuity) {}

    Admission(Reactor reactor, Replicas.Shared shared, Shard shard, VoterParts voter) {
        this.reactor = reactor;
        this.shared = shared;
        shardId = shard.id();
        replicaId = voter.replicaId;
        claim = voter.claim;
        peers = voter.peers;
        roll = voter.roll;
        continuity = voter.continuity;
        halt = new Halt(reactor.loop(), shared.lossConsent());
        guard = new RestartGuard(
                voter.log,
                reactor.loop().random().nextLong(),
                shard.assignmentNumber(replicaId),
                shard.replicas(),
                this);
        archive = new ArchiveFloor(
                shared.archiver(),
                reactor.loop(),
                shardId,
                shared.lossConsent().forcedStart(),
                () -> !isRetired && !guard.hasReachedFloor());
        if (shared.folder().stateOf(shardId) == FolderState.COPY) {
            claim.dropFolderId();
        }
        probes = new Probes(reactor.loop(), peers, replicaId, shard.replicas());
        referee = new Referee(reactor, shared.lineage(), shardId, voter, guard, probes, archive::applies);
        LogPosition accepted = shared.lossConsent().take(shardId);
        guard.acceptLossBeyond(accepted);
        if (accepted != null) {
            continuity.allowLoss();
        }
    }

    RestartGuard guard() {
        return guard;
    }

    Referee referee() {
        return referee;
    }

    void retire() {
        isRetired = true;
        reactor.view().awaitedNodes().remove(shardId);
    }

    /**
     * Tells the operator which nodes this replica waits for. If most are silent it names none, since
     * {@code start-without} for one of them would not start the shard.
     */
    void publishAwaited() {
        List<Integer> silent = guard.silentPeers();
        if (silent.isEmpty() || silent.size() > Shard.minorityOf(shard().replicas())) {
            reactor.view().awaitedNodes().remove(shardId);
        } else {
            reactor.view()
                    .awaitedNodes()
                    .put(shardId, silent.stream().map(shard()::node).toList());
        }
    }

    void probe() {
        probes.ask(guard.nonce(), claim.isMade() ? "" : shared.address(), claim.folder(), guard.announcesFolder());
    }

    void onReport(PeerLink.Sender sender, Report report) {
        int from = sender.replicaId();
        probes.postponeDetour(from);
        if (guard.showsFork(report)) {
            throw new CorruptException(
                    "shard " + shardId + " went on without this replica, and without its last entries");
        }
        if (!guard.mayStart()) {
            claim.dropIfUnnumbered();
        }
        if (!claim.isMade() && report.nonce() == guard.nonce()) {
            claim.onAnswer(from, report, shard(), guard::hasAbandoned);
            if (claim.isMade()) {
                probe();
            }
        } else if (sender.holds() && sender.knowsClaim() && claim.holds()) {
            consider(from, report);
        }
    }

    private void consider(int from, Report report) {
        claim.onForeignClaim(report.standing().foreignClaim());
        firstReportMs = Math.min(firstReportMs, reactor.loop().nowMs());
        if (claim.isRequired() && !guard.mayStart()) {
            continuity.onReport(from, report);
        }
        boolean hadAnnounced = guard.announcesFolder();
        guard.onReport(
                from,
                report,
                new RestartEvidence.Setting(hasPast(), waitsForAbsent(), move(), archiveKind(), running()));
        if (guard.announcesFolder() && !hadAnnounced) {
            probe();
        }
        halt.onReport(guard, shard(), archive.applies());
    }

    /**
     * Whether even a peer that is out must answer. It gets a moment to, because this disk and the one that says that it
     * is out may both be old, and then only that peer has the later commits. It must always answer if the directory
     * lists this node's name at another address. The one running peer may have been cut off and replaced without
     * knowing, and could form a second majority with this machine.
     */
    private boolean waitsForAbsent() {
        return reactor.loop().nowMs() - firstReportMs < ABSENT_ANSWER_MS
                || (claim.isRequired() && shared.isListedElsewhere(reactor));
    }

    private RestartEvidence.Move move() {
        Shard.Move move = shard().move();
        Shard.Move switched = shard().switchedMove();
        return new RestartEvidence.Move(
                move != null && move.replicaId() == replicaId,
                switched == null ? Shard.NO_REPLICA_ID : switched.replicaId(),
                switched != null && switched.ticket() == 0);
    }

    private Archive archiveKind() {
        if (archive.hasAllConfirmed()) {
            return Archive.SYNCHRONOUS;
        }
        return archive.applies() ? Archive.TRAILING : Archive.NONE;
    }

    private Set<Integer> running() {
        return shard().peers(replicaId)
                .filter(peer -> !claim.isRequired() && roll.saysItTakesPart(peer))
                .boxed()
                .collect(Collectors.toSet());
    }

    boolean showsHalt() {
        return halt.shows(guard, shard());
    }

    /**
     * Whether the shard may serve without first comparing its state with the gateways' feeds: see
     * {@link ContinuityWatch}. The directory always may, since no feed could show what it has lost.
     */
    boolean isKnownWhole() {
        return shardId == Shard.DIRECTORY_ID || !hasPast() || archive.hasAllConfirmed();
    }

    private boolean hasPast() {
        Placement placement = reactor.view().placement();
        return placement.isFounded() && !placement.splits().isNew(shardId);
    }

    @Override
    public FolderState folder() {
        FolderState state = shared.folder().stateOf(shardId);
        return state == FolderState.UNDOUBTED && claim.isDisplaced() ? FolderState.OLD : state;
    }

    @Override
    public @Nullable LogPosition archiveEnd() {
        return archive.end();
    }

    /**
     * The pause of intake is a write to the directory. So the directory's own replicas ask for it and start at once, or
     * it could never be saved.
     */
    @Override
    public boolean requirePause() {
        return shared.lossConsent().requirePause(reactor.loop().nowMs()) || shardId == Shard.DIRECTORY_ID;
    }

    private Shard shard() {
        return reactor.view().placement().shard(shardId);
    }
}
