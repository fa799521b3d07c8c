package pay.tessaly.engine.leader;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.money.saga.Effect;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.SagaStateMachine;

/** A {@link SagaStateMachine} as a replicated state machine. Its effects go to the term as leader, if this replica has one. */
public final class ReplicatedSagas implements StateMachine {
    private final SagaStateMachine sagas;
    private final Function<Leader, SagaLeader> leaderRoles;
    private final Effects effects = new Effects();
    private Consumer<Effect> carryOut = _ -> {};
    private @Nullable SagaLeader leaderRole;

    public ReplicatedSagas(SagaStateMachine sagas, Function<Leader, SagaLeader> leaderRoles) {
        this.sagas = sagas;
        this.leaderRoles = leaderRoles;
    }

    @Override
    public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
        Reply reply = sagas.apply(command, timeMs, effects());
        carryOutEffects();
        if (result != null) {
            reply.writeReply(result);
        }
    }

    public Effects effects() {
        return leaderRole == null || leaderRole.hasEnded() ? Effects.NONE : effects;
    }

    /** Follows each command, an extension's too. */
    public void carryOutEffects() {
        effects.drain(carryOut);
    }

    @Override
    public void upgrade(FeatureLevel level) {
        sagas.upgrade(level);
    }

    @Override
    public void write(Encoder out) {
        sagas.write(out);
    }

    @Override
    public void load(Decoder image) {
        sagas.load(image);
    }

    @Override
    public LeaderRole lead(Leader leader) {
        leaderRole = leaderRoles.apply(leader);
        carryOut = leaderRole::carryOut;
        return leaderRole;
    }
}
