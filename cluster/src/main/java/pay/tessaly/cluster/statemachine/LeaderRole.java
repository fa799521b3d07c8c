package pay.tessaly.cluster.statemachine;

import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.route.Answer;

/** The work that a state machine does only while its replica leads. */
public interface LeaderRole {
    /**
     * Decides on a caller's command, and takes room for its work. It must decode the command, and so throw for a malformed one,
     * which would halt every replica once it was committed. Commands commit in the order of these calls, and after all those
     * of earlier terms as leader.
     */
    Decision admit(Decoder command);

    /** Called once the state has every write that was acknowledged before the query was sent. */
    void read(Decoder query, Consumer<Answer> reply);

    /** For metrics: a batch waited so long to be proposed, and then took so long to commit. It is applied next. */
    default void committed(long waitedMs, long tookUs) {}

    /** Called about ten times a second. */
    void tick();

    void end();
}
