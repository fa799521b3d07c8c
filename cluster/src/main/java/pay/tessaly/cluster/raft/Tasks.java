package pay.tessaly.cluster.raft;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import pay.tessaly.cluster.host.Loop;

/** Runs MicroRaft's tasks on a loop, with a clock ten times as fast, because its heartbeats are set in whole seconds. */
final class Tasks extends Clock implements RaftNodeExecutor {
    static final int SPEED_UP = 10;

    /** The library takes time 0 to mean long ago. */
    private static final long FIRST_MS = 1_000_000;

    /** For so long after a leader is lost, a pre-vote is soon repeated: the other follower is just about to agree. */
    private static final long HURRY_MS = 400;

    private static final long HURRIED_PRE_VOTE_MS = 20;

    private final Loop loop;
    private final LongSupplier loyalForMs;
    private final Consumer<Runnable> electionTimeouts;
    private long startedMs;
    private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
    private boolean running;
    private boolean stopped;

    /** @param electionTimeouts is given the task that starts a candidate's next term, and decides when that is due */
    Tasks(Loop loop, LongSupplier loyalForMs, Consumer<Runnable> electionTimeouts) {
        this.loyalForMs = loyalForMs;
        this.loop = loop;
        this.electionTimeouts = electionTimeouts;
        startedMs = loop.nowMs();
    }

    /** Runs the task now, or right after the one that is running. */
    @Override
    public void execute(Runnable task) {
        queue.add(task);
        if (running) {
            return;
        }
        running = true;
        try {
            while (!queue.isEmpty() && !stopped) {
                queue.remove().run();
            }
        } catch (RuntimeException | Error failure) {
            fail(failure);
        }
        queue.clear();
        running = false;
    }

    @Override
    public void submit(Runnable task) {
        execute(task);
    }

    /** The jitter keeps two replicas from standing at the same moment again and again. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (task instanceof LeaderElectionTimeoutTask) {
            electionTimeouts.accept(() -> execute(task));
            return;
        }
        long leftMs = loyalForMs.getAsLong();
        long delayMs = task instanceof PreVoteTimeoutTask && leftMs <= 0 && leftMs > -HURRY_MS
                ? HURRIED_PRE_VOTE_MS
                : unit.toMillis(delay) / SPEED_UP;
        delayMs += loop.random().nextLong(delayMs / 4 + 1);
        // A follower looks just as its leader's time runs out, not up to a period later.
        loop.schedule(
                task instanceof HeartbeatTask && leftMs >= 0 ? Math.min(delayMs, leftMs + 1) : delayMs,
                () -> execute(task));
    }

    /** The library logs and ignores what its callbacks throw, so a failure is thrown again outside it. */
    void fail(Throwable failure) {
        stop();
        loop.execute(() -> {
            throw new IllegalStateException("a replica failed", failure);
        });
    }

    /** Puts the library's clock forward. */
    void skip(long durationMs) {
        startedMs -= durationMs;
    }

    void stop() {
        stopped = true;
    }

    boolean isStopped() {
        return stopped;
    }

    @Override
    public long millis() {
        return FIRST_MS + (loop.nowMs() - startedMs) * SPEED_UP;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
        return this;
    }
}
