package pay.tessaly.cluster.raft;

import static pay.tessaly.cluster.raft.RaftCodec.MODELS;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.util.List;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Shows a {@link ShardLog} to MicroRaft. The library expects {@code flush} to block; here it returns at once, and
 * {@link Consensus} holds back every message that depends on it. The library's snapshots are mere markers that let it
 * trim its log in memory, so nothing is stored for them.
 */
record LogAdapter(ShardLog log) implements RaftStore {
    static final Object MARKER = "marker";

    /** The state to start from: all that is applied counts as a snapshot, and the term's vote as spent. */
    RestoredRaftState restore(RaftEndpoint self, RaftGroupMembersView members) {
        LogPosition applied = log.applied();
        SnapshotChunk chunk = MODELS.createSnapshotChunkBuilder()
                .setTerm(applied.term())
                .setIndex(applied.index())
                .setOperation(MARKER)
                .setSnapshotChunkIndex(0)
                .setSnapshotChunkCount(1)
                .setGroupMembersView(members)
                .build();
        SnapshotEntry snapshot = MODELS.createSnapshotEntryBuilder()
                .setTerm(applied.term())
                .setIndex(applied.index())
                .setSnapshotChunks(List.of(chunk))
                .setGroupMembersView(members)
                .build();
        return new RestoredRaftState(
                MODELS.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(self)
                        .setVoting(true)
                        .build(),
                members,
                MODELS.createRaftTermPersistentStateBuilder()
                        .setTerm(log.term())
                        .setVotedFor(self)
                        .build(),
                applied.index() == 0 ? null : snapshot,
                log.unapplied().stream().map(RaftCodec::entry).toList());
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        log.raiseTerm(state.getTerm());
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        entries.forEach(entry -> log.append(RaftCodec.item(entry)));
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        log.truncateFrom(index);
    }

    @Override
    public void flush() {}

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}
}
