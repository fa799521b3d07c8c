package pay.tessaly.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens connections to one server: name look-up, TCP, a tunnel if {@link Proxies} names one, then TLS. */
final class Dialer {
    private static final long SLOW_HANDSHAKE_MS_MAX = 12_000;

    /** A NAT that has forgotten a connection drops its packets in silence. HTTP/1.1 has no ping, so TCP's own probes find that. */
    private static final int PROBE_AFTER_S = 2;

    private static final int UNACKNOWLEDGED_MS = 5000;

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

    private final Addresses addresses;

    /** As of the last look-up. It is null if the server is dialled directly. */
    private @Nullable ProxyServer proxy;

    /** It follows the last handshake, or a server that is always slower would never be reached. */
    private long handshakeMs;

    private @Nullable DomainSocketAddress domainSocket;

    Dialer(
            EventLoop loop,
            Origin origin,
            @Nullable SslContext tls,
            int timeoutMs,
            OpenFiles budget,
            Addresses addresses) {
        this.addresses = addresses;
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
        lookUp(found -> connect(found, onOpen, onFailure), onFailure);
    }

    /** Gives the addresses that a new connection would try, in that order. Behind a proxy they are the proxy's, which looks the server up itself. */
    void lookUp(Consumer<List<InetAddress>> onFound, Consumer<Throwable> onFailure) {
        try {
            proxy = Proxies.toward(URI.create(origin.scheme() + "://" + origin.authority()));
        } catch (IllegalArgumentException unusable) {
            loop.execute(() -> onFailure.accept(unusable));
            return;
        }
        String host = proxy == null ? origin.host() : proxy.host();
        Promise<InetAddress[]> found = loop.newPromise();
        found.addListener(_ -> {
            if (found.isSuccess()) {
                onFound.accept(addresses.inOrder(List.of(found.getNow())));
            } else {
                onFailure.accept(found.cause());
            }
        });
        // The JDK's look-up blocks, so it stays off the loop.
        Thread.startVirtualThread(() -> {
            try {
                found.setSuccess(InetAddress.getAllByName(host));
            } catch (UnknownHostException e) {
                found.setFailure(e);
            }
        });
    }

    private void connect(
            List<InetAddress> untried, BiConsumer<Channel, InetAddress> onOpen, Consumer<Throwable> onFailure) {
        if (room() <= 0) {
            loop.execute(() -> onFailure.accept(new NoFileLeft()));
            return;
        }
        InetAddress address = untried.getFirst();
        HttpProxyHandler tunnel = proxy == null ? null : tunnel(proxy, address);
        ChannelFuture connecting = open(address, tunnel);
        Channel channel = connecting.channel();
        files.hold(channel);
        Consumer<Throwable> tryNext = cause -> {
            addresses.passOver(address);
            if (untried.size() > 1) {
                connect(untried.subList(1, untried.size()), onOpen, onFailure);
            } else {
                onFailure.accept(cause);
            }
        };
        Runnable opened = () -> onOpen.accept(channel, address);
        Runnable connected = tls == null ? opened : () -> shakeHands(channel, tls, opened, tryNext);
        connecting.addListener(_ -> {
            if (!connecting.isSuccess()) {
                // If no socket could be made, Netty says so on a thread of its own.
                loop.execute(() -> tryNext.accept(connecting.cause()));
            } else if (tunnel == null) {
                connected.run();
            } else {
                awaitTunnel(channel, tunnel, connected, tryNext);
            }
        });
    }

    private HttpProxyHandler tunnel(ProxyServer named, InetAddress address) {
        var at = new InetSocketAddress(address, named.port());
        ProxyServer.Login login = named.login();
        HttpProxyHandler tunnel =
                login == null ? new HttpProxyHandler(at) : new HttpProxyHandler(at, login.user(), login.password());
        tunnel.setConnectTimeoutMillis(timeoutMs);
        return tunnel;
    }

    /** No request is written before the proxy has agreed, so its refusal leaves every call provably unsent. */
    private void awaitTunnel(Channel channel, HttpProxyHandler tunnel, Runnable onOpen, Consumer<Throwable> onFailure) {
        var quiet = new ReportedAlready();
        channel.pipeline().addLast(quiet);
        // The tunnel reports its success while it still reads the proxy's answer, and would swallow a close until then.
        tunnel.connectFuture()
                .addListener(made -> loop.execute(() -> {
                    if (made.isSuccess() && channel.isActive()) {
                        channel.pipeline().remove(quiet);
                        onOpen.run();
                    } else {
                        onFailure.accept(made.isSuccess() ? new ClosedChannelException() : made.cause());
                    }
                }));
    }

    private ChannelFuture open(InetAddress address, @Nullable HttpProxyHandler tunnel) {
        Bootstrap bootstrap = new Bootstrap()
                .group(loop)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMs)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, FrameWriter.WATER_MARK)
                .handler(tunnel == null ? new ChannelInboundHandlerAdapter() : tunnel);
        if (domainSocket != null) {
            return bootstrap.channel(EpollDomainSocketChannel.class).connect(domainSocket);
        }
        bootstrap
                .channel(EpollSocketChannel.class)
                // Closing discards unsent bytes. Otherwise the kernel could deliver a failed call minutes later.
                .option(ChannelOption.SO_LINGER, 0)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(EpollChannelOption.TCP_KEEPIDLE, PROBE_AFTER_S)
                .option(EpollChannelOption.TCP_KEEPINTVL, 1)
                .option(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MS);
        return tunnel == null
                ? bootstrap.connect(address, origin.port())
                : bootstrap.disableResolver().connect(origin.host(), origin.port());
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

    /** Keeps Netty from logging a failed tunnel or handshake again, with a stack trace, at every attempt. */
    private static final class ReportedAlready extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
