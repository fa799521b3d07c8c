package pay.tessaly.money.saga;

import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;

/** An input to a {@link SagaStateMachine}. Its binary form is what the Raft log stores, and starts with a tag that never changes. */
public interface Command extends Encodable {
    /** Both kinds of book take an outcome under this tag. */
    int SETTLE = 0;

    /** A shard below this level refuses the command, since some replica may be unable to read it. */
    default FeatureLevel since() {
        return FeatureLevel.V0_2;
    }

    static Command settle(Outcome outcome) {
        return out -> outcome.write(out.number(SETTLE));
    }
}
