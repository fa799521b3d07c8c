package pay.tessaly.cluster.io;

import io.netty.channel.Channel;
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
import java.util.EnumMap;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * A reactor's sockets, in epoll sets: one of them all, and one for each {@link Kind}. While it waits on its peers' set, what
 * clients and the gateway send gathers in the kernel, and wakes nobody.
 */
public final class ReactorIo implements IoHandler {
    private enum Kind {
        PEER,
        GATEWAY,
        OTHER
    }

    /**
     * A connection holds a thousand calls, so a busy node has dozens, and each brings a few answers in a tick. Reading one costs
     * more than its answers do. Once so many have answers together, they are read at every second tick.
     */
    static final int MANY_GATEWAY_SOCKETS = 8;

    private static final ThreadLocal<ReactorIo> OF_THREAD = new ThreadLocal<>();

    /** Netty shows a handler no channel, but only its {@link Channel#unsafe}, as the handle. */
    private static final Map<Object, Kind> KINDS = Collections.synchronizedMap(new WeakHashMap<>());

    private final IoHandler all;
    private final Map<Kind, IoHandler> byKind = new EnumMap<>(Kind.class);
    private Runnable beforeWait = () -> {};
    private boolean holdsHttp;
    private boolean skipsGateways;

    private ReactorIo(ThreadAwareExecutor loop) {
        all = EpollIoHandler.newFactory().newHandler(loop);
        for (Kind kind : Kind.values()) {
            byKind.put(kind, EpollIoHandler.newFactory().newHandler(loop));
        }
    }

    private IoHandler setOf(Kind kind) {
        return Objects.requireNonNull(byKind.get(kind));
    }

    public static EventLoopGroup newLoops(String name, int count) {
        return new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory(name), ReactorIo::new);
    }

    /** The channel, which must not have started to read, will never be held. */
    static <T extends Channel> T ofPeer(T channel) {
        KINDS.put(channel.unsafe(), Kind.PEER);
        return channel;
    }

    /** For a channel that has not started to read. */
    public static <T extends Channel> T ofGateway(T channel) {
        KINDS.put(channel.unsafe(), Kind.GATEWAY);
        return channel;
    }

    /** See {@link pay.tessaly.cluster.host.Loop#serveHttp}. It acts on the calling reactor. */
    static void serveHttp(boolean thenHold) {
        ReactorIo io = Objects.requireNonNull(OF_THREAD.get());
        io.holdsHttp = thenHold;
        io.setOf(Kind.OTHER).run(new NoWait());
        io.skipsGateways = !io.skipsGateways && io.setOf(Kind.GATEWAY).run(new NoWait()) >= MANY_GATEWAY_SOCKETS;
    }

    /** It acts on the calling reactor. */
    static void beforeEachWait(Runnable task) {
        Objects.requireNonNull(OF_THREAD.get()).beforeWait = task;
    }

    @Override
    public void initialize() {
        OF_THREAD.set(this);
        all.initialize();
        byKind.values().forEach(IoHandler::initialize);
    }

    @Override
    public int run(IoHandlerContext context) {
        beforeWait.run();
        return (holdsHttp ? setOf(Kind.PEER) : all).run(context);
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new Registration(handle);
    }

    /** Only the set that is waited on makes a system call. */
    @Override
    public void wakeup() {
        all.wakeup();
        setOf(Kind.PEER).wakeup();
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
        all.destroy();
        byKind.values().forEach(IoHandler::destroy);
    }

    private final class Registration implements IoRegistration {
        private final IoHandle handle;
        private final IoRegistration inAll;

        private final Map<Kind, IoRegistration> inSets = new EnumMap<>(Kind.class);
        private Kind kind = Kind.OTHER;

        Registration(IoHandle handle) throws Exception {
            this.handle = handle;
            inAll = all.register(handle);
            for (Kind each : Kind.values()) {
                inSets.put(each, setOf(each).register(handle));
            }
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals")
        public <T> T attachment() {
            return inAll.attachment();
        }

        @Override
        public long submit(IoOps ops) {
            // A socket enters a set only when it asks for events there. An accepted one does so before its kind is known.
            Kind known = KINDS.getOrDefault(handle, Kind.OTHER);
            if (known != kind) {
                Objects.requireNonNull(inSets.get(kind)).cancel();
                kind = known;
            }
            Objects.requireNonNull(inSets.get(kind)).submit(ops);
            return inAll.submit(ops);
        }

        @Override
        public boolean isValid() {
            return inAll.isValid();
        }

        @Override
        public boolean cancel() {
            inSets.values().forEach(IoRegistration::cancel);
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
