package pay.tessaly.daemon.rehearsal;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.io.NettyLoop;
import pay.tessaly.cluster.io.ReactorIo;
import pay.tessaly.cluster.io.ScratchThreads;

/** Plays a sale on a {@link ScratchCluster}, so that this JVM compiles a node's code before real payments need it. */
final class Rehearsal {
    /** The compiler has settled by then. */
    static final int CHECKOUTS = 30_000;

    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
    static final Duration POLL = Duration.ofMillis(100);

    private Rehearsal() {}

    /**
     * Returns whether it was played to its end.
     *
     * @param whyStop asked again and again. Empty lets it go on
     */
    static boolean play(int checkouts, Supplier<String> whyStop) {
        long startNs = System.nanoTime();
        var threads = new ScratchThreads("rehearsal");
        var sold = new AtomicInteger();
        EventLoopGroup group = ReactorIo.newLoops("rehearsal", 1);
        // The loop's thread starts on first use, and so from this one.
        Thread setUp = threads.start(() -> {
            var cluster = new ScratchCluster(group, ScratchSale.WEATHER);
            var loop = new NettyLoop(group.next());
            loop.execute(new ScratchSale(cluster, loop, sold)::start);
        });
        String why = "";
        while (threads.failure() == null && (setUp.isAlive() || (why.isEmpty() && sold.get() < checkouts))) {
            LockSupport.parkNanos(POLL.toNanos());
            why = why.isEmpty() ? whyStop.get() : why;
        }
        Throwable failure = threads.failure();
        group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        long tookS = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs);
        if (failure != null) {
            LOG.warn("the rehearsal has failed, which only leaves this node's code cold", failure);
        } else if (why.isEmpty()) {
            LOG.info("the rehearsal has ended after {} s, and this node's code is warm", tookS);
        } else {
            LOG.info("the rehearsal stops after {} s and {} checkouts, since {}", tookS, sold.get(), why);
        }
        return failure == null && why.isEmpty();
    }
}
