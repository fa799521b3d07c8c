package pay.tessaly.server.gateway;

import java.util.function.Consumer;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.Outcome;

/**
 * The captures of one checkout, on their first try. Their successes are committed together, since only the last lets
 * the checkout go on. Any other news ends the gathering. Nothing depends on it: a success that is lost is asked for again.
 */
final class CaptureGroup {
    final String checkout;
    private final Encoder successes = new Encoder();
    private int gathered;
    private int awaited;
    private boolean gathering = true;

    CaptureGroup(String checkout) {
        this.checkout = checkout;
    }

    boolean isGathering() {
        return gathering;
    }

    void join() {
        awaited++;
    }

    /** Returns whether it was the last. */
    boolean add(Outcome success) {
        CheckoutCommand.Captured.writeLeg(success, successes);
        return ++gathered == awaited;
    }

    /** Ends the gathering, and gives what it has so far to be committed. */
    void release(Consumer<Command> commit) {
        if (gathering && gathered > 0) {
            commit.accept(CheckoutCommand.Captured.of(checkout, gathered, successes));
        }
        gathering = false;
    }
}
