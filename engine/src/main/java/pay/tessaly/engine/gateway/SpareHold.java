package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;

/**
 * Releases one hold that its checkout doesn't use: it voids the hold, and then refunds any {@link EarlyCaptures early
 * capture} of it. Neither a void nor the refund of a whole capture can move money twice, so nothing need be saved.
 */
final class SpareHold {
    private static final String REASON = "spare_hold";

    /** After that the capture stays a break. An earlier leader's refund, under a forgotten key, would decline them all. */
    private static final int MAX_REFUND_KEYS = 20;

    private final CallDispatcher dispatcher;
    private final String hold;
    private boolean voided;
    private int leg;
    private int attempt = 1;
    private boolean busy;
    private boolean released;

    SpareHold(CallDispatcher dispatcher, String hold) {
        this.dispatcher = dispatcher;
        this.hold = hold;
    }

    boolean isReleased() {
        return released;
    }

    /** Goes on until an answer brings no progress. Until the checkout is final, it may yet count a capture as its own. */
    void proceed(Checkout checkout) {
        if (busy) {
            return;
        }
        if (!voided) {
            undo(checkout, Kind.VOID, hold, 0, () -> voided = true);
        } else if (checkout.order().manualCapture() || leg == checkout.order().legCount()) {
            released = true;
        } else if (checkout.isFinal()) {
            GatewayCall capture = checkout.steps().firstCapture(leg, hold, 0);
            ask(gateway()::lookUp, capture, found -> onCapture(checkout, capture, found));
        }
    }

    private void onCapture(Checkout checkout, GatewayCall capture, GatewayResult found) {
        if (found instanceof GatewayResult.Decided(boolean succeeded, String operation, String _, long _)
                && succeeded
                && !operation.equals(checkout.steps().capture(leg).operation())
                && attempt <= MAX_REFUND_KEYS) {
            undo(checkout, Kind.REVERSAL, operation, capture.amount(), () -> leg++);
        } else if (found instanceof GatewayResult.Decided
                || found == GatewayResult.Nothing.NOT_FOUND
                || found == GatewayResult.Nothing.REFERENCE_TAKEN) {
            leg++;
            attempt = 1;
            proceed(checkout);
        }
    }

    /** A key is kept until it fails, so that a replay shows what became of a pending operation. */
    private void undo(Checkout checkout, Kind kind, String subject, long amount, Runnable onSuccess) {
        String name = "spare-" + UUID.nameUUIDFromBytes(subject.getBytes(UTF_8));
        var ref = new OperationRef(kind, checkout.key(), name, attempt);
        var call = new GatewayCall(ref, 0, amount, checkout.order().currency(), subject, REASON);
        ask(gateway()::send, call, answer -> {
            if (answer instanceof GatewayResult.Decided decided && decided.succeeded()) {
                attempt = 1;
                onSuccess.run();
                proceed(checkout);
            } else if (answer instanceof GatewayResult.Decided || answer == GatewayResult.Nothing.KEY_SPOILED) {
                attempt++;
            }
        });
    }

    private void ask(
            BiConsumer<GatewayCall, Consumer<GatewayResult>> request, GatewayCall call, Consumer<GatewayResult> then) {
        long askedMs = dispatcher.loop().nowMs();
        busy = true;
        request.accept(call, answer -> {
            busy = false;
            dispatcher.scheduler().observeUnqueued(answer, askedMs);
            if (dispatcher.mayCall()) {
                then.accept(answer);
            }
        });
    }

    private Gateway gateway() {
        return dispatcher.scheduler().gateway();
    }
}
