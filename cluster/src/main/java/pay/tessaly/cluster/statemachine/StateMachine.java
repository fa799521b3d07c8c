package pay.tessaly.cluster.statemachine;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.placement.Shard;

/**
 * A shard's deterministic state machine. Its binary form is its image: all of its state that isn't in the history.
 * It lives on one reactor, but a follower's {@link #apply}, {@link #load} and {@code write} may run on another thread.
 */
public interface StateMachine extends Encodable {
    /** Makes an empty state machine. */
    @FunctionalInterface
    interface Factory {
        StateMachine create(Reactor reactor, Shard shard, ShardHistory history);
    }

    /** @param result where to write the answer, if someone is waiting for it here */
    void apply(Decoder command, long timeMs, @Nullable Encoder result);

    void load(Decoder image);

    /**
     * These commands come next, each behind its length. It may bring what so many of them need into the processor's cache. It changes
     * nothing, and fails on no command that can be applied.
     */
    default void prefetch(Decoder commands, int most) {}

    /** So that a quiet shard pays little for what its ticks do. */
    int ENTRIES_A_TICK = 32;

    /** Called on every replica as entries commit, ten times a second at most. It must not change the state. */
    default void tick() {}

    /** Which of the records so far may leave the local disks, or null if none may. No later command may read those without bringing them. */
    default ShardHistory.@Nullable Evictable evictable() {
        return null;
    }

    /** This one is a fresh copy of the other, and may keep what that has learnt beside its state. */
    default void replace(StateMachine original) {}

    /** This replica now leads, and has applied all that earlier leaders committed. */
    LeaderRole lead(Leader leader);
}
