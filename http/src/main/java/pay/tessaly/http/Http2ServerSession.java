package pay.tessaly.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves HTTP/2. */
final class Http2ServerSession extends Http2Session<Http2ServerSession.Exchange> implements ServerConnection.Session {
    /** How long a stop waits for the answer to its ping. */
    private static final long LAST_REQUESTS_MS = 1000;

    private final ServerConnection connection;
    private int unfinishedRequests;
    private boolean draining;

    final class Exchange extends Http2Stream implements Responder {
        final long begunAtMs = connection.markActive();
        final boolean bodiless;
        String target;
        /** Dropped, with the target, once the request is whole or refused, since its answer may be held for long. */
        @Nullable
        Http2Head headers;

        long bufferedBytes;
        boolean whole;
        boolean answered;

        @Nullable
        Runnable hurry;

        Exchange(int id, Http2Head headers) {
            this.id = id;
            this.bodiless = headers.method.equals("HEAD");
            this.target = headers.path;
            this.headers = headers;
            expectBody(headers);
        }

        void hold(long bytes) {
            bufferedBytes += bytes;
            connection.addBuffered(bytes);
        }

        @Override
        public void whenHurried(Runnable task) {
            hurry = task;
            if (answered) {
                channel.eventLoop().execute(task);
            } else {
                connection.hold(this, task);
            }
        }

        @Override
        public void accept(Response response) {
            if (answered || !channel.isOpen()) {
                return;
            }
            answered = true;
            headers = null;
            connection.markActive();
            headerBlock.accept(
                    ":status",
                    HttpResponseStatus.valueOf(response.status()).codeAsText().toString());
            headerBlock.accept("date", connection.date());
            if (!whole && !bodiless) {
                // Without it, curl stops its upload and then waits for the stream to close.
                headerBlock.accept("content-length", Integer.toString(response.body().length));
            }
            response.headers().forEach(headerBlock);
            send(this, bodiless ? BodyBuffer.EMPTY : response.body());
            if (unsentBytes() > 0) {
                hold(outgoing.length);
            }
        }
    }

    Http2ServerSession(ServerConnection connection, Channel channel) {
        super(channel, false);
        this.connection = connection;
    }

    void start() {
        start(new Http2Settings().maxConcurrentStreams(STREAMS_MAX).maxHeaderListSize(ServerLimits.HEADER_BYTES_MAX));
    }

    @Override
    public void onHeaders(int streamId, Http2Head headers, boolean endStream) throws Http2Exception {
        if (streamId % 2 == 0) {
            throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "A client's stream ids are odd");
        }
        if (streamId <= lastPeerStreamId) {
            Exchange withTrailers = streams.get(streamId);
            if (withTrailers != null && endStream) {
                finishRequest(withTrailers);
            }
            return;
        }
        lastPeerStreamId = streamId;
        if (streams.size() >= STREAMS_MAX || draining) {
            writer.reset(streamId, Http2Error.REFUSED_STREAM);
            return;
        }
        var exchange = new Exchange(streamId, headers);
        streams.put(streamId, exchange);
        unfinishedRequests++;
        exchange.hold(ServerLimits.REQUEST_OVERHEAD_BYTES + headers.size);
        if (headers.size > ServerLimits.HEADER_BYTES_MAX) {
            exchange.accept(Refusals.HEADERS_TOO_LARGE);
        } else if (headers.method.isEmpty() || headers.scheme.isEmpty() || exchange.target.isEmpty()) {
            exchange.accept(Refusals.MALFORMED);
        } else if (!endStream && "100-continue".equalsIgnoreCase(headers.get("expect"))) {
            headerBlock.accept(":status", "100");
            writer.headers(streamId, headerBlock, false);
        }
        if (endStream) {
            finishRequest(exchange);
        }
    }

    /** The rest of a refused body is read and dropped, because some clients lose the answer if the stream is reset. */
    @Override
    void onBody(Exchange exchange, byte[] bytes, int from, int to, boolean endStream) {
        if (exchange.headers != null) {
            int limit = connection.bodyLimit(exchange.target);
            if (exchange.incoming().length() + to - from > limit) {
                exchange.accept(Refusals.bodyTooLarge(limit));
            } else {
                exchange.hold(to - from);
                exchange.incoming().append(bytes, from, to);
            }
        }
        if (endStream) {
            finishRequest(exchange);
        }
    }

    private void finishRequest(Exchange exchange) {
        if (exchange.whole) {
            return;
        }
        exchange.whole = true;
        unfinishedRequests--;
        Http2Head headers = exchange.headers;
        if (headers == null) {
            if (exchange.unsentBytes() == 0) {
                end(exchange);
            }
            return;
        }
        exchange.headers = null;
        boolean isWhole = exchange.hasDeclaredLength();
        byte[] body = exchange.takeIncoming();
        if (!isWhole) {
            exchange.accept(Refusals.MALFORMED);
        } else {
            var request = new Request(headers.method, exchange.target, headers, body);
            exchange.target = "";
            connection.dispatch(request, exchange);
        }
    }

    @Override
    void onBodySent(Exchange exchange) {
        if (exchange.whole) {
            end(exchange);
        }
    }

    @Override
    public void onReset(int streamId, long errorCode) {
        endIfOpen(streamId);
    }

    @Override
    void onMalformed(int streamId) {
        lastPeerStreamId = Math.max(lastPeerStreamId, streamId);
        endIfOpen(streamId);
    }

    private void endIfOpen(int streamId) {
        Exchange exchange = streams.get(streamId);
        if (exchange != null) {
            end(exchange);
        }
    }

    @Override
    public void onPing(long payload) {
        connection.markActive();
        super.onPing(payload);
    }

    private void end(Exchange exchange) {
        remove(exchange);
        if (exchange.hurry != null) {
            connection.answered(exchange);
            if (!exchange.answered) {
                channel.eventLoop().execute(exchange.hurry);
            }
        }
        exchange.answered = true;
        exchange.hold(-exchange.bufferedBytes);
        if (!exchange.whole) {
            unfinishedRequests--;
        }
        closeIfDrained();
    }

    /** Requests that are on their way are still taken, until a ping shows that the client has heard: RFC 9113, 6.8. */
    @Override
    public void drain() {
        writer.goAway(Integer.MAX_VALUE, Http2Error.NO_ERROR);
        writer.ping(false, 0);
        channel.eventLoop().schedule(this::takeNoMore, LAST_REQUESTS_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void onPingAcknowledged() {
        takeNoMore();
    }

    @Override
    public void takeNoMore() {
        if (!draining && channel.isOpen()) {
            draining = true;
            writer.goAway(lastPeerStreamId, Http2Error.NO_ERROR);
            writer.flush();
            closeIfDrained();
        }
    }

    private void closeIfDrained() {
        if (draining && streams.isEmpty()) {
            writer.flush();
            connection.closeAfterWrites();
        }
    }

    @Override
    void onInputClosed() {
        connection.drain();
        takeNoMore();
    }

    /** A client that doesn't read its answers isn't read from. */
    @Override
    void onActivity() {
        connection.setReading(channel.isWritable());
        connection.countUnsent();
    }

    @Override
    public boolean owesAnswer() {
        return streams.size() > unfinishedRequests + blocked.size();
    }

    @Override
    public void expireRequests(long begunBeforeMs) {
        if (unfinishedRequests == 0) {
            return;
        }
        for (Exchange exchange : List.copyOf(streams.values())) {
            if (!exchange.whole && exchange.begunAtMs < begunBeforeMs) {
                writer.reset(exchange.id, Http2Error.CANCEL);
                end(exchange);
            }
        }
    }
}
