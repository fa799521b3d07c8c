package pay.tessaly.engine.part;

import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;

/**
 * What a shard's leader does for one {@link pay.tessaly.money.part.Part}, during one {@link Stint}. It is given the part's
 * commands and queries without their tag.
 */
public interface Duty {
    /** Payments come first: other duties rest while commits take this long. */
    long YIELD_AT_BACKLOG_MS = 100;

    /** See {@link pay.tessaly.cluster.statemachine.LeaderRole#admit}. */
    Decision admit(Decoder command);

    /** Called once the state has every write that was acknowledged before the query was sent. */
    void read(Decoder query, Consumer<Answer> reply);

    /** Called about ten times a second, once the shard is at its part's level. */
    void tick();

    void end();
}
