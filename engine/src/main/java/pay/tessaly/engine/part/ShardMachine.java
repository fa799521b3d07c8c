package pay.tessaly.engine.part;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.engine.gateway.KeyAges;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.ShardState;
import pay.tessaly.money.saga.Effect;
import pay.tessaly.money.saga.Reply;

/** The state machine of a checkout or ledger shard on one replica. While that leads, each command's effects are carried out. */
public final class ShardMachine implements StateMachine {
    private final ShardState state;
    private final Function<Leader, ShardLeader> leaders;
    private final KeyAges keyAges;
    private final Function<ShardState, ShardHistory.@Nullable Evictable> evictable;
    private Consumer<Effect> carryOut = _ -> {};

    public ShardMachine(
            ShardState state,
            KeyAges keyAges,
            Function<ShardState, ShardHistory.@Nullable Evictable> evictable,
            Function<Leader, ShardLeader> leaders) {
        this.evictable = evictable;
        this.state = state;
        this.keyAges = keyAges;
        this.leaders = leaders;
    }

    public ShardState state() {
        return state;
    }

    @Override
    public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
        Reply reply = state.apply(command, timeMs);
        state.effects().drain(carryOut);
        if (result != null) {
            reply.writeReply(result);
        }
    }

    @Override
    public void prefetch(Decoder commands, int most) {
        for (Part part : state.parts()) {
            part.prefetch(commands, most);
        }
    }

    @Override
    public void tick() {
        if (state.level().atLeast(FeatureLevel.V0_5)) {
            keyAges.refresh();
        }
    }

    @Override
    public void replace(StateMachine original) {
        if (original instanceof ShardMachine other) {
            keyAges.adopt(other.keyAges);
        }
    }

    @Override
    public void write(Encoder out) {
        state.write(out);
    }

    @Override
    public void load(Decoder image) {
        state.load(image);
    }

    /** The cluster's level may rise before this replica has applied the shard's. Until then its commands may not bring what they read. */
    @Override
    public ShardHistory.@Nullable Evictable evictable() {
        return state.level().atLeast(FeatureLevel.V0_7) ? evictable.apply(state) : null;
    }

    @Override
    public LeaderRole lead(Leader leader) {
        ShardLeader role = leaders.apply(leader);
        carryOut = role::carryOut;
        return role;
    }
}
