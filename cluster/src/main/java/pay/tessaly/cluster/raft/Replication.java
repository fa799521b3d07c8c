package pay.tessaly.cluster.raft;

import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardLog;

/** A leader's side of the log: what it sends to its followers, and what it makes of their answers. */
final class Replication {
    private static final int MAX_APPEND_BYTES = 1 << 20;

    /** A follower that has been silent for longer gets only what the library sends, which is paced. */
    private static final long ANSWERING_MS = 250;

    private final RaftMember member;
    private final Loop loop;
    private final ShardLog log;
    private final Followers followers;
    private final KeptBatches kept;
    private final HeldAcks acks;
    private final Confirmations confirmations;
    private final List<AppendPipeline> pipelines;
    /** Each follower's, in this term. */
    private final int[] refusals;

    private boolean isTakingAnswer;

    Replication(RaftMember member, Loop loop, ShardLog log, Followers followers) {
        this.member = member;
        this.loop = loop;
        this.log = log;
        this.followers = followers;
        kept = new KeptBatches(log.segmentBytes());
        acks = new HeldAcks(log);
        refusals = new int[member.replicas()];
        confirmations = new Confirmations(member.replicas());
        pipelines =
                Stream.generate(AppendPipeline::new).limit(member.replicas()).toList();
    }

    /** Its term as leader has begun or ended. */
    void reset() {
        acks.reset();
        Arrays.fill(refusals, 0);
        confirmations.clear();
        pipelines.forEach(AppendPipeline::reset);
    }

    void replicate(byte[] batch, boolean ahead) {
        LogPosition previous = log.last();
        member.replicate(batch);
        if (log.last().equals(previous)) {
            return;
        }
        acks.onWritten();
        if (ahead) {
            // The library counts its own copy only from when it has sent the entry itself, which it may now never do.
            member.countOwnCopy();
            List<LogEntry> entry = List.of(RaftCodec.entry(new LogItem(log.last(), batch)));
            for (int follower = 0; follower < member.replicas(); follower++) {
                if (appendAfter(previous, entry, follower)) {
                    pipelines.get(follower).onSentAhead(log.last());
                }
            }
        }
    }

    boolean awaitsOwnDisk() {
        return acks.holdsAny();
    }

    void confirmByNextAppends(Runnable task) {
        confirmations.add(() -> member.guarded(task));
    }

    void confirm(Runnable task) {
        confirmByNextAppends(task);
        for (int follower = 0; follower < member.replicas(); follower++) {
            appendAfter(log.last(), List.of(), follower);
        }
    }

    /** Sends an append of our own, if the follower can be expected to take it. */
    private boolean appendAfter(LogPosition previous, List<LogEntry> entries, int follower) {
        boolean fits = pipelines.get(follower).hasSentUpTo(previous)
                && followers.silentForMs(follower, loop.nowMs()) < ANSWERING_MS
                && member.counts(follower);
        if (fits) {
            transmit(
                    follower,
                    RaftCodec.append(
                            member.self(), log.term(), previous, log.applied().index(), entries));
        }
        return fits;
    }

    void receive(int from, AppendEntriesSuccessResponse response) {
        if (member.leadsIn(response.getTerm())) {
            acks.offer(response.getLastLogIndex(), () -> onAppended(from, response));
            onAnswer(from, response.getTerm(), response.getQuerySequenceNumber());
        }
    }

    private void onAppended(int from, AppendEntriesSuccessResponse response) {
        followers.answered(from, loop.nowMs());
        if (!member.counts(from)) {
            return;
        }
        followers.acknowledged(from, response.getLastLogIndex(), loop.nowMs());
        if (response.getLastLogIndex() == log.last().index()) {
            pipelines.get(from).onCaughtUp(log.last());
        }
        isTakingAnswer = true;
        member.handle(pipelines.get(from).onAppended(response));
        // After an answer that tells it nothing new, the library would leave the rest for its next heartbeat.
        if (member.isLeader() && response.getLastLogIndex() < log.last().index()) {
            member.appendTo(response.getSender());
        }
        isTakingAnswer = false;
    }

    void receive(int from, AppendEntriesFailureResponse response) {
        followers.answered(from, loop.nowMs());
        AppendEntriesRequest withheld = pipelines.get(from).reset();
        // The library would take it as a sign that it still has a majority.
        if (member.counts(from) || response.getTerm() > log.term()) {
            member.handle(response);
        }
        if (withheld != null && member.leadsIn(withheld.getTerm())) {
            sendAppend(from, withheld);
        }
        if (member.leadsIn(response.getTerm()) && member.counts(from) && refusals[from]++ == 0) {
            sendUncommitted(from);
        }
        onAnswer(from, response.getTerm(), response.getQuerySequenceNumber());
    }

    /**
     * The library steps back one entry a round trip, with empty appends, and no write is served meanwhile. Where rounds overlap, a new
     * leader's follower may lack many entries. So it is offered all that are uncommitted, in one ordinary append.
     */
    private void sendUncommitted(int follower) {
        if (log.applied().term() < log.term()
                && log.last().index() - log.applied().index() > Consensus.MAX_LAG_ENTRIES) {
            // As for an entry that is sent ahead, the library may now never send these itself.
            member.countOwnCopy();
            List<LogEntry> entries =
                    log.unapplied().stream().map(RaftCodec::entry).toList();
            AppendEntriesRequest all = RaftCodec.append(
                    member.self(), log.term(), log.applied(), log.applied().index(), entries);
            transmit(follower, RaftCodec.shortened(all, Consensus.ENTRIES_AN_APPEND, MAX_APPEND_BYTES));
        }
    }

    private void onAnswer(int from, int term, long confirmation) {
        if (member.leadsIn(term) && member.counts(from)) {
            confirmations.onAnswer(from, confirmation);
        }
    }

    /** Tells the library that these followers are there, so that it doesn't step down: see {@link Patience}. */
    void keepHeardWithin(long heardWithinMs) {
        member.others()
                .filter(other -> member.counts(other) && followers.silentForMs(other, loop.nowMs()) < heardWithinMs)
                .forEach(other -> member.handle(RaftCodec.signOfLife(ReplicaId.ALL.get(other), log.term())));
    }

    void sendAppend(int to, AppendEntriesRequest request) {
        if (!request.getLogEntries().isEmpty() && !member.counts(to)) {
            // A follower that is out gets no entries. If it alone got the uncommitted mark that excludes it, it would
            // have the longest log and be unable to stand, and no other replica could get its vote.
            transmit(to, RaftCodec.shortened(request, 0, 0));
        } else if (needsReleased(request)) {
            sendSnapshot(
                    to,
                    RaftCodec.snapshot(
                            member.self(),
                            member.replicas(),
                            request.getTerm(),
                            kept.lastReleased(),
                            0,
                            request.getFlowControlSequenceNumber()));
        } else {
            boolean isAbout = followers.silentForMs(to, loop.nowMs()) < Consensus.HEARTBEAT_TIMEOUT_MS;
            AppendEntriesRequest fitting =
                    RaftCodec.shortened(request, Consensus.ENTRIES_AN_APPEND, isAbout ? MAX_APPEND_BYTES : 0);
            if (pipelines.get(to).admit(fitting, isTakingAnswer) && !onlyTellsOfCommit(fitting)) {
                transmit(to, fitting);
            }
        }
    }

    void sendSnapshot(int to, RaftMessage request) {
        pipelines.get(to).reset();
        transmit(to, request);
    }

    private void transmit(int to, RaftMessage request) {
        member.transmit(to, request, confirmations.newest());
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

    /** On any replica, since each may have to send this entry as the next leader. */
    void onApplied(LogPosition position, KeptBatches.Payload payload) {
        kept.applied(position, payload, member.isLeader() ? followers.unneededUpTo(loop.nowMs()) : position.index());
    }
}
