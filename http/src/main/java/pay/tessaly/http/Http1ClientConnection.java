package pay.tessaly.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Makes one call at a time over an HTTP/1.1 connection. */
final class Http1ClientConnection extends SimpleChannelInboundHandler<HttpObject> implements ClientConnection {
    /** HTTP sets no limit. This one is for the status line, and again for the headers. */
    private static final int HEAD_BYTES_MAX = 256 << 10;

    /** The decoder's status for what is no status line. */
    private static final int UNREADABLE = 999;

    /** A server that gives no length and doesn't say that it will close most likely never does. */
    private static final long ENDLESS_BODY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Channel channel;
    private final Origin origin;
    private final Owner owner;
    private final Purpose purpose;
    private @Nullable Call current;
    private long deadlineNs;
    private long bodyBytes;
    private boolean keepAlive;
    /** The decoder takes any close for the end of a body that has no length, but only the server's orderly one is. */
    private boolean broken;

    private boolean heard;
    private boolean retired;
    private long writtenNs;
    private long usedAtNs = System.nanoTime();

    Http1ClientConnection(Channel channel, Origin origin, Purpose purpose, Owner owner) {
        this.purpose = purpose;
        this.channel = channel;
        this.origin = origin;
        this.owner = owner;
    }

    @Override
    public void start() {
        var lenient = new HttpDecoderConfig()
                .setMaxInitialLineLength(HEAD_BYTES_MAX)
                .setMaxHeaderSize(HEAD_BYTES_MAX)
                .setAllowDuplicateContentLengths(true)
                .setStrictLineParsing(false);
        channel.pipeline().addLast(new HttpClientCodec(lenient, false, false), this);
        owner.onRoom();
    }

    @Override
    public boolean isOpening() {
        return !heard && current != null && System.nanoTime() < current.deadlineNs;
    }

    @Override
    public boolean hasHeardServer() {
        return heard;
    }

    @Override
    public boolean timedOut() {
        return !heard && current != null && !isOpening();
    }

    @Override
    public boolean hasRoom() {
        return current == null && !broken && channel.isActive();
    }

    @Override
    public void begin(Request request, Call call) {
        current = call;
        writtenNs = System.nanoTime();
        deadlineNs = call.deadlineNs;
        try {
            channel.writeAndFlush(encode(request), channel.voidPromise());
        } catch (IllegalArgumentException invalid) {
            ConnectionErrors.log(channel, invalid);
            abort();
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
                .set(HttpHeaderNames.USER_AGENT, HttpClient.USER_AGENT)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
        return message;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        Call call = current;
        if (call == null || broken) {
            abort();
            return;
        }
        // Informational answers come before the real one. A notice needs only the status, however the rest is framed.
        if (part instanceof HttpResponse head
                && head.status().code() >= 200
                && head.status().code() != UNREADABLE) {
            heard = true;
            bodyBytes = 0;
            keepAlive = HttpUtil.isKeepAlive(head);
            call.status = head.status().code();
            boolean endsWithClose = !HttpUtil.isContentLengthSet(head) && !HttpUtil.isTransferEncodingChunked(head);
            if (call.status == 200 && endsWithClose) {
                head.headers().set(Response.ENDED_BY_CLOSE, "true");
            }
            call.headers = new Http1HeadersView(head.headers());
            if (purpose == Purpose.NOTICES && keepAlive && endsWithClose) {
                deadlineNs = Math.min(deadlineNs, System.nanoTime() + ENDLESS_BODY_NS);
            }
        }
        if (part.decoderResult().isFailure()) {
            abort();
        } else if (part instanceof HttpContent piece && call.status != 0) {
            onBody(call, piece);
        }
    }

    private void onBody(Call call, HttpContent piece) {
        bodyBytes += piece.content().readableBytes();
        if (bodyBytes > purpose.bodyBytesMax) {
            abort();
            return;
        }
        if (purpose == Purpose.CALLS) {
            call.incoming().append(piece.content());
        }
        if (piece instanceof LastHttpContent) {
            current = null;
            usedAtNs = System.nanoTime();
            if (!keepAlive || retired) {
                channel.close();
            }
            owner.onStatus(call.status);
            call.finish(new Response(call.status, call.headers, call.takeIncoming()));
            owner.onRoom();
        }
    }

    @Override
    public void retire() {
        retired = true;
        if (current == null) {
            abort();
        }
    }

    @Override
    public boolean isUnprovenSince(long sinceNs) {
        return current == null && usedAtNs - sinceNs <= 0;
    }

    @Override
    public void abort() {
        broken = true;
        channel.close();
    }

    @Override
    public void sweep(long nowNs) {
        if (nowNs >= (current == null ? usedAtNs + IDLE_NS : deadlineNs)) {
            abort();
        }
    }

    @Override
    public void failAll() {
        if (current != null) {
            owner.onStatus(current.status);
            if (current.status == 0) {
                owner.onLost(writtenNs);
            }
            current.finish(
                    purpose == Purpose.NOTICES && current.status != 0
                            ? new Response(current.status, current.headers, BodyBuffer.EMPTY)
                            : Response.NO_ANSWER);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        ConnectionErrors.log(channel, cause);
        abort();
    }
}
