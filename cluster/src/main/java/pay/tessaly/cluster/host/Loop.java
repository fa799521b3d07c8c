package pay.tessaly.cluster.host;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** One thread that never blocks, with its clocks and randomness. Only {@link #execute} may be called from others. */
public interface Loop extends Executor {
    /** A clock that never jumps, and means nothing on another node. */
    long nowMs();

    /** The same clock, as finely as the machine tells it. It is for traces. */
    default long nowUs() {
        return nowMs() * 1000;
    }

    /**
     * What {@link #nowMs} gave a few calls ago, and since the loop last slept. It costs next to nothing, and is for meters and
     * timeouts. It misses a freeze of the process, so no lease may rest on it.
     */
    default long recentMs() {
        return nowMs();
    }

    /** The time of day. It may jump, so it is for showing and for timeouts, never for safety. */
    long wallMs();

    /** The most time that may have passed since that time of day. */
    default long mostMsSince(long thenWallMs) {
        return wallMs() - thenWallMs;
    }

    /** The CPU time that the loop's thread has used. It is dear to read, so read it at most once a tick. */
    long cpuUs();

    void schedule(long delayMs, Runnable task);

    RandomGenerator random();

    /**
     * Takes in what clients and the gateway have sent. With {@code thenHold}, whatever more they send waits for the next call,
     * and a front reactor whose node is full lets some such calls pass.
     * Other nodes' packets never wait. A loop without sockets does nothing.
     */
    default void serveHttp(boolean thenHold) {}

    default void every(long periodMs, Runnable task) {
        schedule(periodMs, () -> {
            task.run();
            every(periodMs, task);
        });
    }
}
