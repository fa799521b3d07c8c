package pay.tessaly.engine.gateway;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.Response;

/**
 * Sends copies of a read until one is answered. After a restart, clients are refused until some five requests for the feed have been answered
 * in a row, so each one that a brownout loses, fails or slows would prolong the outage by seconds.
 */
final class HedgedRequest {
    /** The pauses between copies double, from the first to the last. */
    private static final long FIRST_PAUSE_MS = 200;

    private static final long LAST_PAUSE_MS = 1600;

    private final Consumer<Consumer<Response>> copy;
    private final HttpSettlements.Timer timer;
    private final BooleanSupplier isUrgent;
    private final Consumer<Response> then;
    private @Nullable Response failure;
    private int unanswered;
    private boolean mayCopy = true;
    private boolean isOver;

    private HedgedRequest(
            Consumer<Consumer<Response>> copy,
            HttpSettlements.Timer timer,
            BooleanSupplier isUrgent,
            Consumer<Response> then) {
        this.copy = copy;
        this.timer = timer;
        this.isUrgent = isUrgent;
        this.then = then;
    }

    /** @param then gets the first 200, or else the last failure */
    static void send(
            Consumer<Consumer<Response>> copy,
            HttpSettlements.Timer timer,
            BooleanSupplier isUrgent,
            Consumer<Response> then) {
        if (isUrgent.getAsBoolean()) {
            new HedgedRequest(copy, timer, isUrgent, then).sendCopy(FIRST_PAUSE_MS);
        } else {
            copy.accept(then);
        }
    }

    private void sendCopy(long pauseMs) {
        if (isOver || !mayCopy || !isUrgent.getAsBoolean()) {
            mayCopy = false;
            endIfFailed();
            return;
        }
        mayCopy = pauseMs <= LAST_PAUSE_MS;
        if (mayCopy) {
            timer.schedule(pauseMs, () -> sendCopy(2 * pauseMs));
        }
        unanswered++;
        copy.accept(this::take);
    }

    private void take(Response answer) {
        unanswered--;
        if (answer.status() == 200) {
            end(answer);
        } else {
            failure = answer;
            // More copies would only fight over a rate limit.
            mayCopy &= answer.status() != 429;
            endIfFailed();
        }
    }

    private void endIfFailed() {
        if (failure != null && unanswered == 0 && !mayCopy) {
            end(failure);
        }
    }

    private void end(Response answer) {
        if (!isOver) {
            isOver = true;
            then.accept(answer);
        }
    }
}
