package pay.tessaly.cluster.raft;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.Network;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;

/** MicroRaft's messages and their binary form. A snapshot travels as its position only; the state goes apart from it. */
final class RaftCodec {
    /** An append that has this much takes no further entry, so that it fits a packet even if the last has the largest command. */
    private static final int FULL_APPEND_BYTES = Network.MAX_PACKET_BYTES / 2;

    static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    /** Messages are addressed by shard already, so the library's own group id carries nothing. */
    static final String GROUP = "shard";

    private static final int APPEND = 0;
    private static final int APPENDED = 1;
    private static final int NOT_APPENDED = 2;
    private static final int SNAPSHOT = 3;
    private static final int PRE_VOTE = 4;
    private static final int PRE_VOTED = 5;
    private static final int VOTE = 6;
    private static final int VOTED = 7;
    private static final int TAKE_OVER = 8;
    private static final int RENEWAL = 9;
    private static final int VOTED_EARLY = 10;

    private RaftCodec() {}

    static RaftGroupMembersView members(int replicas) {
        List<RaftEndpoint> members = ReplicaId.ALL.subList(0, replicas);
        return MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(0)
                .setMembers(members)
                .setVotingMembers(members)
                .build();
    }

    /** @param confirmation the number that a leader's request bears: see {@link Confirmations} */
    static void write(RaftMessage message, long confirmation, Encoder out) {
        out.number(message.getTerm());
        switch (message) {
            case AppendEntriesRequest m ->
                out.number(APPEND)
                        .number(m.getPreviousLogTerm())
                        .number(m.getPreviousLogIndex())
                        .number(m.getCommitIndex())
                        .number(confirmation)
                        .number(m.getFlowControlSequenceNumber())
                        .list(m.getLogEntries(), (entry, to) -> item(entry).write(to));
            case AppendEntriesSuccessResponse m ->
                out.number(APPENDED)
                        .number(m.getLastLogIndex())
                        .number(m.getQuerySequenceNumber())
                        .number(m.getFlowControlSequenceNumber());
            case AppendEntriesFailureResponse m ->
                out.number(NOT_APPENDED)
                        .number(m.getExpectedNextIndex())
                        .number(m.getQuerySequenceNumber())
                        .number(m.getFlowControlSequenceNumber());
            case InstallSnapshotRequest m ->
                out.number(SNAPSHOT)
                        .number(m.getSnapshotTerm())
                        .number(m.getSnapshotIndex())
                        .number(confirmation)
                        .number(m.getFlowControlSequenceNumber());
            case PreVoteRequest m ->
                out.number(PRE_VOTE).number(m.getLastLogTerm()).number(m.getLastLogIndex());
            case PreVoteResponse m -> out.number(PRE_VOTED).flag(m.isGranted());
            case VoteRequest m ->
                out.number(VOTE)
                        .number(m.getLastLogTerm())
                        .number(m.getLastLogIndex())
                        .flag(m.isSticky());
            case VoteResponse m -> out.number(VOTED).flag(m.isGranted());
            case TriggerLeaderElectionRequest m ->
                out.number(TAKE_OVER).number(m.getLastLogTerm()).number(m.getLastLogIndex());
            case Renewal m -> out.number(RENEWAL).flag(m.isAnswer()).number(m.number());
            case EarlyVote m -> out.number(VOTED_EARLY).number(m.leaseLeftMs());
            default -> throw new IllegalArgumentException("never sent: " + message);
        }
    }

    static RaftMessage read(RaftEndpoint from, int replicas, Decoder in) {
        int term = in.count();
        int tag = in.count();
        return switch (tag) {
            case APPEND ->
                MODELS.createAppendEntriesRequestBuilder()
                        .setGroupId(GROUP)
                        .setSender(from)
                        .setTerm(term)
                        .setPreviousLogTerm(in.count())
                        .setPreviousLogIndex(in.number())
                        .setCommitIndex(in.number())
                        .setQuerySequenceNumber(in.number())
                        .setFlowControlSequenceNumber(in.number())
                        .setLogEntries(in.list(each -> entry(LogItem.read(each))))
                        .build();
            case APPENDED -> appended(from, term, in.number(), in.number(), in.number());
            case NOT_APPENDED -> notAppended(from, term, in.number(), in.number(), in.number());
            case SNAPSHOT -> snapshot(from, replicas, term, LogPosition.read(in), in.number(), in.number());
            case PRE_VOTE -> preVote(from, term, new LogPosition(in.count(), in.number()));
            case PRE_VOTED ->
                MODELS.createPreVoteResponseBuilder()
                        .setGroupId(GROUP)
                        .setSender(from)
                        .setTerm(term)
                        .setGranted(in.flag())
                        .build();
            case VOTE -> vote(from, term, LogPosition.read(in), in.flag());
            case VOTED -> voted(from, term, in.flag());
            case VOTED_EARLY -> new EarlyVote(from, term, in.number());
            case TAKE_OVER ->
                MODELS.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(GROUP)
                        .setSender(from)
                        .setTerm(term)
                        .setLastLogTerm(in.count())
                        .setLastLogIndex(in.number())
                        .build();
            case RENEWAL -> new Renewal(from, term, in.flag(), in.number());
            default -> throw MalformedException.unknown("Raft message", tag);
        };
    }

    static RaftMessage snapshot(RaftEndpoint from, int replicas, int term, LogPosition at, long query, long flow) {
        return MODELS.createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(term)
                .setSnapshotTerm(at.term())
                .setSnapshotIndex(at.index())
                .setQuerySequenceNumber(query)
                .setFlowControlSequenceNumber(flow)
                .setSenderLeader(true)
                .setTotalSnapshotChunkCount(1)
                .setSnapshottedMembers(List.of(from))
                .setGroupMembersView(members(replicas))
                .build();
    }

    /** An append that the library knows nothing of. Its answer matches none of the library's requests. */
    static AppendEntriesRequest append(
            RaftEndpoint from, int term, LogPosition previous, long commitIndex, List<LogEntry> entries) {
        return MODELS.createAppendEntriesRequestBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(term)
                .setPreviousLogTerm(previous.term())
                .setPreviousLogIndex(previous.index())
                .setCommitIndex(commitIndex)
                .setLogEntries(entries)
                .build();
    }

    /** Where the log of a follower that takes this request ends. */
    static LogPosition end(AppendEntriesRequest request) {
        List<LogEntry> entries = request.getLogEntries();
        return entries.isEmpty()
                ? new LogPosition(request.getPreviousLogTerm(), request.getPreviousLogIndex())
                : new LogPosition(entries.getLast().getTerm(), entries.getLast().getIndex());
    }

    /** The same request with its first entries: at least so many if they fit a packet, and more while they fit in these bytes. */
    static AppendEntriesRequest shortened(AppendEntriesRequest request, int least, long mostBytes) {
        List<LogEntry> entries = request.getLogEntries();
        int count = 0;
        for (long bytes = 0;
                count < entries.size() && bytes < (count < least ? FULL_APPEND_BYTES : mostBytes);
                count++) {
            bytes += item(entries.get(count)).batch().length;
        }
        if (count == entries.size()) {
            return request;
        }
        return MODELS.createAppendEntriesRequestBuilder()
                .setGroupId(GROUP)
                .setSender(request.getSender())
                .setTerm(request.getTerm())
                .setPreviousLogTerm(request.getPreviousLogTerm())
                .setPreviousLogIndex(request.getPreviousLogIndex())
                .setCommitIndex(request.getCommitIndex())
                .setQuerySequenceNumber(request.getQuerySequenceNumber())
                .setFlowControlSequenceNumber(request.getFlowControlSequenceNumber())
                .setLogEntries(entries.subList(0, count))
                .build();
    }

    /** An answer that tells a leader only that the follower is there: it matches no index, query or request. */
    static RaftMessage signOfLife(RaftEndpoint from, int term) {
        return notAppended(from, term, 0, -1, -1);
    }

    static AppendEntriesSuccessResponse appended(RaftEndpoint from, int term, long lastIndex, long query, long flow) {
        return MODELS.createAppendEntriesSuccessResponseBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(term)
                .setLastLogIndex(lastIndex)
                .setQuerySequenceNumber(query)
                .setFlowControlSequenceNumber(flow)
                .build();
    }

    static AppendEntriesFailureResponse notAppended(
            RaftEndpoint from, int term, long nextIndex, long query, long flow) {
        return MODELS.createAppendEntriesFailureResponseBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(term)
                .setExpectedNextIndex(nextIndex)
                .setQuerySequenceNumber(query)
                .setFlowControlSequenceNumber(flow)
                .build();
    }

    static RaftMessage preVote(RaftEndpoint from, int nextTerm, LogPosition last) {
        return MODELS.createPreVoteRequestBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(nextTerm)
                .setLastLogTerm(last.term())
                .setLastLogIndex(last.index())
                .build();
    }

    static RaftMessage vote(RaftEndpoint from, int term, LogPosition last, boolean sticky) {
        return MODELS.createVoteRequestBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(term)
                .setLastLogTerm(last.term())
                .setLastLogIndex(last.index())
                .setSticky(sticky)
                .build();
    }

    static VoteResponse voted(RaftEndpoint from, int term, boolean granted) {
        return MODELS.createVoteResponseBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(term)
                .setGranted(granted)
                .build();
    }

    static LogItem item(LogEntry entry) {
        return new LogItem(
                new LogPosition(entry.getTerm(), entry.getIndex()),
                ((KeptBatches.Payload) entry.getOperation()).bytes());
    }

    static LogEntry entry(LogItem item) {
        return MODELS.createLogEntryBuilder()
                .setTerm(item.position().term())
                .setIndex(item.position().index())
                .setOperation(new KeptBatches.Payload(item.batch()))
                .build();
    }
}
