package pay.tessaly.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Serves HTTP/1.1 and HTTP/2 on one port. Start and close it from outside its event loops. */
public final class HttpServer implements AutoCloseable {
    public static final int BODY_BYTES_MAX = 64 * 1024;

    private static final long DRAIN_POLL_NS = 10_000_000;

    private boolean closed;
    private final Channel listener;
    private final Map<EventLoop, ServerLoop> loops;

    private HttpServer(Channel listener, Map<EventLoop, ServerLoop> loops) {
        this.listener = listener;
        this.loops = loops;
    }

    /**
     * @param tls from {@link Tls#forServer}, or null for plain text
     * @param handlerForLoop called here, once for each of the group's loops
     * @throws UncheckedIOException if the address can't be bound
     */
    public static HttpServer start(
            EventLoopGroup group,
            SocketAddress address,
            @Nullable SslContext tls,
            Function<EventLoop, Handler> handlerForLoop) {
        return start(group, address, tls, handlerForLoop, _ -> BODY_BYTES_MAX);
    }

    /** @param bodyBytesMax the largest body for a request target, up to 64 MiB */
    public static HttpServer start(
            EventLoopGroup group,
            SocketAddress address,
            @Nullable SslContext tls,
            Function<EventLoop, Handler> handlerForLoop,
            ToIntFunction<String> bodyBytesMax) {
        return startWithLimits(group, address, tls, handlerForLoop, ServerLimits.standard(group, bodyBytesMax));
    }

    /** For a simulated gateway: see {@link ServerLimits#roomy}. */
    public static HttpServer startRoomy(
            EventLoopGroup group,
            SocketAddress address,
            @Nullable SslContext tls,
            Function<EventLoop, Handler> handlerForLoop) {
        return startWithLimits(group, address, tls, handlerForLoop, ServerLimits.roomy(group, _ -> BODY_BYTES_MAX));
    }

    /** In plain text, and without HTTP/2. */
    public static HttpServer startHttp1(
            EventLoopGroup group, SocketAddress address, Function<EventLoop, Handler> handlerForLoop) {
        return bind(group, address, null, handlerForLoop, ServerLimits.standard(group, _ -> BODY_BYTES_MAX), false);
    }

    static HttpServer startWithLimits(
            EventLoopGroup group,
            SocketAddress address,
            @Nullable SslContext tls,
            Function<EventLoop, Handler> handlerForLoop,
            ServerLimits limits) {
        return bind(group, address, tls, handlerForLoop, limits, true);
    }

    private static HttpServer bind(
            EventLoopGroup group,
            SocketAddress address,
            @Nullable SslContext tls,
            Function<EventLoop, Handler> handlerForLoop,
            ServerLimits limits,
            boolean http2) {
        List<EventLoop> members = new ArrayList<>();
        for (EventExecutor executor : group) {
            members.add((EventLoop) executor);
        }
        int connectionsPerLoop = Math.ceilDiv(limits.connectionsMax(), members.size());
        Map<EventLoop, ServerLoop> loops = new HashMap<>();
        for (EventLoop loop : members) {
            loops.put(loop, new ServerLoop(loop, handlerForLoop.apply(loop), limits, connectionsPerLoop));
        }
        ChannelFuture bound = new ServerBootstrap()
                .group(group)
                .channel(
                        address instanceof DomainSocketAddress
                                ? EpollServerDomainSocketChannel.class
                                : EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, FrameWriter.WATER_MARK)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Objects.requireNonNull(loops.get(channel.eventLoop())).accept(channel, tls, http2);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            loops.values().forEach(ServerLoop::close);
            String where = address instanceof InetSocketAddress inet
                    ? inet.getHostString() + ":" + inet.getPort()
                    : address.toString();
            throw new UncheckedIOException(
                    "Can't listen on " + where + ": " + bound.cause().getMessage(), new IOException(bound.cause()));
        }
        return new HttpServer(bound.channel(), loops);
    }

    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /**
     * Stops listening, tells clients to go elsewhere, ends their waits, and returns once every request that was taken
     * has its answer, or the time is up.
     */
    public void drain(Duration patience) {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        listener.close().awaitUninterruptibly();
        loops.values().forEach(ServerLoop::drain);
        while (System.nanoTime() < deadlineNs && !loops.values().stream().allMatch(ServerLoop::isEmpty)) {
            LockSupport.parkNanos(DRAIN_POLL_NS);
        }
    }

    /** Stops listening and closes every connection. The event loops keep running. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            listener.close().awaitUninterruptibly();
            loops.values().forEach(ServerLoop::close);
        }
    }
}
