package pay.tessaly.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayDeque;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves HTTP/1.1. Pipelined requests are handled one at a time, so each sees the effects of those before it. */
final class Http1ServerSession extends SimpleChannelInboundHandler<HttpObject> implements ServerConnection.Session {
    /** Reading stops here. */
    private static final int PIPELINED_MAX = 16;

    /** What a target in absolute form has before its path. */
    private static final Pattern ORIGIN = Pattern.compile("^(?i:https?)://[^/?]*/?");

    private final ServerConnection connection;
    private final Channel channel;
    private final Http1RequestDecoder decoder;
    private int undecodedBytes;
    private boolean draining;
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();
    private @Nullable Exchange reading;
    private boolean advancing;
    private boolean lastAnswerSent;

    private final class Exchange implements Responder {
        final HttpRequest head;
        final String target;
        final long begunAtMs = connection.markActive();
        final BodyBuffer body = new BodyBuffer();
        long bufferedBytes;
        boolean awaitsContinue;
        boolean keepAlive;
        boolean whole;
        boolean dispatched;

        @Nullable
        Response answer;

        Exchange(HttpRequest head) {
            this.head = head;
            this.target = head.uri().startsWith("/")
                    ? head.uri()
                    : ORIGIN.matcher(head.uri()).replaceFirst("/");
            this.keepAlive = HttpUtil.isKeepAlive(head);
            this.awaitsContinue = HttpUtil.is100ContinueExpected(head);
        }

        void hold(long bytes) {
            bufferedBytes += bytes;
            connection.addBuffered(bytes);
        }

        @Override
        public void whenHurried(Runnable task) {
            connection.hold(this, task);
        }

        @Override
        public void accept(Response response) {
            if (answer != null) {
                return;
            }
            answer = response;
            connection.answered(this);
            if (exchanges.size() > 1) {
                // The handler must not be given the next request from inside its own call to respond.
                channel.eventLoop().execute(Http1ServerSession.this::advance);
            } else {
                advance();
            }
        }
    }

    Http1ServerSession(ServerConnection connection, Channel channel, Http1RequestDecoder decoder) {
        this.decoder = decoder;
        this.connection = connection;
        this.channel = channel;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (lastAnswerSent) {
            return;
        }
        if (message instanceof HttpRequest head) {
            reading = begin(head);
        }
        Exchange exchange = reading;
        if (exchange == null) {
            return;
        }
        if (message.decoderResult().isFailure()) {
            boolean tooLong = message.decoderResult().cause() instanceof TooLongFrameException;
            exchange.keepAlive = false;
            exchange.answer = tooLong ? Refusals.HEADERS_TOO_LARGE : Refusals.MALFORMED;
        } else if (message instanceof HttpContent content) {
            append(exchange, content);
        }
        advance();
    }

    private Exchange begin(HttpRequest head) {
        var exchange = new Exchange(head);
        exchanges.add(exchange);
        if (head.decoderResult().isSuccess()) {
            exchange.hold(ServerLimits.REQUEST_OVERHEAD_BYTES
                    + head.uri().length()
                    + HeaderSize.of(head.headers()::iteratorCharSequence));
            int limit = connection.bodyLimit(exchange.target);
            if (!namesOneHost(head)) {
                exchange.answer = Refusals.NOT_ONE_HOST;
                exchange.keepAlive = false;
            } else if (HttpUtil.getContentLength(head, 0L) > limit) {
                exchange.answer = Refusals.bodyTooLarge(limit);
                // A client that waits for 100 may or may not send the body now, so the next request can't be found.
                exchange.keepAlive &= !exchange.awaitsContinue;
            }
        }
        return exchange;
    }

    /** RFC 9112, 3.2. Health checks often speak HTTP/1.0, which needs none. */
    private static boolean namesOneHost(HttpRequest head) {
        int hosts = head.headers().getAll(HttpHeaderNames.HOST).size();
        return hosts == 1 || (hosts == 0 && head.protocolVersion().equals(HttpVersion.HTTP_1_0));
    }

    /** A refused body is read and dropped: closing with unread input would reset the connection and lose the answer. */
    private void append(Exchange exchange, HttpContent content) {
        int added = content.content().readableBytes();
        exchange.awaitsContinue = false;
        if (exchange.answer == null && added > 0) {
            int limit = connection.bodyLimit(exchange.target);
            if (exchange.body.length() + added > limit) {
                exchange.answer = Refusals.bodyTooLarge(limit);
            } else {
                exchange.body.append(content.content());
                exchange.hold(added);
            }
        }
        if (content instanceof LastHttpContent) {
            exchange.whole = true;
            reading = null;
        }
    }

    private void advance() {
        if (advancing) {
            return;
        }
        advancing = true;
        try {
            boolean progressed = true;
            while (progressed && channel.isWritable() && !exchanges.isEmpty()) {
                progressed = step(exchanges.getFirst());
            }
        } catch (RuntimeException e) {
            connection.close();
            throw e;
        } finally {
            advancing = false;
        }
        boolean full = reading == null && exchanges.size() >= PIPELINED_MAX;
        decoder.pause(channel.pipeline(), full);
        connection.setReading(!full);
        connection.addBuffered(decoder.waitingBytes() - undecodedBytes);
        undecodedBytes = decoder.waitingBytes();
        if (draining) {
            // By then the decoder has handed on any whole request that it still had.
            channel.eventLoop().execute(this::closeIfDrained);
        }
    }

    @Override
    public void drain() {
        draining = true;
        advance();
    }

    private void closeIfDrained() {
        boolean cutShort = exchanges.peekFirst() == reading && connection.isInputClosed();
        if (!decoder.isBehind() && (exchanges.isEmpty() || cutShort)) {
            connection.closeAfterWrites();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            connection.drain();
            advance();
        }
    }

    private boolean step(Exchange first) {
        if (first.answer != null) {
            exchanges.removeFirst();
            first.hold(-first.bufferedBytes);
            write(first, first.answer);
        } else if (first.whole && !first.dispatched) {
            first.dispatched = true;
            HttpRequest head = first.head;
            var headers = new Http1HeadersView(head.headers());
            connection.dispatch(new Request(head.method().name(), first.target, headers, first.body.take()), first);
        } else if (first.awaitsContinue) {
            first.awaitsContinue = false;
            var proceed = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE);
            channel.writeAndFlush(proceed, channel.voidPromise());
        } else {
            return false;
        }
        return true;
    }

    private void write(Exchange exchange, Response answer) {
        exchange.keepAlive &= !(draining && exchanges.isEmpty() && decoder.waitingBytes() == 0);
        byte[] body = exchange.head.method().equals(HttpMethod.HEAD) ? BodyBuffer.EMPTY : answer.body();
        var message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(answer.status()), Unpooled.wrappedBuffer(body));
        answer.headers().forEach(message.headers()::add);
        message.headers().set(HttpHeaderNames.DATE, connection.date());
        message.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, answer.body().length);
        HttpUtil.setKeepAlive(message.headers(), HttpVersion.HTTP_1_1, exchange.keepAlive);
        if (exchange.keepAlive && exchange.head.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
            HttpUtil.setKeepAlive(message.headers(), HttpVersion.HTTP_1_0, true);
        }
        if (!exchange.keepAlive) {
            lastAnswerSent = true;
            exchanges.clear();
        }
        connection.markActive();
        if (exchange.keepAlive) {
            channel.writeAndFlush(message, channel.voidPromise());
        } else {
            channel.writeAndFlush(message).addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
        }
        connection.countUnsent();
    }

    @Override
    public boolean owesAnswer() {
        return !exchanges.isEmpty() && exchanges.getFirst().dispatched;
    }

    @Override
    public void expireRequests(long begunBeforeMs) {
        if (reading != null && reading.begunAtMs < begunBeforeMs && !owesAnswer()) {
            connection.close();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        advance();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        ConnectionErrors.log(channel, cause);
        connection.close();
    }
}
