package pay.tessaly.cluster.raft;

import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.store.LogPosition;

/**
 * Lets a leader have several appends on their way to one follower, where the library allows one. A new entry is sent ahead
 * of the library. When the library comes to send it, its request is withheld, and the answer to ours is given as the answer
 * to that. Repeats after a silence, and all that follows a refusal, are left to the library.
 *
 * <p>No safety rests on this. What goes ahead is an ordinary append from the leader's log, and of an answer only the number
 * for flow control is changed. So to Raft it is a network that sometimes delivers early and sometimes loses.
 */
final class AppendPipeline {
    /** Where the follower's log ends once all that was sent has arrived. Null if that is in doubt. */
    private @Nullable LogPosition sent;

    private long aheadUpTo;
    private @Nullable AppendEntriesRequest withheld;

    boolean hasSentUpTo(LogPosition last) {
        return last.equals(sent);
    }

    void onSentAhead(LogPosition entry) {
        sent = entry;
        aheadUpTo = entry.index();
    }

    /**
     * The follower has the whole log, perhaps by an append that this class never saw. Without this, no confirmation
     * would go to it before the next heartbeat.
     */
    void onCaughtUp(LogPosition last) {
        sent = last;
    }

    /** Returns whether the library's request must be sent. */
    boolean admit(AppendEntriesRequest request, boolean followsAnswer) {
        LogPosition end = RaftCodec.end(request);
        boolean isSent = sent != null && end.index() <= sent.index();
        withheld = isSent && followsAnswer && request.getPreviousLogIndex() < aheadUpTo ? request : null;
        sent = isSent ? sent : end;
        return withheld == null;
    }

    /** The answer as the library must see it. */
    AppendEntriesSuccessResponse onAppended(AppendEntriesSuccessResponse answer) {
        AppendEntriesRequest request = withheld;
        if (request == null || answer.getLastLogIndex() <= request.getPreviousLogIndex()) {
            return answer;
        }
        withheld = null;
        return RaftCodec.appended(
                answer.getSender(),
                answer.getTerm(),
                answer.getLastLogIndex(),
                answer.getQuerySequenceNumber(),
                request.getFlowControlSequenceNumber());
    }

    /** Forgets what was sent. Returns the request that the library waits for an answer to, if that never left. */
    @Nullable
    AppendEntriesRequest reset() {
        AppendEntriesRequest request = withheld;
        withheld = null;
        sent = null;
        aheadUpTo = 0;
        return request;
    }
}
