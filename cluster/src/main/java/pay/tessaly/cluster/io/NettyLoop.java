package pay.tessaly.cluster.io;


import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.Queue;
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

    /** Netty reads no socket until its queue is empty, which on a busy reactor takes several milliseconds. A look costs about a microsecond. */
private static final long READ_PEERS_EVERY_NS = 250_000;

private final EventLoop loop;
private final Queue<Runnable> first = new ConcurrentLinkedQueue<>();
private final Runnable catchUp = this::catchUp;
private long peersReadAtNs;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

    private boolean hasWaited;
private long recentMs;
    private int recentUsesLeft;

    /** @param loop one of {@link ReactorIo#newLoops} */
    public NettyLoop(EventLoop loop) {
        this.loop = loop;
        loop.execute(() -> ReactorIo.beforeEachWait(this::onWait));
}

private void onWait() {
recentUsesLeft = 0;
hasWaited = true;
}

    @Override
    public void execute(Runnable task) {
        loop.execute(() -> run(task));
}

@Override
public void executeFirst(Runnable task) {

first.add(task);
loop.execute(catchUp);
}

private void run(Runnable task) {
catchUp();
Fatal.runOrHalt(task);
}

private void catchUp() {
long nowNs = System.nanoTime();
if (hasWaited || nowNs - peersReadAtNs >= READ_PEERS_EVERY_NS) {
if (!hasWaited) {
ReactorIo.servePeers();
}
hasWaited = false;
peersReadAtNs = nowNs;
}
for (Runnable task = first.poll(); task != null; task = first.poll()) {
Fatal.runOrHalt(task);
}
}

    @Override
    public void schedule(long delayMs, Runnable task) {
        loop.schedule(() -> run(task), delayMs, TimeUnit.MILLISECONDS);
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
