package pay.tessaly.cluster.host;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Runs small tasks at once, on the calling loop, until one turn has had too many. The rest wait in order for the next turns. It is for
 * what comes from outside one by one, such as the answers of a gateway that is back, and unlike {@link Slices} it reads no clock for each task.
 * A steady flow that is larger gets its {@link TurnShare}.
 */
public final class Bursts implements Executor {
    /** Several times what the busiest sale brings a loop in a turn. */
    static final int MOST_A_TURN = 2048;

    /** Only after so many does it set a timer, by which it knows that the turn is over. */
    private static final int WATCHED_FROM = MOST_A_TURN / 4;

    private final Slices.Timer timer;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private final TurnShare share;
    private int taken;

    public Bursts(Slices.Timer timer, LongSupplier clockUs) {
        this.timer = timer;
        share = new TurnShare(clockUs);
    }

    @Override
    public void execute(Runnable task) {
        if (taken < MOST_A_TURN && waiting.isEmpty()) {
            run(task);
        } else {
            waiting.add(task);
        }
    }

    private void run(Runnable task) {
        if (++taken == WATCHED_FROM) {
            share.begin();
            timer.schedule(0, this::nextTurn);
        }
        task.run();
    }

    private void nextTurn() {
        share.use(() -> !waiting.isEmpty(), () -> waiting.remove().run());
        taken = 0;
        while (taken < MOST_A_TURN && !waiting.isEmpty()) {
            run(waiting.remove());
        }
    }
}
