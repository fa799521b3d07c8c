package pay.tessaly.cluster.io;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.util.Collections;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A reactor's sockets, in two epoll sets: one of them all, and one of its peers' alone. While it waits on the second, what
 * clients and the gateway send gathers in the kernel, and wakes nobody.
 */
public final class ReactorIo implements IoHandler {
    private static final ThreadLocal<ReactorIo> OF_THREAD = new ThreadLocal<>();

    /** Netty shows a handler no channel, but only its {@link Channel#unsafe}, as the handle. */
    private static final Set<Object> OF_PEERS =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private final IoHandler all;
    private final IoHandler peers;
    private Runnable beforeWait = () -> {};
    private final LongTurns turns = new LongTurns();
    private final ReadPace pace = new ReadPace(System.nanoTime());

    /** A front reactor's is that of its shard reactor. */
    private @Nullable ReadPace followedPace;

    private long servedHttpNs = System.nanoTime();
    private boolean holdsHttp;

    private ReactorIo(ThreadAwareExecutor loop) {
        all = EpollIoHandler.newFactory().newHandler(loop);
        peers = EpollIoHandler.newFactory().newHandler(loop);
    }

    public static EventLoopGroup newLoops(String name, int count) {
        return new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory(name), ReactorIo::new);
    }

    /** See {@link ReadPace}. Both are loops of {@link #newLoops}. */
    public static void paceBy(EventLoop shardReactor, EventLoop front) {
        shardReactor.execute(() -> {
            ReadPace pace = ofThread().pace;
            front.execute(() -> ofThread().followedPace = pace);
        });
    }

    private static ReactorIo ofThread() {
        return Objects.requireNonNull(OF_THREAD.get());
    }

    /** The channel, which must not have started to read, will never be held. */
    static <T extends Channel> T ofPeer(T channel) {
        OF_PEERS.add(channel.unsafe());
        return channel;
    }

    /** See {@link pay.tessaly.cluster.host.Loop#serveHttp}. It acts on the calling reactor. */
    static void serveHttp(boolean thenHold) {
        ReactorIo io = ofThread();
        io.holdsHttp = thenHold;
        long nowNs = System.nanoTime();
        io.pace.onShardTick(nowNs);
        if (!thenHold || io.followedPace == null || io.followedPace.isDue(io.servedHttpNs, nowNs)) {
            io.servedHttpNs = nowNs;
            io.all.run(new NoWait());
        }
    }

    /** It acts on the calling reactor. */
    static void beforeEachWait(Runnable task) {
        ofThread().beforeWait = task;
    }

    @Override
    public void initialize() {
        OF_THREAD.set(this);
        if (ScratchThreads.current() == null) {
            turns.start();
        }
        all.initialize();
        peers.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
        turns.turnBegins();
        beforeWait.run();
        return (holdsHttp ? peers : all).run(context);
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new Registration(handle);
    }

    /** Only the set that is waited on makes a system call. */
    @Override
    public void wakeup() {
        all.wakeup();
        peers.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return all.isCompatible(type);
    }

    @Override
    public void prepareToDestroy() {
        all.prepareToDestroy();
    }

    @Override
    public void destroy() {
        turns.stop();
        all.destroy();
        peers.destroy();
    }

    private final class Registration implements IoRegistration {
        private final IoHandle handle;
        private final IoRegistration inAll;
        private final IoRegistration inPeers;

        Registration(IoHandle handle) throws Exception {
            this.handle = handle;
            inAll = all.register(handle);
            inPeers = peers.register(handle);
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals")
        public <T> T attachment() {
            return inAll.attachment();
        }

        @Override
        public long submit(IoOps ops) {
            // A socket enters a set only when it first asks for events there.
            if (OF_PEERS.contains(handle)) {
                inPeers.submit(ops);
            }
            return inAll.submit(ops);
        }

        @Override
        public boolean isValid() {
            return inAll.isValid();
        }

        @Override
        public boolean cancel() {
            inPeers.cancel();
            return inAll.cancel();
        }
    }

    private record NoWait() implements IoHandlerContext {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return 0;
        }
    }
}
