package pay.tessaly.engine.gateway;

import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SpoiledKeys;

/** What a shard's books add to the proof that a call made nothing: whether it is wanted, whether it must be long, and how far it has got. */
record LongProofs(
        SpoiledKeys spoiled,
        Function<String, @Nullable Saga> sagas,
        Supplier<FeatureLevel> level,
        Leader leader,
        Loop loop) {
    /** Two leaders' clocks may be off in opposite directions. */
    private static final long CLOCKS_APART_MS = 2 * ClusterClock.TOLERANCE_MS;

    /** Below V0_6 no leader says which payouts are with the bank, and one this old most likely is. */
    private static final long LIKELY_WITH_BANK_MS = 120_000;

    boolean isWithBank(GatewayCall call) {
        return payoutOf(call.ref()) instanceof Payout payout
                && (level.get().atLeast(FeatureLevel.V0_6)
                        ? payout.isWithBank()
                        : loop.wallMs() - call.sinceMs() > LIKELY_WITH_BANK_MS);
    }

    /** The gateway has kept the call pending. */
    void saveWithBank(OperationRef ref) {
        if (level.get().atLeast(FeatureLevel.V0_6) && payoutOf(ref) instanceof Payout payout && !payout.isWithBank()) {
            leader.propose(new LedgerCommand.WithBank(ref));
        }
    }

    private @Nullable Saga payoutOf(OperationRef ref) {
        return ref.kind() == OperationRef.Kind.PAYOUT ? sagas.apply(Saga.key(ref.owner(), ref.part())) : null;
    }

    /**
     * Whether it gives money, and the gateway would do so for both this key and the next.
     * Without bounds any partial reversal counts: its key may be completed after a win, and would leave no room for the larger ones.
     */
    boolean fitsTwice(OperationRef ref, GatewayProfile profile) {
        return switch (ref.kind()) {
            case AUTHORIZATION, VOID, CAPTURE -> false;
            case REVERSAL ->
                !(sagas.apply(ref.owner()) instanceof Checkout checkout)
                        || (profile.promisesBounds()
                                ? checkout.fitsTwoReversals(ref.part())
                                : !checkout.reversesWhole(ref.part()));
            case REFUND, PAYOUT -> true;
        };
    }

    /** Gives the call's safety an answer to a copy that shows no operation, and saves the wait that this starts. */
    void onSent(OperationRef ref, CallSafety safety, GatewayResult answer, long nowMs) {
        safety.onSent(answer, nowMs).ifPresent(leftMs -> save(ref, SpoiledKeys.Cause.STORED_ERROR, leftMs));
        if (answer == GatewayResult.Nothing.REJECTED) {
            if (mayHaveLostKey(ref)) {
                safety.giveUpLostKey(nowMs);
            }
            safety.rejectionLeftMs(nowMs).ifPresent(leftMs -> save(ref, SpoiledKeys.Cause.REJECTED, leftMs));
        }
    }

    /** Below V0_7 it is saved as a proof that never ends, which an earlier release understands too. */
    void saveWaitForOperator(OperationRef ref) {
        if (spoiled.find(ref, loop.wallMs()) == null) {
            boolean isKnown = level.get().atLeast(SpoiledKeys.Cause.UNPROVABLE.since());
            save(ref, isKnown ? SpoiledKeys.Cause.UNPROVABLE : SpoiledKeys.Cause.STORED_ERROR, Integer.MAX_VALUE);
        }
    }

    private boolean mayHaveLostKey(OperationRef ref) {
        if (ref.kind() == OperationRef.Kind.REFUND) {
            return sagas.apply(Saga.key(ref.owner(), ref.part())) instanceof Refund refund && refund.mayHaveLostKey();
        }
        return sagas.apply(ref.owner()) instanceof Checkout checkout
                && checkout.steps().mayHaveLostKey(ref);
    }

    /** See {@link Saga#isOutdated}. */
    boolean isOutdated(OperationRef ref) {
        Saga saga =
                sagas.apply(ref.kind() == OperationRef.Kind.REFUND ? Saga.key(ref.owner(), ref.part()) : ref.owner());
        return saga != null && saga.isOutdated(ref);
    }

    /** This leader has stopped sending the call. */
    void save(OperationRef ref, SpoiledKeys.Cause cause, long leftMs) {
        if (level.get().atLeast(cause.since())) {
            leader.propose(SpoiledKeys.note(ref, cause, leftMs));
        }
    }

    /** Whether an operator's word on the call has yet to be committed, in a shard that can keep one. */
    boolean lacksWord(OperationRef ref) {
        return level.get().atLeast(SpoiledKeys.Cause.OPERATOR.since()) && !hasWord(ref);
    }

    boolean hasWord(OperationRef ref) {
        SpoiledKeys.Wait saved = spoiled.find(ref, loop.wallMs());
        return saved != null && saved.cause() == SpoiledKeys.Cause.OPERATOR;
    }

    /** Goes on with an earlier leader's proof, if it saved one. No such leader sends after {@code stoppedMs}. */
    void resume(OperationRef ref, CallSafety safety, long stoppedMs) {
        SpoiledKeys.Wait saved = spoiled.find(ref, loop.wallMs());
        if (saved != null) {
            long passedMs = Math.max(0, loop.wallMs() - saved.notedMs() - CLOCKS_APART_MS);
            long leftMs = saved.leftMs() - passedMs;
            switch (saved.cause()) {
                case STORED_ERROR -> safety.resumeProof(leftMs, stoppedMs);
                case REJECTED -> safety.resumeRejection(leftMs, stoppedMs);
                case UNPROVABLE -> safety.resumeWaitForOperator(passedMs);
                case OPERATOR -> safety.failByOperator();
                case REPLAYED -> throw new IllegalStateException("a replayed error is no wait");
            }
        }
    }
}
