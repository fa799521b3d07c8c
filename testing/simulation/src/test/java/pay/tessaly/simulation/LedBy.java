package pay.tessaly.simulation;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.StateMachine;

/** A state machine that a test starts leading in its own way. */
public record LedBy(StateMachine real, Function<Leader, LeaderRole> start) implements StateMachine {
    @Override
    public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
        real.apply(command, timeMs, result);
    }

    @Override
    public void write(Encoder out) {
        real.write(out);
    }

    @Override
    public void load(Decoder image) {
        real.load(image);
    }

    @Override
    public ShardHistory.@Nullable Evictable evictable() {
        return real.evictable();
    }

    @Override
    public LeaderRole lead(Leader leader) {

        return start.apply(leader);
    }
}
