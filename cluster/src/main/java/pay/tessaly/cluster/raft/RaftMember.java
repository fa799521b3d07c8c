package pay.tessaly.cluster.raft;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.task.FlushTask;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftNodeReport.RaftNodeReportReason;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.store.ShardLog;

/** MicroRaft's node for one replica, set up to run on a loop and on a {@link ShardLog}. */
final class RaftMember {
    static final byte[] NO_COMMANDS = {};

    /** A follower that answers gets more while they are small, so that a distant one keeps up with quick rounds. */
    private static final int MAX_ENTRIES_AN_APPEND = 512;

    private static final int TRIM_EVERY_ENTRIES = 2048;

    private static final int MAX_PENDING_ENTRIES = 1000;

    /** What the library asks for. */
    interface Listener {
        void send(int to, RaftMessage message);

        void apply(long index, KeptBatches.Payload payload);

        void roleChanged();
    }

    private final int replicaId;
    private final int replicas;
    private final ShardLog log;
    private final Tasks tasks;
    private final Consensus.Owner owner;
    private final Listener listener;
    private final RaftNodeImpl node;

    RaftMember(
            int replicaId,
            int replicas,
            Loop loop,
            ShardLog log,
            Tasks tasks,
            Consensus.Owner owner,
            Listener listener) {
        this.replicaId = replicaId;
        this.replicas = replicas;
        this.log = log;
        this.tasks = tasks;
        this.owner = owner;
        this.listener = listener;
        LogAdapter store = new LogAdapter(log);
        Callbacks callbacks = new Callbacks();
        node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(RaftCodec.GROUP)
                .setRestoredState(store.restore(self(), RaftCodec.members(replicas)))
                .setConfig(config(log.applied().index(), log.last().index()))
                .setExecutor(tasks)
                .setClock(tasks)
                .setRandom(new Random(loop.random().nextLong()))
                .setStore(store)
                .setTransport(callbacks)
                .setStateMachine(callbacks)
                .setRaftNodeReportListener(report -> {
                    if (report.getReason() == RaftNodeReportReason.ROLE_CHANGE) {
                        guarded(listener::roleChanged);
                    }
                    if (report.getStatus() == RaftNodeStatus.TERMINATED) {
                        onEnded(new IllegalStateException("the consensus library has ended a replica"));
                    }
                })
                .build();
    }

    /**
     * The library trims its log at each multiple of a count, and keeps the last tenth. If that reaches back before the
     * entry that it was started from, it takes the missing entries to be there. So the count is chosen to avoid that.
     * Its log is a ring of a fixed size, which must have room for the entries that it starts with.
     */
    static RaftConfig config(long startIndex, long lastIndex) {
        int trimEvery = TRIM_EVERY_ENTRIES;
        while (trimEvery - startIndex % trimEvery <= trimEvery / 10 + 1) {
            trimEvery++;
        }
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(Consensus.HEARTBEAT_TIMEOUT_MS * Tasks.SPEED_UP / 1000)
                .setLeaderElectionTimeoutMillis(ElectionTimer.TIMEOUT_MS * Tasks.SPEED_UP)
                .setMaxPendingLogEntryCount(MAX_PENDING_ENTRIES + Math.toIntExact(lastIndex - startIndex))
                .setAppendEntriesRequestBatchSize(MAX_ENTRIES_AN_APPEND)
                .setCommitCountToTakeSnapshot(trimEvery)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .setRaftNodeReportPublishPeriodSecs(3600)
                .build();
    }

    int replicaId() {
        return replicaId;
    }

    int replicas() {
        return replicas;
    }

    RaftEndpoint self() {
        return ReplicaId.ALL.get(replicaId);
    }

    IntStream others() {
        return IntStream.range(0, replicas).filter(other -> other != replicaId);
    }

    boolean counts(int anyReplicaId) {
        return owner.counts(anyReplicaId);
    }

    int leader() {
        return ReplicaId.of(node.getTerm().getLeaderEndpoint());
    }

    boolean isLeader() {
        return leader() == replicaId;
    }

    boolean leadsIn(int term) {
        return term == log.term() && isLeader();
    }

    boolean isStopped() {
        return tasks.isStopped();
    }

    void start() {
        node.start().whenComplete((_, failure) -> onEnded(failure));
    }

    /** The library would only log it, and leave a replica that answers nothing. */
    private void onEnded(@Nullable Throwable failure) {
        if (failure != null && !tasks.isStopped()) {
            tasks.fail(failure);
        }
    }

    void handle(RaftMessage message) {
        node.handle(message);
    }

    /** The library then helps elect nobody for the heartbeat timeout, as after an append. */
    void noteLeaderHeard() {
        node.leaderHeartbeatReceived();
    }

    /** For a follower: does now what the library would once the heartbeat timeout had passed. */
    void giveLeaderUp() {
        tasks.execute(() -> {
            tasks.skip(Consensus.HEARTBEAT_TIMEOUT_MS);
            node.leader(null);
            node.runPreVote();
        });
    }

    void replicate(byte[] batch) {
        node.replicate(new KeptBatches.Payload(batch));
    }

    void countOwnCopy() {
        tasks.execute(new FlushTask(node));
    }

    void appendTo(RaftEndpoint follower) {
        tasks.execute(() -> node.sendAppendEntriesRequest(follower));
    }

    /** @param then run when the hand-over has ended, either way */
    void transferLeadership(int successor, Runnable then) {
        node.transferLeadership(ReplicaId.ALL.get(successor)).whenComplete((_, _) -> then.run());
    }

    /** Uses up the library's tries, one for each heartbeat, so that the hand-over times out when the next is due. */
    void giveUpTransferTo(int successor) {
        tasks.execute(() -> {
            var transfer = node.state().leadershipTransferState();
            if (transfer != null && ReplicaId.of(transfer.endpoint()) == successor) {
                for (int beat = 0; beat < node.getConfig().getLeaderHeartbeatTimeoutSecs(); beat++) {
                    transfer.incrementTryCount();
                }
            }
        });
    }

    /** Sends it now. Only a leader's requests bear the number: see {@link Confirmations}. */
    void transmit(int to, RaftMessage message, long confirmation) {
        if (!tasks.isStopped()) {
            owner.send(to, out -> RaftCodec.write(message, confirmation, out));
        }
    }

    /** For whatever vouches for this replica's log or term. */
    void transmitWhenDurable(int to, RaftMessage message) {
        log.sendWhenDurable(() -> transmit(to, message, 0));
    }

    void guarded(Runnable callback) {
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
            if (!target.equals(self())) {
                guarded(() -> listener.send(ReplicaId.of(target), message));
            }
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }

        @Override
        public Object runOperation(long index, Object operation) {
            guarded(() -> listener.apply(index, (KeptBatches.Payload) operation));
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
