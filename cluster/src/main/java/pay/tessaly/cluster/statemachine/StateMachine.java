package pay.tessaly.cluster.statemachine;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.placement.Shard;

/**
 * A shard's deterministic state machine. Its binary form is its image: all of its state that isn't in the history.
 * It lives on one reactor.
 */
public interface StateMachine extends Encodable {
    /** Makes an empty state machine. */
    @FunctionalInterface
    interface Factory {
        StateMachine create(Reactor reactor, Shard shard, ShardHistory history);
    }

    /** @param result where to write the answer, if someone is waiting for it here */
    void apply(Decoder command, long timeMs, @Nullable Encoder result);

    /**
     * The shard's feature level has risen, between two commands. For an image of that level it is called on the empty
     * state machine, before {@link #load}.
     */
    default void upgrade(FeatureLevel level) {}

    void load(Decoder image);

    /** This replica now leads, has applied all that earlier leaders committed, and is at {@link FeatureLevel#FLOOR} or above. */
    LeaderRole lead(Leader leader);

    /** Comes before {@link #lead} while the shard is below that level, and serves nobody. */
    default OldWork finishOldWork(Leader leader) {
        return OldWork.NONE;
    }
}
