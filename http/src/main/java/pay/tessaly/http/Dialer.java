package pay.tessaly.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens connections to one server: name look-up, TCP, then TLS. */
final class Dialer {
    private final EventLoop loop;
    private final Origin origin;
    private final @Nullable SslContext tls;
    private final int timeoutMs;

    /** Of the name's addresses, the one that last took a connection. It is tried first. */
    private @Nullable InetAddress working;

    Dialer(EventLoop loop, Origin origin, @Nullable SslContext tls, int timeoutMs) {
        this.timeoutMs = timeoutMs;
        this.loop = loop;
        this.origin = origin;
        this.tls = tls;
    }

    Origin origin() {
        return origin;
    }

    /** Calls one of the two back later, on the loop. */
    void dial(Consumer<Channel> onOpen, Consumer<Throwable> onFailure) {
        Promise<InetAddress[]> address = loop.newPromise();
        address.addListener(_ -> {
            if (address.isSuccess()) {
                List<InetAddress> all = Arrays.stream(address.getNow())
                        .sorted(Comparator.comparing(each -> !each.equals(working)))
                        .toList();
                connect(all, onOpen, onFailure);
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

    private void connect(List<InetAddress> addresses, Consumer<Channel> onOpen, Consumer<Throwable> onFailure) {
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMs)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, FrameWriter.WATER_MARK)
                // Closing discards unsent bytes. Otherwise the kernel could deliver a failed call minutes later.
                .option(ChannelOption.SO_LINGER, 0)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(addresses.getFirst(), origin.port());
        Channel channel = connecting.channel();
        connecting.addListener(_ -> {
            if (!connecting.isSuccess()) {
                // If no socket could be made, Netty says so on a thread of its own.
                loop.execute(
                        addresses.size() > 1
                                ? () -> connect(addresses.subList(1, addresses.size()), onOpen, onFailure)
                                : () -> onFailure.accept(connecting.cause()));
                return;
            }
            working = addresses.getFirst();
            if (tls == null) {
                onOpen.accept(channel);
            } else {
                SslHandler handler = tls.newHandler(channel.alloc(), origin.host(), origin.port());
                handler.setHandshakeTimeoutMillis(timeoutMs);
                handler.handshakeFuture().addListener(handshake -> {
                    if (handshake.isSuccess()) {
                        onOpen.accept(channel);
                    } else {
                        channel.pipeline().addLast(new ReportedAlready());
                        onFailure.accept(handshake.cause());
                    }
                });
                channel.pipeline().addLast(handler);
            }
        });
    }

    /** Keeps Netty from logging a failed handshake again, with a stack trace, at every attempt. */
    private static final class ReportedAlready extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
