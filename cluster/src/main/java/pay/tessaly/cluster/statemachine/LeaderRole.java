package pay.tessaly.cluster.statemachine;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.route.Answer;

/** The work that a state machine does only while its replica leads. */
public interface LeaderRole {
    /**
     * Returns null to commit a caller's command. Otherwise it answers it: with a refusal, or because it will commit the same
     * news later. It must decode the command, and so throw for a malformed one, which would stop every replica once it was committed.
     *
     * @param logged the command as it will be logged. What is added to its end spares the other replicas working out what
     *     the leader knows. Commands commit in the order of these calls, and after all those of earlier terms as leader
     */
    @Nullable
    Answer screen(Decoder command, Encoder logged);

    /** Called once the state has every write that was acknowledged before the query was sent. */
    void read(Decoder query, Consumer<Answer> reply);

    /** For metrics: a batch waited so long to be proposed, and then took so long to commit. */
    default void committed(long waitedMs, long tookMs) {}

    /** Called about ten times a second. */
    void tick();

    void end();
}
