package pay.tessaly.server;

import java.util.Random;
import java.util.random.RandomGenerator;
import pay.tessaly.cluster.host.Loop;

/** Runs tasks at once and timers never. A test sets its clock. */
public final class SteppedLoop implements Loop {
    public long nowMs;

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public void schedule(long delayMs, Runnable task) {}

    @Override
    public long nowMs() {
        return nowMs;
    }

    @Override
    public long wallMs() {
        return nowMs;
    }

    @Override
    public RandomGenerator random() {
        return new Random(1);
    }
}
