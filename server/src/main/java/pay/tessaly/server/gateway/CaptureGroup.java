package pay.tessaly.server.gateway;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.Outcome;

/**
 * The captures of one checkout, on their first try. Their successes are committed together, since only the last lets
 * the checkout go on. Any other news ends the gathering. Nothing depends on it: a success that is lost is asked for again.
 */
final class CaptureGroup {
    private @Nullable Encoder successes;
    private int gathered;
    private int awaited;
    private boolean gathering = true;

    boolean isGathering() {
        return gathering;
    }

    void join() {
        awaited++;
    }

    /** Returns whether it was the last. */
    boolean add(Outcome success) {
        if (successes == null) {
            successes = new Encoder();
        }
        CheckoutCommand.Captured.writeLeg(success, successes);
        return ++gathered == awaited;
    }

    /** Ends the gathering, and gives what it has so far to be committed. */
    void release(String checkout, Consumer<Command> commit) {
        if (successes != null) {
            commit.accept(CheckoutCommand.Captured.of(checkout, gathered, successes));
        }
        successes = null;
        gathering = false;
    }
}
