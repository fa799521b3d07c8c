package pay.tessaly.engine.part;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.trace.Tracer;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Effect;

/** The duty for a shard's sagas, which also acts on what any part's commands have changed of them. */
public interface SagaDuty extends Duty {
    /** Null unless the shard may have lost commits, and must refuse this command for any of its parts. The command stays unread. */
    @Nullable
    Answer lossAgainstCommand(PartTag tag, Decoder command);

    @Nullable
    Answer lossAgainstQuery(PartTag tag, Decoder query);

    void carryOut(Effect.OnSagas effect);

    /** See {@link pay.tessaly.cluster.statemachine.LeaderRole#committed}. */
    void committed(long waitedMs, long tookUs);

    Tracer tracer();
}
