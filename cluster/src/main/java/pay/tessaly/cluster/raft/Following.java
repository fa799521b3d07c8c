package pay.tessaly.cluster.raft;

import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import java.util.function.IntConsumer;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.store.ShardLog;

/** A follower's side of the log: how far behind it is, and when only a copy of the state can help. */
final class Following {
    /** The leader steps back one entry a round trip. A follower that still fails after this long copies the state. */
    private static final long MAX_FAILING_MS = 300;

    private final RaftMember member;
    private final Loop loop;
    private final ShardLog log;
    private final LeaderWatch watch;
    private final IntConsumer fellBehind;
    private boolean isFailing;
    private long failingSinceMs;
    private long leaderCommitIndex = Long.MAX_VALUE;

    /** @param fellBehind given the leader whose state is needed */
    Following(RaftMember member, Loop loop, ShardLog log, LeaderWatch watch, IntConsumer fellBehind) {
        this.member = member;
        this.loop = loop;
        this.log = log;
        this.fellBehind = fellBehind;
        this.watch = watch;
    }

    boolean keepsUp() {
        return log.applied().index() + Consensus.MAX_LAG_ENTRIES >= leaderCommitIndex;
    }

    void onLeaderKnown() {
        isFailing = false;
    }

    void receive(AppendEntriesRequest request) {
        if (request.getTerm() >= log.term()) {
            watch.onHeard();
            leaderCommitIndex = request.getCommitIndex();
        }
        member.handle(request);
    }

    /** The library takes the request as a heartbeat, and commits up to it if the log matches. The answer is ours. */
    void receive(int from, InstallSnapshotRequest request) {
        if (request.getTerm() >= log.term()) {
            watch.onHeard();
        }
        member.handle(request);
        if (member.isStopped() || request.getTerm() != log.term()) {
            return;
        }
        long query = request.getQuerySequenceNumber();
        long flow = request.getFlowControlSequenceNumber();
        if (log.applied().index() >= request.getSnapshotIndex()) {
            send(
                    from,
                    RaftCodec.appended(member.self(), log.term(), log.applied().index(), query, flow));
        } else {
            leaderCommitIndex = Long.MAX_VALUE;
            send(from, RaftCodec.notAppended(member.self(), log.term(), 0, query, 0));
            fellBehind.accept(from);
        }
    }

    void receive(int from, Renewal request) {
        if (request.term() == log.term() && member.leader() == from) {
            watch.onHeard();
            member.noteLeaderHeard();
            member.transmit(from, new Renewal(member.self(), log.term(), true, request.number()), 0);
        }
    }

    void send(int to, AppendEntriesSuccessResponse response) {
        member.transmitWhenDurable(to, response);
        isFailing = false;
    }

    void send(int to, AppendEntriesFailureResponse response) {
        member.transmitWhenDurable(to, response);
        if (to == member.leader()) {
            failingSinceMs = isFailing ? failingSinceMs : loop.nowMs();
            isFailing = true;
            if (loop.nowMs() - failingSinceMs > MAX_FAILING_MS) {
                // This also covers a wiped follower, whose old match index the library never lowers.
                fellBehind.accept(to);
            }
        }
    }
}
