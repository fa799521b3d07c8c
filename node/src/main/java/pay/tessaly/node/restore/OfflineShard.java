package pay.tessaly.node.restore;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.money.part.ShardState;
import pay.tessaly.node.ShardStates;

/** A shard's state as a follower's state machine, which answers nobody and never leads. */
record OfflineShard(ShardState state) implements StateMachine {
    @Override
    public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
        state.apply(command, timeMs);
    }

    @Override
    public void write(Encoder out) {
        state.write(out);
    }

    @Override
    public void load(Decoder image) {
        state.load(image);
    }

    @Override
    public LeaderRole lead(Leader leader) {
        throw new UnsupportedOperationException();
    }

    @Override
    public ShardHistory.@Nullable Evictable evictable() {
        return ShardStates.evictable(state);
    }
}
