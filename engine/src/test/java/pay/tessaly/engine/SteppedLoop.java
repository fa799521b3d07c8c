package pay.tessaly.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import pay.tessaly.cluster.host.Loop;

/** Runs tasks at once and timers only when a test says so. The test sets its clock. */
public final class SteppedLoop implements Loop {
    private final List<Runnable> timers = new ArrayList<>();
    public long nowMs;

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        timers.add(task);
    }

    /** Runs those that are set now, due or not. */
    public void runTimers() {
        List<Runnable> set = List.copyOf(timers);
        timers.clear();
        set.forEach(Runnable::run);
    }

    @Override
    public long nowMs() {
        return nowMs;
    }

    @Override
    public long cpuUs() {
        return 0;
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
