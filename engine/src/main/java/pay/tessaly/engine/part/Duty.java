package pay.tessaly.engine.part;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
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
    default Decision admit(Decoder command) {
        return Decision.commitUnless(screen(command, new Encoder()));
    }

    default @Nullable Answer screen(Decoder command, Encoder logged) {
        throw new UnsupportedOperationException();
    }

    /** Called once the state has every write that was acknowledged before the query was sent. */
    void read(Decoder query, Consumer<Answer> reply);

    /** Called about ten times a second. */
    void tick();

    void end();
}
