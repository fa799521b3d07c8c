package pay.tessaly.cluster.service;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.route.Answer;

/** The work that a service does only while its replica leads. */
public interface Tenure {
    /**
     * Why a caller's command shouldn't be committed now, or null to commit it. It must decode the command, and so throw
     * for a malformed one, which would stop every replica once it was committed.
     */
    @Nullable
    Answer refusal(Decoder command);

    /**
     * May add to the end of a command that is about to be queued, so that the other replicas needn't work out what the leader
     * knows. Commands commit in the order of these calls, and after all those of earlier tenures.
     */
    default void annotate(Decoder command, Encoder logged) {}

    /** Called once the state has every write that was acknowledged before the query was sent. */
    void read(Decoder query, Consumer<Answer> reply);

    /** Called about ten times a second. */
    void tick();

    void end();
}
