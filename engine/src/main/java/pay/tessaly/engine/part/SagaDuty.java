package pay.tessaly.engine.part;

import pay.tessaly.money.saga.Effect;

/** The duty for a shard's sagas, which also acts on what any part's commands have changed of them. */
public interface SagaDuty extends Duty {
    void carryOut(Effect.OnSagas effect);

    /** See {@link pay.tessaly.cluster.statemachine.LeaderRole#committed}. */
    void committed(long waitedMs, long tookMs);
}
