package pay.tessaly.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionDecoder;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionEncoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.AsciiString;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/**
 * The same as CallCostBenchmark on Netty's Http2ConnectionHandler, with no timeouts or limits. Prints the CPU that one call costs the client's and the server's event loop, system time included, over loopback.
 * Arguments: HTTP_2 or HTTP_1_1, calls a second, and the milliseconds between bursts.
 */
final class StockCallCostBenchmark {
    private static final int WARM_UP_S = 6;
    private static final int MEASURED_S = 6;
    private static final byte[] REQUEST = new byte[150];
    private static final byte[] ANSWER = new byte[230];

    private static final AsciiString OK = AsciiString.cached("200");
    private static final AsciiString TYPE = AsciiString.cached("content-type");
    private static final AsciiString JSON = AsciiString.cached("application/json");
    private static final AsciiString POST = AsciiString.cached("POST");
    private static final AsciiString PATH = AsciiString.cached("/v1/captures");
    private static final AsciiString HTTP = AsciiString.cached("http");
    private static final AsciiString HOST = AsciiString.cached("127.0.0.1:7000");
    private static final AsciiString AUTHORIZATION = AsciiString.cached("authorization");
    private static final AsciiString BEARER = AsciiString.cached("Bearer 0123456789abcdef0123456789abcdef");
    private static final AsciiString KEY = AsciiString.cached("idempotency-key");

    private final EventLoop clientLoop = EventLoops.create("client", 1).next();
    private final EventLoop serverLoop = EventLoops.create("server", 1).next();
    private long sent;
    private long answered;

    private record Sample(long clientNs, long serverNs, long answered) {}

    public static void main(String[] arguments) throws Exception {
        new StockCallCostBenchmark()
                .run(Protocol.valueOf(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
        System.exit(0);
    }

    private void run(Protocol protocol, int callsPerS, int burstMs) throws Exception {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var listener = new ServerBootstrap()
                .group(serverLoop)
                .channel(EpollServerSocketChannel.class)
                .childHandler(codec(true, new Http2FrameAdapter() {
                    @Override
                    public int onDataRead(
                            ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean end) {
                        int bytes = ByteBufUtil.getBytes(data).length;
                        if (!end) {
                            return bytes + padding;
                        }
                        var encoder = ((Http2ConnectionHandler) context.handler()).encoder();
                        encoder.writeHeaders(
                                context,
                                id,
                                ReadOnlyHttp2Headers.serverHeaders(false, OK, TYPE, JSON),
                                0,
                                false,
                                context.newPromise());
                        encoder.writeData(context, id, Unpooled.wrappedBuffer(ANSWER), 0, true, context.newPromise());
                        return bytes + padding;
                    }
                }))
                .bind(address)
                .sync()
                .channel();
        Http2ConnectionHandler client = codec(false, new Http2FrameAdapter() {
            @Override
            public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean end) {
                answered += end ? 1 : 0;
                return ByteBufUtil.getBytes(data).length + padding;
            }
        });
        var channel = new Bootstrap()
                .group(clientLoop)
                .channel(EpollSocketChannel.class)
                .handler(client)
                .connect(listener.localAddress())
                .sync()
                .channel();
        Runnable burst = () -> {
            ChannelHandlerContext context = channel.pipeline().context(client);
            for (int i = 0;
                    i < callsPerS * burstMs / 1000
                            && client.connection().local().canOpenStream();
                    i++) {
                int id = client.connection().local().incrementAndGetNextStreamId();
                var key = new AsciiString("5f2c9a71d3e04b88:checkout-" + sent++ + ":capture:3");
                var headers = ReadOnlyHttp2Headers.clientHeaders(
                        false, POST, PATH, HTTP, HOST, AUTHORIZATION, BEARER, TYPE, JSON, KEY, key);
                client.encoder().writeHeaders(context, id, headers, 0, false, context.newPromise());
                client.encoder().writeData(context, id, Unpooled.wrappedBuffer(REQUEST), 0, true, context.newPromise());
            }
            channel.flush();
        };
        clientLoop.scheduleWithFixedDelay(burst, 500, burstMs, TimeUnit.MILLISECONDS);
        TimeUnit.SECONDS.sleep(WARM_UP_S);
        Sample first = sample();
        TimeUnit.SECONDS.sleep(MEASURED_S);
        Sample last = sample();
        long calls = last.answered - first.answered;
        System.out.printf(
                "%s, bursts of %d: %d calls/s, client %.2f us, server %.2f us%n",
                protocol,
                callsPerS * burstMs / 1000,
                calls / MEASURED_S,
                (last.clientNs - first.clientNs) / 1e3 / calls,
                (last.serverNs - first.serverNs) / 1e3 / calls);
    }

    private static Http2ConnectionHandler codec(boolean server, Http2FrameAdapter listener) {
        var connection = new DefaultHttp2Connection(server);
        connection
                .remote()
                .flowController(
                        new DefaultHttp2RemoteFlowController(connection, new UniformStreamByteDistributor(connection)));
        var writer = new DefaultHttp2FrameWriter(new DefaultHttp2HeadersEncoder(
                (name, _) -> name == KEY || Http2Headers.PseudoHeaderName.PATH.value() == name,
                true,
                16,
                Integer.MAX_VALUE));
        var encoder = new DefaultHttp2ConnectionEncoder(connection, writer);
        var decoder = new DefaultHttp2ConnectionDecoder(connection, encoder, new DefaultHttp2FrameReader());
        return new Http2ConnectionHandlerBuilder()
                .codec(decoder, encoder)
                .frameListener(listener)
                .initialSettings(new Http2Settings().maxConcurrentStreams(1000).initialWindowSize(1 << 30))
                .build();
    }

    private Sample sample() throws Exception {
        Callable<Long> cpuNs = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
        return new Sample(
                clientLoop.submit(cpuNs).get(),
                serverLoop.submit(cpuNs).get(),
                clientLoop.submit(() -> answered).get());
    }
}
