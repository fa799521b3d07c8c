package pay.tessaly.cluster.statemachine;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.route.Answer;

/** What a leader does with a caller's command. */
public sealed interface Decision {
    Decision COMMIT = new CommitAsSent();

    record CommitAsSent() implements Decision {}

    /** Commits this in its place, as one that spares the other replicas working out what the leader knows. */
    record CommitInstead(Encodable command) implements Decision {}

    /** Like {@link CommitInstead}. Once it is applied, the listener hears when it arrived, by {@code Loop.nowUs}. */
    record CommitTimed(Encodable command, LongConsumer listener) implements Decision {}

    /**
     * Commits nothing of its own, and answers once all that the leader has proposed until now is committed. That also proves that it
     * still led when the command came. If the term as leader ends first, the router takes the command to the next leader.
     */
    record AnswerOnceCommitted(Answer answer) implements Decision {}

    /** Commits nothing: it is refused, it is done already, or the leader will commit the same news later. */
    record AnswerNow(Answer answer) implements Decision {}

    static Decision commitUnless(@Nullable Answer answer) {
        return answer == null ? COMMIT : new AnswerNow(answer);
    }
}
