package pay.tessaly.engine.gateway;

import java.util.function.Consumer;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/**
 * Commits the successes of a checkout's captures together, since only the last lets the checkout go on. Any other news
 * ends the gathering. Nothing depends on it: a success that is lost is asked for again.
 */
final class CaptureGatherer {
    /** A seller's id and an operation's. */
    private static final int USUAL_LEG_BYTES = 80;

    private static final int FIRST_ATTEMPT = 1;

    private final CallTable open;
    private final Consumer<Command> commit;

    CaptureGatherer(CallTable open, Consumer<Command> commit) {
        this.open = open;
        this.commit = commit;
    }

    /** A checkout's captures all open in one task, so none is answered before the last has joined. */
    void opened(InFlightCall inFlightCall, OperationRef ref) {
        inFlightCall.isGathered = ref.kind() == OperationRef.Kind.CAPTURE && ref.attempt() == FIRST_ATTEMPT;
    }

    /** Returns false if the outcome can't wait for its siblings', and so is the caller's to commit. */
    boolean take(InFlightCall inFlightCall, Outcome outcome) {
        if (!inFlightCall.isGathered || outcome.result() != Outcome.Result.SUCCEEDED) {
            return false;
        }
        if (!inFlightCall.isOver()) {
            inFlightCall.succeed(Text.of(outcome.operation()));
            if (!open.awaitsSiblingOf(inFlightCall)) {
                release(inFlightCall);
            }
        }
        return true;
    }

    /** Commits the successes that wait with this open call, and lets no more wait. */
    void release(InFlightCall inFlightCall) {
        if (!inFlightCall.isGathered) {
            return;
        }
        var siblings = open.gatheredWith(inFlightCall);
        Encoder successes = new Encoder(USUAL_LEG_BYTES * siblings.size());
        int count = 0;
        for (InFlightCall each : siblings) {
            each.isGathered = false;
            if (each.success != null) {
                CheckoutCommand.Captured.writeLeg(each.partText(), FIRST_ATTEMPT, each.success, successes);
                count++;
            }
        }
        if (count > 0) {
            commit.accept(CheckoutCommand.Captured.of(inFlightCall.owner(), count, successes));
        }
    }
}
