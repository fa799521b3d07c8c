package pay.tessaly.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Makes calls over one HTTP/2 connection. */
final class Http2ClientConnection extends Http2Session<Http2ClientConnection.Exchange> implements ClientConnection {
    /** Answers may rightly be held for a minute, so only an unanswered ping shows that a connection is dead. */
    private static final long PING_AFTER_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long PING_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);
    private static final int LAST_STREAM_ID = Integer.MAX_VALUE - 2;

    private final Origin origin;
    private final Runnable onRoom;
    private int streamsMax;
    private int nextStreamId = 1;
    private boolean opening = true;
    private boolean draining;
    private boolean heardSinceSweep;
    private boolean usedSinceSweep;
    private boolean pinged;
    private long quietSinceNs = System.nanoTime();
    private long usedAtNs = quietSinceNs;
    /** No call is due before this, so most sweeps skip the streams. */
    private long earliestDeadlineNs = Long.MAX_VALUE;

    static final class Exchange extends Http2Stream {
        final Call call;
        int status;
        Headers headers = Headers.NONE;

        Exchange(int id, Call call) {
            super(id);
            this.call = call;
        }
    }

    Http2ClientConnection(Channel channel, Origin origin, Runnable onRoom) {
        super(channel);
        this.origin = origin;
        this.onRoom = onRoom;
    }

    @Override
    public void start() {
        writer.clientPreface();
        start(new Http2Settings().pushEnabled(false));
    }

    @Override
    public boolean isOpening() {
        return opening;
    }

    @Override
    public boolean hasRoom() {
        return streams.size() < streamsMax && !draining && blocked.isEmpty() && channel.isWritable();
    }

    @Override
    public void begin(Request request, Call call) {
        var exchange = new Exchange(nextStreamId, call);
        nextStreamId += 2;
        usedSinceSweep = true;
        draining = nextStreamId > LAST_STREAM_ID;
        streams.put(exchange.id, exchange);
        earliestDeadlineNs = Math.min(earliestDeadlineNs, call.deadlineNs);
        headerBlock.accept(":method", request.method());
        headerBlock.accept(":scheme", origin.scheme());
        headerBlock.accept(":authority", origin.authority());
        headerBlock.accept(":path", origin.resolve(request.target()));
        request.headers().forEach(headerBlock);
        send(exchange, request.body());
    }

    @Override
    void onBodySent(Exchange exchange) {
        exchange.outgoing = BodyBuffer.EMPTY;
        exchange.sentBytes = 0;
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
        super.onSettingsRead(context, settings);
        if (settings.maxConcurrentStreams() != null) {
            streamsMax = (int) Math.min(STREAMS_MAX, settings.maxConcurrentStreams());
        } else if (opening) {
            streamsMax = STREAMS_MAX;
        }
        opening = false;
    }

    @Override
    void onHeaders(int streamId, Http2Headers headers, boolean endStream) throws Http2Exception {
        Exchange exchange = streams.get(streamId);
        if (exchange == null) {
            return;
        }
        // Informational answers come before the real one, and trailers after it.
        if (exchange.status < 200) {
            exchange.status = parseStatus(headers);
            exchange.headers = new Http2HeadersView(headers);
        }
        if (endStream) {
            complete(exchange);
        }
    }

    private static int parseStatus(Http2Headers headers) throws Http2Exception {
        try {
            return headers.status() instanceof AsciiString status ? status.parseInt() : 0;
        } catch (NumberFormatException e) {
            throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, e, "The status is not a number");
        }
    }

    @Override
    void onData(Exchange exchange, ByteBuf data, boolean endStream) {
        if (exchange.incoming().length() + data.readableBytes() > RESPONSE_BYTES_MAX) {
            cancel(exchange);
            return;
        }
        exchange.incoming().append(data);
        if (endStream) {
            complete(exchange);
        }
    }

    private void complete(Exchange exchange) {
        if (exchange.unsentBytes() > 0) {
            writer.reset(exchange.id, Http2Error.CANCEL);
        }
        remove(exchange);
        exchange.call.finish(
                exchange.status < 200
                        ? Response.NO_ANSWER
                        : new Response(exchange.status, exchange.headers, exchange.takeIncoming()));
    }

    private void cancel(Exchange exchange) {
        writer.reset(exchange.id, Http2Error.CANCEL);
        fail(exchange);
    }

    private void fail(Exchange exchange) {
        remove(exchange);
        exchange.call.finish(Response.NO_ANSWER);
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
        Exchange exchange = streams.get(streamId);
        if (exchange != null) {
            fail(exchange);
        }
    }

    @Override
    public void onGoAwayRead(ChannelHandlerContext context, int lastStreamId, long errorCode, ByteBuf debugData) {
        failAbove(lastStreamId);
    }

    @Override
    public void failAll() {
        failAbove(0);
    }

    private void failAbove(int streamId) {
        draining = true;
        for (Exchange exchange : List.copyOf(streams.values())) {
            if (exchange.id > streamId) {
                fail(exchange);
            }
        }
    }

    @Override
    void onActivity() {
        heardSinceSweep = true;
        if (hasRoom()) {
            onRoom.run();
        }
    }

    @Override
    public void sweep(long nowNs) {
        if (earliestDeadlineNs <= nowNs) {
            cancelOverdue(nowNs);
        }
        if (usedSinceSweep || !streams.isEmpty()) {
            usedSinceSweep = false;
            usedAtNs = nowNs;
        }
        if (heardSinceSweep) {
            heardSinceSweep = false;
            pinged = false;
            quietSinceNs = nowNs;
        }
        boolean dead = pinged && nowNs - quietSinceNs > PING_TIMEOUT_NS;
        if (dead || (streams.isEmpty() && (draining || nowNs - usedAtNs > IDLE_NS))) {
            channel.close();
        } else if (!pinged && nowNs - quietSinceNs > PING_AFTER_NS && (opening || usedAtNs >= quietSinceNs)) {
            pinged = true;
            quietSinceNs = nowNs;
            writer.ping(false, 0);
        }
    }

    private void cancelOverdue(long nowNs) {
        earliestDeadlineNs = Long.MAX_VALUE;
        for (Exchange exchange : List.copyOf(streams.values())) {
            if (exchange.call.deadlineNs <= nowNs) {
                cancel(exchange);
            } else {
                earliestDeadlineNs = Math.min(earliestDeadlineNs, exchange.call.deadlineNs);
            }
        }
    }
}
