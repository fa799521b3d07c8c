package pay.tessaly.cluster.raft;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.task.FlushTask;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.report.RaftNodeReport.RaftNodeReportReason;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Invariant;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardLog;

/**
 * One replica's part in its Raft group.
 *
 * <p>The disk never blocks the loop. Instead, nothing that vouches for the log leaves before the log is durable, and a
 * leader hears an acknowledgement only once a second copy is durable too: see {@link HeldAcks}. So a leader writes while
 * its followers do, and a commit still means two synced copies.
 */
public final class Consensus {
    static final long HEARTBEAT_TIMEOUT_MS = 700;

    /** A follower helps elect nobody for the heartbeat timeout after it last heard its leader. The rest is slack. */
    public static final long LEASE_MS = HEARTBEAT_TIMEOUT_MS * 3 / 4;

    /** The same wait while a leader may run release 0.2, whose lease is longer. */
    private static final long OLDER_TIMEOUT_MS = 800;

    /** The leader steps back one entry a round trip. A follower that still fails after this long copies the state. */
    private static final long MAX_FAILING_MS = 300;

    /** A replica that lacks no more than this is current. */
    public static final int MAX_LAG_ENTRIES = 4;

    /** An append has room for this many entries, however large. */
    public static final int ENTRIES_AN_APPEND = 32;

    /** A follower that answers gets more while they are small, so that a distant one keeps up with quick rounds. */
    private static final int MAX_ENTRIES_AN_APPEND = 512;

    private static final int MAX_APPEND_BYTES = 1 << 20;

    /** A follower that has been silent for longer gets only what the library sends, which is paced. */
    private static final long ANSWERING_MS = 250;

    private static final byte[] NO_COMMANDS = {};
    private static final int TRIM_EVERY_ENTRIES = 2048;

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

        /** Whether every node runs release 0.3 or later. */
        boolean isUpgraded();
    }

    private final int replicaId;
    private final RaftEndpoint self;
    private final Loop loop;
    private final ShardLog log;
    private final Owner owner;
    private final Tasks tasks;
    private final KeptBatches kept;
    private final RaftNode node;
    private final long startedMs;
    private final Followers followers;
    private final ElectionTimer elections;
    private final Patience patience;
    private final HeldAcks acks;
    private final Confirmations confirmations = new Confirmations();
    private final List<AppendPipeline> pipelines =
            ReplicaId.ALL.stream().map(_ -> new AppendPipeline()).toList();
    private LogPosition inherited = LogPosition.EMPTY;
    private boolean isTakingAnswer;
    private boolean isFailing;
    private long failingSinceMs;
    private long followedMs;
    private long leaderCommitIndex = Long.MAX_VALUE;

    public Consensus(int replicaId, Loop loop, ShardLog log, Owner owner) {
        this.replicaId = replicaId;
        this.self = ReplicaId.ALL.get(replicaId);
        this.loop = loop;
        this.log = log;
        this.owner = owner;
        startedMs = loop.nowMs();
        followedMs = startedMs;
        elections = new ElectionTimer(replicaId, loop, log);
        patience = new Patience(loop, this::vouchForFollowers);
        tasks = new Tasks(
                loop, () -> loop.nowMs() - followedMs, nextTerm -> elections.onCandidacy(this::askForVotes, nextTerm));
        followers = new Followers(replicaId);
        acks = new HeldAcks(replicaId, loop, log, () -> others().allMatch(owner::counts));
        kept = new KeptBatches(log.segmentBytes());
        LogAdapter store = new LogAdapter(log);
        Callbacks callbacks = new Callbacks();
        node = RaftNode.newBuilder()
                .setGroupId(RaftCodec.GROUP)
                .setRestoredState(store.restore(self))
                .setConfig(config(log.applied().index()))
                .setExecutor(tasks)
                .setClock(tasks)
                .setRandom(new Random(loop.random().nextLong()))
                .setStore(store)
                .setTransport(callbacks)
                .setStateMachine(callbacks)
                .setRaftNodeReportListener(report -> guarded(() -> onReport(report.getReason())))
                .build();
    }

    /**
     * The library trims its log at each multiple of a count, and keeps the last tenth. If that reaches back before the
     * entry that it was started from, it takes the missing entries to be there. So the count is chosen to avoid that.
     */
    static RaftConfig config(long startIndex) {
        int trimEvery = TRIM_EVERY_ENTRIES;
        while (trimEvery - startIndex % trimEvery <= trimEvery / 10 + 1) {
            trimEvery++;
        }
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(HEARTBEAT_TIMEOUT_MS * Tasks.SPEED_UP / 1000)
                .setLeaderElectionTimeoutMillis(ElectionTimer.TIMEOUT_MS * Tasks.SPEED_UP)
                .setMaxPendingLogEntryCount(1000)
                .setAppendEntriesRequestBatchSize(MAX_ENTRIES_AN_APPEND)
                .setCommitCountToTakeSnapshot(trimEvery)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .setRaftNodeReportPublishPeriodSecs(3600)
                .build();
    }

    public void start() {
        node.start();
    }

    public void stop() {
        tasks.stop();
        elections.stop();
        patience.end();
    }

    /** The replica that leads as far as this replica knows, or {@link Shard#NO_REPLICA_ID}. */
    public int leader() {
        return ReplicaId.of(node.getTerm().getLeaderEndpoint());
    }

    public boolean isLeader() {
        return leader() == replicaId;
    }

    /** Whether it leads, or has applied nearly all that its leader last said was committed. */
    public boolean isCurrent() {
        return isLeader()
                || (leader() != Shard.NO_REPLICA_ID && log.applied().index() + MAX_LAG_ENTRIES >= leaderCommitIndex);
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
        LogPosition previous = log.last();
        if (previous.equals(log.applied())) {
            patience.onProposed();
        }
        node.replicate(new KeptBatches.Payload(batch));
        if (log.last().equals(previous)) {
            return;
        }
        acks.onWritten();
        if (ahead) {
            // The library counts its own copy only from when it has sent the entry itself, which it may now never do.
            tasks.execute(new FlushTask((RaftNodeImpl) node));
            List<LogEntry> entry = List.of(RaftCodec.entry(new LogItem(log.last(), batch)));
            for (int follower = 0; follower < Shard.REPLICAS; follower++) {
                if (appendAfter(previous, entry, follower)) {
                    pipelines.get(follower).onSentAhead(log.last());
                }
            }
        }
    }

    /** Runs the task once a majority has confirmed this leader, or never. */
    public void confirm(Runnable task) {
        confirmations.add(() -> guarded(task));
        for (int follower = 0; follower < Shard.REPLICAS; follower++) {
            appendAfter(log.last(), List.of(), follower);
        }
    }

    /** Sends an append of our own, if the follower can be expected to take it. */
    private boolean appendAfter(LogPosition previous, List<LogEntry> entries, int follower) {
        boolean fits = pipelines.get(follower).hasSentUpTo(previous)
                && followers.silentForMs(follower, loop.nowMs()) < ANSWERING_MS
                && owner.counts(follower);
        if (fits) {
            transmit(
                    follower,
                    RaftCodec.append(self, log.term(), previous, log.applied().index(), entries));
        }
        return fits;
    }

    /**
     * If the successor doesn't take over, this leader commits an empty entry. That starts its next term as leader, and leaves
     * the successor's log too short to win with if the request reaches it late.
     */
    public void handOver(int successor) {
        int term = log.term();
        node.transferLeadership(ReplicaId.ALL.get(successor))
                .whenComplete((_, _) -> loop.schedule(patience.extraMs(), () -> {
                    if (isLeader() && log.term() == term) {
                        replicate(NO_COMMANDS, false);
                    }
                }));
    }

    public void receive(int from, Decoder in) {
        RaftMessage message = RaftCodec.read(ReplicaId.ALL.get(from), in);
        followers.spoke(from, loop.nowMs());
        if ((message instanceof AppendEntriesRequest || message instanceof InstallSnapshotRequest)
                && message.getTerm() >= log.term()) {
            followedMs = loop.nowMs();
        }
        switch (message) {
            case AppendEntriesRequest request -> {
                leaderCommitIndex = request.getTerm() >= log.term() ? request.getCommitIndex() : leaderCommitIndex;
                node.handle(request);
            }
            case AppendEntriesSuccessResponse response -> {
                if (leadsIn(response.getTerm())) {
                    acks.offer(from, response.getLastLogIndex(), () -> onAppended(from, response));
                    onAnswer(from, response.getTerm(), response.getQuerySequenceNumber());
                }
            }
            case AppendEntriesFailureResponse response -> onNotAppended(from, response);
            case InstallSnapshotRequest request -> onSnapshot(from, request);
            case PreVoteRequest request -> {
                LogPosition last = new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
                if (last.isBefore(log.last())) {
                    elections.onRivalBehind(from);
                }
                handleIfMayElect(request, last);
            }
            case VoteRequest request ->
                handleIfMayElect(request, new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
            case TriggerLeaderElectionRequest _ when !owner.counts(replicaId) -> {}
            case TriggerLeaderElectionRequest request -> handleIfMayElect(request, log.last());
            case PreVoteResponse response when response.isGranted() && !mayStandWith(from) -> {}
            case VoteResponse response when response.isGranted() && !mayStandWith(from) -> {}
            // The library stands as soon as a higher term makes it forget its leader, whose lease it may just have
            // renewed.
            case PreVoteResponse response
            when response.isGranted() -> {
                if (loop.nowMs() - followedMs >= HEARTBEAT_TIMEOUT_MS && !elections.defersToCandidate()) {
                    handleIfMayElect(response, log.last());
                }
            }
            // The library ignores a higher term here, and two replicas could then refuse each other for ever.
            case PreVoteResponse response
            when response.getTerm() > log.term() + 1 ->
                node.handle(RaftCodec.vote(self, response.getTerm(), LogPosition.EMPTY, false));
            case VoteResponse response
            when !response.isGranted() -> {
                elections.onVoteRefused(response.getTerm());
                node.handle(response);
            }
            default -> node.handle(message);
        }
    }

    /** A replica that has just started may have renewed a lease right before, so it lets that run out first. */
    private void handleIfMayElect(RaftMessage message, LogPosition candidate) {
        long waitMs = owner.isUpgraded() ? HEARTBEAT_TIMEOUT_MS : OLDER_TIMEOUT_MS;
        long silentMs = loop.nowMs() - followedMs;
        boolean libraryIsEarly = silentMs >= HEARTBEAT_TIMEOUT_MS && silentMs < waitMs;
        if (loop.nowMs() - startedMs > waitMs && !libraryIsEarly && owner.isTrusted(candidate)) {
            node.handle(message);
        }
    }

    private boolean mayStandWith(int voter) {
        return owner.counts(replicaId) && owner.counts(voter);
    }

    private void askForVotes() {
        others().forEach(other -> send(other, RaftCodec.vote(self, log.term(), log.last(), true)));
    }

    private void vouchForFollowers(long heardWithinMs) {
        others().filter(other -> owner.counts(other) && followers.silentForMs(other, loop.nowMs()) < heardWithinMs)
                .forEach(other -> node.handle(RaftCodec.signOfLife(ReplicaId.ALL.get(other), log.term())));
    }

    private IntStream others() {
        return IntStream.range(0, ReplicaId.ALL.size()).filter(other -> other != replicaId);
    }

    private void onAppended(int from, AppendEntriesSuccessResponse response) {
        followers.answered(from, loop.nowMs());
        if (!owner.counts(from)) {
            return;
        }
        followers.acknowledged(from, response.getLastLogIndex(), loop.nowMs());
        isTakingAnswer = true;
        node.handle(pipelines.get(from).onAppended(response));
        // After an answer that tells it nothing new, the library would leave the rest for its next heartbeat.
        if (isLeader() && response.getLastLogIndex() < log.last().index()) {
            tasks.execute(() -> ((RaftNodeImpl) node).sendAppendEntriesRequest(response.getSender()));
        }
        isTakingAnswer = false;
    }

    private void onNotAppended(int from, AppendEntriesFailureResponse response) {
        followers.answered(from, loop.nowMs());
        AppendEntriesRequest withheld = pipelines.get(from).reset();
        // The library would take it as a sign that it still has a majority.
        if (owner.counts(from) || response.getTerm() > log.term()) {
            node.handle(response);
        }
        if (withheld != null && leadsIn(withheld.getTerm())) {
            sendAppend(from, withheld);
        }
        onAnswer(from, response.getTerm(), response.getQuerySequenceNumber());
    }

    private void onAnswer(int from, int term, long confirmation) {
        if (leadsIn(term) && owner.counts(from)) {
            confirmations.onAnswer(confirmation);
        }
    }

    private boolean leadsIn(int term) {
        return term == log.term() && isLeader();
    }

    /** The library takes the request as a heartbeat, and commits up to it if the log matches. The answer is ours. */
    private void onSnapshot(int from, InstallSnapshotRequest request) {
        node.handle(request);
        if (tasks.isStopped() || request.getTerm() != log.term()) {
            return;
        }
        long query = request.getQuerySequenceNumber();
        if (log.applied().index() >= request.getSnapshotIndex()) {
            send(
                    from,
                    RaftCodec.appended(
                            self, log.term(), log.applied().index(), query, request.getFlowControlSequenceNumber()));
        } else {
            leaderCommitIndex = Long.MAX_VALUE;
            send(from, RaftCodec.notAppended(self, log.term(), 0, query, 0));
            owner.fellBehind(from);
        }
    }

    private void onReport(RaftNodeReportReason reason) {
        if (reason != RaftNodeReportReason.ROLE_CHANGE) {
            return;
        }
        if (leader() != Shard.NO_REPLICA_ID) {
            isFailing = false;
            followers.startListening(loop.nowMs());
        }
        acks.reset();
        confirmations.clear();
        pipelines.forEach(AppendPipeline::reset);
        if (isLeader()) {
            patience.onElected(elections.tookMs());
        } else {
            patience.end();
        }
        elections.onRoleChange(leader());
        owner.leaderChanged();
    }

    private void send(int to, RaftMessage message) {
        Runnable send = () -> transmit(to, message);
        switch (message) {
            case AppendEntriesRequest request -> sendAppend(to, request);
            case InstallSnapshotRequest _ -> {
                pipelines.get(to).reset();
                send.run();
            }
            case InstallSnapshotResponse _ -> {}
            case PreVoteRequest _ when !elections.isMyTurn(owner.succession()) -> {}
            case PreVoteResponse response
            when response.isGranted() -> {
                elections.onPreVoteGranted(response.getTerm());
                log.whenDurable(send);
            }
            case VoteResponse response
            when response.isGranted() -> {
                long decidedMs = loop.nowMs();
                log.whenDurable(() -> {
                    elections.onVoteGranted(response.getTerm(), decidedMs);
                    send.run();
                });
            }
            default -> log.whenDurable(send);
        }
        if (message instanceof AppendEntriesSuccessResponse) {
            isFailing = false;
        } else if (message instanceof AppendEntriesFailureResponse && to == leader()) {
            failingSinceMs = isFailing ? failingSinceMs : loop.nowMs();
            isFailing = true;
            if (loop.nowMs() - failingSinceMs > MAX_FAILING_MS) {
                // This also covers a wiped follower, whose old match index the library never lowers.
                owner.fellBehind(to);
            }
        }
    }

    private void sendAppend(int to, AppendEntriesRequest request) {
        if (!request.getLogEntries().isEmpty() && !owner.counts(to)) {
            // With its own mark uncommitted at the end of the longest log, it couldn't stand and no other could win.
            transmit(to, RaftCodec.shortened(request, 0, 0));
        } else if (needsReleased(request)) {
            send(
                    to,
                    RaftCodec.snapshot(
                            self, request.getTerm(), kept.lastReleased(), 0, request.getFlowControlSequenceNumber()));
        } else {
            boolean isAbout = followers.silentForMs(to, loop.nowMs()) < HEARTBEAT_TIMEOUT_MS;
            AppendEntriesRequest fitting =
                    RaftCodec.shortened(request, ENTRIES_AN_APPEND, isAbout ? MAX_APPEND_BYTES : 0);
            if (pipelines.get(to).admit(fitting, isTakingAnswer) && !onlyTellsOfCommit(fitting)) {
                transmit(to, fitting);
            }
        }
    }

    private void transmit(int to, RaftMessage message) {
        if (!tasks.isStopped()) {
            owner.send(to, out -> RaftCodec.write(message, confirmations.newest(), out));
        }
    }

    /**
     * The next append or heartbeat tells of it as well. A follower then writes the next entry before it applies the last,
     * and a round takes half as many messages.
     */
    private boolean onlyTellsOfCommit(AppendEntriesRequest request) {
        return isTakingAnswer && request.getLogEntries().isEmpty() && request.getFlowControlSequenceNumber() == 0;
    }

    private boolean needsReleased(AppendEntriesRequest request) {
        return !request.getLogEntries().isEmpty()
                && request.getPreviousLogIndex() < kept.lastReleased().index();
    }

    private void applyNext(long index, KeptBatches.Payload payload) {
        LogPosition previous = log.applied();
        LogItem item = log.applyNext();
        if (item.position().term() > previous.term()) {
            inherited = previous;
        }
        Invariant.check(
                item.position().index() == index && item.batch() == payload.bytes(),
                "the library's log is the stored one");
        kept.applied(item.position(), payload, isLeader() ? followers.unneededUpTo(loop.nowMs()) : index);
        elections.onCommit();
        patience.onCommit();
        owner.apply(item);
    }

    private void guarded(Runnable callback) {
        try {
            if (!tasks.isStopped()) {
                callback.run();
            }
        } catch (RuntimeException | Error failure) {
            tasks.fail(failure);
        }
    }

    private final class Callbacks implements Transport, StateMachine {
        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            if (!target.equals(self)) {
                guarded(() -> Consensus.this.send(ReplicaId.of(target), message));
            }
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }

        @Override
        public Object runOperation(long index, Object operation) {
            guarded(() -> applyNext(index, (KeptBatches.Payload) operation));
            return operation;
        }

        @Override
        public void takeSnapshot(long index, Consumer<Object> chunks) {
            chunks.accept(LogAdapter.MARKER);
        }

        @Override
        public void installSnapshot(long index, List<Object> chunks) {}

        @Override
        public Object getNewTermOperation() {
            return new KeptBatches.Payload(NO_COMMANDS);
        }
    }
}
