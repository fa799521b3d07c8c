package pay.tessaly.cluster.raft;

import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.RaftMessage;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Invariant;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardLog;

/**
 * One replica's part in its Raft group. Each message to or from the library passes {@link Replication}, {@link Following} or
 * {@link Voting}.
 *
 * <p>The disk never blocks the loop. Instead, nothing that vouches for the log leaves before the log is durable, and a
 * leader hears an acknowledgement only once it can safely commit on it: see {@link HeldAcks}. So a leader writes while
 * its followers do, and a commit still means a majority of synced copies.
 */
public final class Consensus {
    static final long HEARTBEAT_TIMEOUT_MS = 700;

    /** A successor counts it as the heartbeat timeout: see {@link EarlierLeases}. The rest is slack. */
    public static final long LEASE_MS = HEARTBEAT_TIMEOUT_MS * 3 / 4;

    /** A replica that lacks no more than this is current. */
    public static final int MAX_LAG_ENTRIES = 4;

    /** An append has room for this many entries, unless they fill half a packet. */
    public static final int ENTRIES_AN_APPEND = 32;

    /** A successor that hasn't stood by then, beyond the time that its disk may take, is taken to have stalled. */
    private static final long HEIR_SILENCE_MS = 275;

    private static final int NO_TERM = -1;

    /** The replica around this member. */
    public interface Owner {
        void send(int replicaId, Encodable message);

        void apply(LogItem committed);

        /** The term or the leader has changed. */
        void leaderChanged();

        /** The log alone can't bring this replica up to date; it needs this replica's state. */
        void fellBehind(int leaderReplicaId);

        /** Whether a log that ends here has all that this replica may have acknowledged before it started. */
        boolean isTrusted(LogPosition last);

        /** False for a replica that is out of the quorums: see {@link pay.tessaly.cluster.store.QuorumMark}. */
        boolean counts(int replicaId);

        List<Integer> succession();

        /** Whether every replica knows to outwait a lease, so that a follower may give its leader up early. From V0_5. */
        boolean electsEarly();
    }

    private final Loop loop;
    private final ShardLog log;
    private final Owner owner;
    private final Tasks tasks;
    private final RaftMember member;
    private final Followers followers;
    private final ElectionTimer elections;
    private final Replication replication;
    private final Following following;
    private final LeaderWatch watch;
    private final EarlierLeases earlierLeases;
    private final Voting voting;
    private final Patience patience;
    private final Confirmations renewals;
    private int ledTerm = NO_TERM;
    private boolean gaveLastHeirUp;
    private LogPosition inherited = LogPosition.EMPTY;

    public Consensus(int replicaId, int replicas, Loop loop, ShardLog log, Owner owner) {
        this.loop = loop;
        this.log = log;
        this.owner = owner;
        elections = new ElectionTimer(replicaId, loop, log);
        watch = new LeaderWatch(loop, this::mayGiveLeaderUp, this::giveLeaderUp);
        earlierLeases = new EarlierLeases(loop, watch);
        tasks = new Tasks(loop, watch::loyalForMs, this::onCandidacy);
        member = new RaftMember(replicaId, replicas, loop, log, tasks, owner, new Requests());
        followers = new Followers(replicaId, replicas);
        replication = new Replication(member, loop, log, followers);
        following = new Following(member, loop, log, watch, owner::fellBehind);
        voting = new Voting(member, loop, log, owner, elections, watch, earlierLeases);
        patience = new Patience(loop, replication::keepHeardWithin);
        renewals = new Confirmations(replicas);
    }

    private boolean mayGiveLeaderUp() {
        return !tasks.isStopped() && owner.electsEarly() && leader() != Shard.NO_REPLICA_ID && !isLeader();
    }

    private void giveLeaderUp() {
        member.giveLeaderUp();
    }

    /** A hint that this replica's node has died. It is no proof, since a proxy or a firewall may close a connection too. */
    public void onConnectionClosed(int replicaId) {
        if (replicaId == leader()) {
            watch.onConnectionClosed();
        } else if (isLeader()) {
            giveUp(replicaId);
        }
    }

    private void giveUp(int follower) {
        followers.doubt(follower, loop.nowMs());
        member.giveUpTransferTo(follower);
    }

    /** For a leader: within this time, every earlier leader's lease has ended. */
    public long earlierLeaseLeftMs() {
        return earlierLeases.leftMs();
    }

    private void onCandidacy(Runnable startNextTerm) {
        elections.onCandidacy(voting::askForVotes, startNextTerm);
    }

    /**
     * Before the start, where most replicas have just started too. It then stands and votes at once, and doesn't first listen for a
     * leader. Its votes still tell of the lease that it may have renewed before, so this needs {@link Owner#electsEarly}.
     */
    public void expectNoLeader() {
        watch.expectNoLeader();
        elections.expectNoLeader();
        voting.expectNoLeader();
    }

    public void start() {
        member.start();
    }

    public void stop() {
        tasks.stop();
        elections.stop();
        patience.end();
    }

    /** The replica that leads as far as this replica knows, or {@link Shard#NO_REPLICA_ID}. */
    public int leader() {
        return member.leader();
    }

    public boolean isLeader() {
        return member.isLeader();
    }

    /** Whether it leads, or has applied nearly all that its leader last said was committed. */
    public boolean isCurrent() {
        return isLeader() || (leader() != Shard.NO_REPLICA_ID && following.keepsUp());
    }

    /** For a leader: whether this follower is alive, and lacks at most so many entries of the log. */
    public boolean hasAllBut(int entries, int follower) {
        return followers.isAt(follower, log.last().index() - entries, loop.nowMs());
    }

    /** For a leader: how long this follower has answered no append, counted from the election at most. */
    public long silentForMs(int follower) {
        return followers.silentForMs(follower, loop.nowMs());
    }

    public boolean hasAnsweredSince(int follower, long sinceMs) {
        return followers.hasAnsweredSince(follower, sinceMs);
    }

    /** For a leader that has committed in its term: the last entry of the terms before. */
    public LogPosition inherited() {
        return inherited;
    }

    /**
     * The batch is applied in this term, after those before it, or the leader changes.
     *
     * @param ahead whether it goes at once even to a follower that has yet to answer the last
     */
    public void replicate(byte[] batch, boolean ahead) {
        if (log.last().equals(log.applied())) {
            patience.onProposed();
        }
        replication.replicate(batch, ahead);
    }

    /** Runs the task once a majority has confirmed this leader, or never. */
    public void confirm(Runnable task) {
        replication.confirm(task);
    }

    /** Like {@link #confirm}, but sends nothing, since an entry is about to go out. */
    public void confirmByNextAppends(Runnable task) {
        replication.confirmByNextAppends(task);
    }

    /** For a leader: whether an entry is uncommitted, and not just for its own disk's sake. */
    public boolean awaitsFollowers() {
        return !log.last().equals(log.applied()) && !replication.awaitsOwnDisk();
    }

    /** Runs the task once a majority has renewed this leader's lease, or never. It waits for no disk, and needs V0_4. */
    public void renew(Runnable task) {
        renewals.add(() -> {
            if (awaitsFollowers()) {
                patience.onFollowersSlow();
            }
            task.run();
        });
        Renewal request = new Renewal(member.self(), log.term(), false, renewals.newest());
        member.others().filter(member::counts).forEach(follower -> member.transmit(follower, request, 0));
    }

    /**
     * If the successor doesn't take over, this leader commits an empty entry. That starts its next term as leader, and leaves
     * the successor's log too short to win with if the request reaches it late.
     */
    public void handOver(int successor) {
        int term = log.term();
        watchHeir(successor);
        member.transferLeadership(
                successor,
                () -> loop.schedule(patience.extraMs(), () -> {
                    if (member.leadsIn(term)) {
                        replicate(RaftMember.NO_COMMANDS, false);
                    }
                }));
    }

    /**
     * Gives a hand-over up early if the successor is silent, since no write is served meanwhile. Every second try gets
     * the whole timeout, or a successor that is only far away could never take over.
     */
    private void watchHeir(int successor) {
        int term = log.term();
        LogPosition last = log.last();
        loop.schedule(HEIR_SILENCE_MS + 4 * patience.lastCommitMs(), () -> {
            gaveLastHeirUp = !gaveLastHeirUp
                    && member.leadsIn(term)
                    && log.last().equals(last)
                    && !hasAnsweredSince(successor, loop.nowMs() - HEIR_SILENCE_MS + LeaderWatch.STRAGGLERS_MS);
            if (gaveLastHeirUp) {
                giveUp(successor);
            }
        });
    }

    public void receive(int from, Decoder in) {
        RaftMessage message = RaftCodec.read(ReplicaId.ALL.get(from), member.replicas(), in);
        followers.spoke(from, loop.nowMs());
        switch (message) {
            case AppendEntriesRequest request -> following.receive(request);
            case InstallSnapshotRequest request -> following.receive(from, request);
            case AppendEntriesSuccessResponse response -> replication.receive(from, response);
            case AppendEntriesFailureResponse response -> replication.receive(from, response);
            case Renewal request when !request.isAnswer() -> following.receive(from, request);
            case Renewal answer -> {
                if (member.leadsIn(answer.term()) && member.counts(from)) {
                    renewals.onAnswer(from, answer.number());
                }
            }
            default -> voting.receive(from, message);
        }
    }

    private final class Requests implements RaftMember.Listener {
        @Override
        public void send(int to, RaftMessage message) {
            switch (message) {
                case AppendEntriesRequest request -> replication.sendAppend(to, request);
                case InstallSnapshotRequest request -> replication.sendSnapshot(to, request);
                case InstallSnapshotResponse _ -> {}
                case AppendEntriesSuccessResponse response -> following.send(to, response);
                case AppendEntriesFailureResponse response -> following.send(to, response);
                default -> voting.send(to, message);
            }
        }

        @Override
        public void apply(long index, KeptBatches.Payload payload) {
            LogPosition previous = log.applied();
            LogItem item = log.applyNext();
            if (item.position().term() > previous.term()) {
                inherited = previous;
            }
            Invariant.check(
                    item.position().index() == index && item.batch() == payload.bytes(),
                    "the library's log is the stored one");
            replication.onApplied(item.position(), payload);
            elections.onCommit();
            patience.onCommit();
            owner.apply(item);
        }

        @Override
        public void roleChanged() {
            if (leader() != Shard.NO_REPLICA_ID) {
                following.onLeaderKnown();
                followers.startListening(loop.nowMs());
            }
            boolean isDiskSlow = replication.awaitsOwnDisk() || patience.lastCommitMs() > LEASE_MS;
            replication.reset();
            renewals.clear();
            if (isLeader()) {
                ledTerm = log.term();
                watch.onElected();
                patience.onElected(elections.tookMs());
            } else {
                patience.end();
                // A leader that has lost its majority tells its followers, so that they elect another at once. It
                // doesn't where disks are slow, since the votes would come too late for that election. Claims in the
                // log show that every peer is at V0_6, and understands it.
                if (ledTerm == log.term() && log.knowsClaims() && !isDiskSlow) {
                    voting.announceSteppingDown();
                }
                ledTerm = NO_TERM;
            }
            elections.onRoleChange(leader());
            owner.leaderChanged();
        }
    }
}
