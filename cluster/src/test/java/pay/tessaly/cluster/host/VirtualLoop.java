package pay.tessaly.cluster.host;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.random.RandomGenerator;

/** A loop whose time passes only when a test says so. */
public final class VirtualLoop implements Loop {
    private record Task(long atMs, long number, Runnable work) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atMs).thenComparingLong(Task::number));
    private final RandomGenerator random = new Random(1);
    private long nowMs;
    private long wallErrorMs;
    private long scheduled;
    private boolean holdsHttp;

    public void runAll() {
        runBefore(Long.MAX_VALUE);
    }

    public void pass(long durationMs) {
        long untilMs = nowMs + durationMs;
        runBefore(untilMs);
        nowMs = untilMs;
    }

    /** Time passes, and no task runs. */
    public void stall(long durationMs) {
        nowMs += durationMs;
    }

    private void runBefore(long untilMs) {
        while (!tasks.isEmpty() && tasks.element().atMs < untilMs) {
            Task task = tasks.remove();
            nowMs = Math.max(nowMs, task.atMs);
            task.work.run();
        }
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
        return nowMs + wallErrorMs;
    }

    @Override
    public void serveHttp(boolean thenHold) {
        holdsHttp = thenHold;
    }

    public boolean holdsHttp() {
        return holdsHttp;
    }

    public void setWallErrorMs(long errorMs) {
        wallErrorMs = errorMs;
    }

    @Override
    public void schedule(long delayMs, Runnable work) {
        tasks.add(new Task(nowMs + delayMs, scheduled++, work));
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable work) {
        schedule(0, work);
    }
}
