package pay.tessaly.engine.gateway;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encoder;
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

    /** The captures of one checkout, on their first try. */
    static final class Group {
        private @Nullable Encoder successes;
        private int gathered;
        private int awaited;
        private boolean gathering = true;
    }

    private final Consumer<Command> commit;
    private Group latest = new Group();
    private String latestCheckout = "";

    CaptureGatherer(Consumer<Command> commit) {
        this.commit = commit;
    }

    /** A checkout's captures open one after the other, in one commit, so only the latest group can grow. */
    void opened(InFlightCall inFlightCall, OperationRef ref) {
        if (ref.kind() != OperationRef.Kind.CAPTURE || ref.attempt() > 1) {
            return;
        }
        if (!latestCheckout.equals(ref.owner())) {
            latest = new Group();
            latestCheckout = ref.owner();
        }
        latest.awaited++;
        inFlightCall.group = latest;
    }

    /** Returns false if the outcome can't wait for its siblings', and so is the caller's to commit. */
    boolean take(InFlightCall inFlightCall, Outcome outcome) {
        Group group = inFlightCall.group;
        if (group == null || !group.gathering || outcome.result() != Outcome.Result.SUCCEEDED) {
            return false;
        }
        if (!inFlightCall.isOver()) {
            inFlightCall.succeed();
            if (group.successes == null) {
                group.successes = new Encoder(USUAL_LEG_BYTES * group.awaited);
            }
            CheckoutCommand.Captured.writeLeg(outcome, group.successes);
            if (++group.gathered == group.awaited) {
                release(inFlightCall);
            }
        }
        return true;
    }

    /** Commits what this call's group has so far, and lets nothing more wait in it. */
    void release(InFlightCall inFlightCall) {
        Group group = inFlightCall.group;
        if (group == null) {
            return;
        }
        Encoder successes = group.successes;
        group.successes = null;
        group.gathering = false;
        if (successes != null) {
            commit.accept(CheckoutCommand.Captured.of(inFlightCall.owner(), group.gathered, successes));
        }
    }
}
