package pay.tessaly.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import org.jspecify.annotations.Nullable;

/** Makes one call at a time over an HTTP/1.1 connection. */
final class Http1ClientConnection extends SimpleChannelInboundHandler<FullHttpResponse> implements ClientConnection {
    private final Channel channel;
    private final Origin origin;
    private final Runnable onRoom;
    private @Nullable Call current;
    private boolean heard;
    private long usedAtNs = System.nanoTime();

    Http1ClientConnection(Channel channel, Origin origin, Runnable onRoom) {
        this.channel = channel;
        this.origin = origin;
        this.onRoom = onRoom;
    }

    @Override
    public void start() {
        channel.pipeline().addLast(new HttpClientCodec(), new HttpObjectAggregator(RESPONSE_BYTES_MAX), this);
        onRoom.run();
    }

    @Override
    public boolean isOpening() {
        return !heard && current != null && System.nanoTime() < current.deadlineNs;
    }

    @Override
    public boolean hasRoom() {
        return current == null && channel.isActive();
    }

    @Override
    public void begin(Request request, Call call) {
        current = call;
        try {
            channel.writeAndFlush(encode(request), channel.voidPromise());
        } catch (IllegalArgumentException invalid) {
            ConnectionErrors.log(channel, invalid);
            channel.close();
        }
    }

    private DefaultFullHttpRequest encode(Request request) {
        var message = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(request.method()),
                origin.resolve(request.target()),
                Unpooled.wrappedBuffer(request.body()));
        request.headers().forEach(message.headers()::add);
        message.headers()
                .set(HttpHeaderNames.HOST, origin.authority())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
        return message;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
        Call call = current;
        if (call == null || message.decoderResult().isFailure()) {
            channel.close();
        } else if (message.status().code() >= 200) {
            current = null;
            heard = true;
            usedAtNs = System.nanoTime();
            if (!HttpUtil.isKeepAlive(message)) {
                channel.close();
            }
            var headers = new Http1HeadersView(message.headers());
            call.finish(new Response(message.status().code(), headers, ByteBufUtil.getBytes(message.content())));
            onRoom.run();
        }
    }

    @Override
    public void sweep(long nowNs) {
        if (nowNs >= (current == null ? usedAtNs + IDLE_NS : current.deadlineNs)) {
            channel.close();
        }
    }

    @Override
    public void failAll() {
        if (current != null) {
            current.finish(Response.NO_ANSWER);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        ConnectionErrors.log(channel, cause);
        channel.close();
    }
}
