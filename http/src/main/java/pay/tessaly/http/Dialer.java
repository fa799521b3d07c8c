package pay.tessaly.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens connections to one server: name look-up, TCP, then TLS. */
final class Dialer {
    private static final long SLOW_HANDSHAKE_MS_MAX = 12_000;

    /** A dial's failure that says nothing of the server. */
    static final class NoFileLeft extends Exception {
        private NoFileLeft() {
            super("its share of the open files is used up", null, false, false);
        }
    }

    private final OpenFiles.Holder files;
    private final EventLoop loop;
    private final Origin origin;
    private final @Nullable SslContext tls;
    private final int timeoutMs;

    /** Those of the name's addresses that have failed, latest last. They are tried after the others, in this order. */
    private final List<InetAddress> failed = new ArrayList<>();

    /** It follows the last handshake, or a server that is always slower would never be reached. */
    private long handshakeMs;

    private @Nullable DomainSocketAddress domainSocket;

    Dialer(EventLoop loop, Origin origin, @Nullable SslContext tls, int timeoutMs, OpenFiles budget) {
        files = budget.holderFor(origin.authority() + origin.pathPrefix());
        this.timeoutMs = timeoutMs;
        handshakeMs = timeoutMs;
        this.loop = loop;
        this.origin = origin;
        this.tls = tls;
    }

    Origin origin() {
        return origin;
    }

    /** See {@link OpenFiles.Holder#room}. */
    long room() {
        return files.room();
    }

    /** Whether an address that takes connections also serves them, only their user can tell. */
    void passOver(InetAddress address) {
        failed.remove(address);
        failed.add(address);
    }

    /** From now on it dials this, in plain text, whatever the origin is. */
    void divertTo(DomainSocketAddress socket) {
        domainSocket = socket;
    }

    /** Calls one of the two back later, on the loop. */
    void dial(BiConsumer<Channel, InetAddress> onOpen, Consumer<Throwable> onFailure) {
        if (domainSocket != null) {
            connect(List.of(InetAddress.getLoopbackAddress()), onOpen, onFailure);
            return;
        }
        Promise<InetAddress[]> address = loop.newPromise();
        address.addListener(_ -> {
            if (address.isSuccess()) {
                List<InetAddress> all = List.of(address.getNow());
                failed.retainAll(all);
                connect(
                        all.stream()
                                .sorted(Comparator.comparingInt(failed::indexOf))
                                .toList(),
                        onOpen,
                        onFailure);
            } else {
                onFailure.accept(address.cause());
            }
        });
        // The JDK's look-up blocks, so it stays off the loop.
        Thread.startVirtualThread(() -> {
            try {
                address.setSuccess(InetAddress.getAllByName(origin.host()));
            } catch (UnknownHostException e) {
                address.setFailure(e);
            }
        });
    }

    private void connect(
            List<InetAddress> addresses, BiConsumer<Channel, InetAddress> onOpen, Consumer<Throwable> onFailure) {
        if (room() <= 0) {
            loop.execute(() -> onFailure.accept(new NoFileLeft()));
            return;
        }
        InetAddress address = addresses.getFirst();
        ChannelFuture connecting = open(address);
        Channel channel = connecting.channel();
        files.hold(channel);
        Consumer<Throwable> tryNext = cause -> {
            passOver(address);
            if (addresses.size() > 1) {
                connect(addresses.subList(1, addresses.size()), onOpen, onFailure);
            } else {
                onFailure.accept(cause);
            }
        };
        connecting.addListener(_ -> {
            if (!connecting.isSuccess()) {
                // If no socket could be made, Netty says so on a thread of its own.
                loop.execute(() -> tryNext.accept(connecting.cause()));
            } else if (tls == null) {
                onOpen.accept(channel, address);
            } else {
                shakeHands(channel, tls, () -> onOpen.accept(channel, address), tryNext);
            }
        });
    }

    private ChannelFuture open(InetAddress address) {
        Bootstrap bootstrap = new Bootstrap()
                .group(loop)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMs)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, FrameWriter.WATER_MARK)
                .handler(new ChannelInboundHandlerAdapter());
        if (domainSocket != null) {
            return bootstrap.channel(EpollDomainSocketChannel.class).connect(domainSocket);
        }
        return bootstrap
                .channel(EpollSocketChannel.class)
                // Closing discards unsent bytes. Otherwise the kernel could deliver a failed call minutes later.
                .option(ChannelOption.SO_LINGER, 0)
                .connect(address, origin.port());
    }

    private void shakeHands(Channel channel, SslContext context, Runnable onOpen, Consumer<Throwable> onFailure) {
        long limitMs = handshakeMs;
        long startNs = System.nanoTime();
        SslHandler handler = context.newHandler(channel.alloc(), Hosts.withoutRoot(origin.host()), origin.port());
        handler.setHandshakeTimeoutMillis(limitMs);
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                allowHandshakesTwice(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
                onOpen.run();
                return;
            }
            if (handshake.cause() instanceof SslHandshakeTimeoutException) {
                allowHandshakesTwice(limitMs);
            }
            channel.pipeline().addLast(new ReportedAlready());
            onFailure.accept(handshake.cause());
        });
        channel.pipeline().addLast(handler);
    }

    private void allowHandshakesTwice(long tookMs) {
        handshakeMs = Math.max(timeoutMs, Math.min(2 * tookMs, SLOW_HANDSHAKE_MS_MAX));
    }

    /** Keeps Netty from logging a failed handshake again, with a stack trace, at every attempt. */
    private static final class ReportedAlready extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
