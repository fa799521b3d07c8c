package pay.tessaly.engine.gateway;

import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SpoiledKeys;

/** What a shard's books add to the proof that a refund's or payout's key is dead: whether it must be long, and how far it has got. */
record LongProofs(
        SpoiledKeys spoiled,
        Function<String, @Nullable Saga> sagas,
        Supplier<FeatureLevel> level,
        Leader leader,
        Loop loop) {
    /** Two leaders' clocks may be off in opposite directions. */
    private static final long CLOCKS_APART_MS = 2 * ClusterClock.TOLERANCE_MS;

    boolean isWholeReversal(OperationRef ref) {
        return ref.kind() == OperationRef.Kind.REVERSAL
                && sagas.apply(ref.owner()) instanceof Checkout checkout
                && checkout.reversesWhole(ref.part());
    }

    /** This leader has stopped sending the call. */
    void save(OperationRef ref, long leftMs) {
        if (level.get().atLeast(FeatureLevel.V0_3)) {
            leader.propose(SpoiledKeys.note(ref, leftMs));
        }
    }

    /** Goes on with an earlier leader's proof, if it saved one. */
    void resume(OperationRef ref, CallSafety safety) {
        SpoiledKeys.Wait saved = spoiled.find(ref, loop.wallMs());
        if (saved != null) {
            long passedMs = Math.max(0, loop.wallMs() - saved.notedMs() - CLOCKS_APART_MS);
            safety.resumeProof(saved.leftMs() - passedMs, loop.nowMs());
        }
    }
}
