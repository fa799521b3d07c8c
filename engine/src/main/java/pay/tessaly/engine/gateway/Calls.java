package pay.tessaly.engine.gateway;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;

/**
 * Where a leader takes its sagas' calls. That is {@link Direct}, unless the cluster was restored from a backup: then something
 * must first find out what the lost cluster did, and may hold calls and requests back meanwhile.
 */
public interface Calls {
    /** Straight to the dispatcher. It holds nothing back. */
    record Direct(CallDispatcher dispatcher) implements Calls {
        @Override
        public void start(GatewayCall call) {
            dispatcher.start(call);
        }

        @Override
        public void resume(GatewayCall call) {
            dispatcher.resume(call);
        }

        @Override
        public void inherit(GatewayCall call) {
            dispatcher.inherit(call);
        }
    }

    /** Takes on a call that has just been committed. */
    void start(GatewayCall call);

    /** Takes on a capture that has just been committed, and that an earlier leader may have sent early. */
    void resume(GatewayCall call);

    /** Takes on a call that was open when this term as leader began. */
    void inherit(GatewayCall call);

    default void outdated(OperationRef ref) {}

    default void settled(OperationRef ref) {}

    default void changed(Saga saga) {}

    default void tick() {}

    default void end() {}

    /** Whether a lost cluster may have sent copies that no leader of this one knows of. */
    default boolean followsLostCluster() {
        return false;
    }

    /** Whether payments that the gateway has shown get past the pause. None can be sent meanwhile. */
    default boolean isReplaying() {
        return false;
    }

    /** Whether a lost cluster may have taken the checkout further. It is then being looked up, and nothing may change it. */
    default boolean isLookingUp(String checkout) {
        return false;
    }

    /** The answer to a client's command that mustn't be committed now, or null. */
    default @Nullable Answer refusal(CheckoutCommand command) {
        return null;
    }

    /** The answer to a client's payout that could read as paid although a lost cluster saw it come back, or null. */
    default @Nullable Answer refusal(LedgerCommand.PayOut asked) {
        return null;
    }

    /** The answer to a call that is judged by this checkout's state, or null if that can be trusted. */
    default @Nullable Answer refusalUnlessKnown(String checkout) {
        return null;
    }
}
