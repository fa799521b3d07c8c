package pay.tessaly.cluster.host;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** A loop that hands each task to a guard when its turn has come. */
final class GuardedLoop implements Loop {
    private final Loop loop;
    private final Executor guard;

    GuardedLoop(Loop loop, Executor guard) {
        this.loop = loop;
        this.guard = guard;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(guarded(task));
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        loop.schedule(delayMs, guarded(task));
    }

    @Override
    public void every(long periodMs, Runnable task) {
        loop.every(periodMs, guarded(task));
    }

    private Runnable guarded(Runnable task) {
        return () -> guard.execute(task);
    }

    @Override
    public long nowMs() {
        return loop.nowMs();
    }

    @Override
    public long wallMs() {
        return loop.wallMs();
    }

    @Override
    public long mostMsSince(long thenWallMs) {
        return loop.mostMsSince(thenWallMs);
    }

    @Override
    public long nowUs() {
        return loop.nowUs();
    }

    @Override
    public long recentMs() {
        return loop.recentMs();
    }

    @Override
    public long cpuUs() {
        return loop.cpuUs();
    }

    @Override
    public RandomGenerator random() {
        return loop.random();
    }
}
