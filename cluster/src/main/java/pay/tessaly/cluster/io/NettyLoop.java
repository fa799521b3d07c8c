package pay.tessaly.cluster.io;

import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import pay.tessaly.cluster.host.Loop;

/** A {@link Loop} on a Netty event loop, so that sockets and shards share their threads. */
public final class NettyLoop implements Loop {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int USES_OF_A_READING = 16;

    private final EventLoop loop;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

    private long recentMs;
    private int recentUsesLeft;

    /** @param loop one of {@link ReactorIo#newLoops} */
    public NettyLoop(EventLoop loop) {
        this.loop = loop;
        loop.execute(() -> ReactorIo.beforeEachWait(() -> recentUsesLeft = 0));
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(() -> Fatal.runOrHalt(task));
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        loop.schedule(() -> Fatal.runOrHalt(task), delayMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public void serveHttp(boolean thenHold) {
        ReactorIo.serveHttp(thenHold);
    }

    @Override
    public long nowMs() {
        return System.nanoTime() / 1_000_000;
    }

    @Override
    public long nowUs() {
        return System.nanoTime() / 1000;
    }

    @Override
    public long recentMs() {
        if (--recentUsesLeft < 0) {
            recentUsesLeft = USES_OF_A_READING;
            recentMs = nowMs();
        }
        return recentMs;
    }

    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }

    @Override
    public long cpuUs() {
        return THREADS.getCurrentThreadCpuTime() / 1000;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }
}
