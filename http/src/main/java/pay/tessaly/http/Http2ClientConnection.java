package pay.tessaly.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Makes calls over one HTTP/2 connection. */
final class Http2ClientConnection extends Http2Session<Call> implements ClientConnection {
    /** Answers may rightly be held for a minute, so only an unanswered ping shows that a connection is dead. */
    private static final long PING_AFTER_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long PING_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);
    private static final int LAST_STREAM_ID = Integer.MAX_VALUE - 2;

    private final Origin origin;
    private final Owner owner;
    private final RestingStreams resting;

    /** The call that was woken last. Most end with their next frame, and so never cost a cache miss in the map of streams. */
    private @Nullable Call woken;

    private int streamsMax;
    private int nextStreamId = 1;
    private boolean opening = true;
    private boolean draining;
    private boolean heardSinceSweep;
    private boolean usedSinceSweep;
    private boolean pinged;
    private boolean dead;
    private long quietSinceNs = System.nanoTime();
    private long usedAtNs = quietSinceNs;
    /** No call is due before this, so most sweeps skip the streams. */
    private long earliestDeadlineNs = Long.MAX_VALUE;

    Http2ClientConnection(Channel channel, Origin origin, boolean usesHuffman, Executor guard, Owner owner) {
        super(channel, usesHuffman);
        this.origin = origin;
        this.owner = owner;
        resting = new RestingStreams(guard, call -> {
            shelveWoken();
            woken = call;
        });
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
    public boolean hasHeardServer() {
        return !opening;
    }

    @Override
    public boolean timedOut() {
        return dead;
    }

    @Override
    public boolean hasRoom() {
        return openCalls() < streamsMax && !draining && blocked.isEmpty() && channel.isWritable();
    }

    @Override
    public StreamForecast.Streams streams() {
        int allowed = draining ? 0 : streamsMax;
        return new StreamForecast.Streams(openCalls(), Math.max(0, allowed - openCalls()), allowed);
    }

    private int openCalls() {
        return streams.size() + resting.size() + (woken == null ? 0 : 1);
    }

    private void shelveWoken() {
        if (woken != null) {
            streams.put(woken.id, woken);
            woken = null;
        }
    }

    private List<Call> awakeCalls() {
        shelveWoken();
        return List.copyOf(streams.values());
    }

    @Override
    void remove(Call call) {
        if (call == woken) {
            woken = null;
        } else {
            super.remove(call);
        }
    }

    @Override
    @Nullable
    Call find(int streamId) {
        resting.wake(streamId);
        return woken != null && woken.id == streamId ? woken : streams.get(streamId);
    }

    @Override
    public int prefetch(int streamId) {
        return resting.prefetch(streamId);
    }

    @Override
    public void begin(Request request, Call call) {
        call.id = nextStreamId;
        nextStreamId += 2;
        usedSinceSweep = true;
        draining = nextStreamId > LAST_STREAM_ID;
        earliestDeadlineNs = Math.min(earliestDeadlineNs, call.deadlineNs);
        headerBlock.accept(":method", request.method());
        headerBlock.accept(":scheme", origin.scheme());
        headerBlock.accept(":authority", origin.authority());
        headerBlock.accept(":path", origin.resolve(request.target()));
        headerBlock.accept("user-agent", HttpClient.USER_AGENT);
        call.isHead = request.method().equals("HEAD");
        // Without a length, a proxy passes the body on in chunks, which simple servers can't read.
        if (request.body().length > 0 || !(call.isHead || request.method().equals("GET"))) {
            headerBlock.accept("content-length", Integer.toString(request.body().length));
        }
        request.headers().forEach(headerBlock);
        writer.flushWithin(HttpClient.UNWRITTEN_MS_MAX);
        send(call, request.body());
        if (call.unsentBytes() > 0) {
            streams.put(call.id, call);
        } else {
            resting.add(call);
        }
    }

    @Override
    void onBodySent(Call call) {
        call.outgoing = BodyBuffer.EMPTY;
        call.sentBytes = 0;
    }

    @Override
    public void onSettings(Http2Settings settings) {
        super.onSettings(settings);
        if (settings.maxConcurrentStreams() != null) {
            streamsMax = (int) Math.min(STREAMS_MAX, settings.maxConcurrentStreams());
        } else if (opening) {
            streamsMax = STREAMS_MAX;
        }
        opening = false;
    }

    @Override
    public void onHeaders(int streamId, Http2Head headers, boolean endStream) {
        Call call = find(streamId);
        if (call == null) {
            return;
        }
        if (headers.status == Http2Head.NOT_A_NUMBER) {
            onStreamError(streamId, Http2Error.PROTOCOL_ERROR);
            return;
        }
        // Informational answers come before the real one, and trailers after it.
        if (call.status < 200) {
            call.status = headers.status;
            call.headers = headers;
            if (call.status >= 200 && call.status != 204 && call.status != 304 && !call.isHead) {
                call.expectBody(headers);
            }
        }
        if (endStream) {
            complete(call);
        }
    }

    @Override
    void onBody(Call call, byte[] bytes, int from, int to, boolean endStream) {
        if (call.status < 200 || call.incoming().length() + to - from > RESPONSE_BYTES_MAX) {
            cancel(call);
            return;
        }
        call.incoming().append(bytes, from, to);
        if (endStream) {
            complete(call);
        }
    }

    private void complete(Call call) {
        if (call.unsentBytes() > 0) {
            writer.reset(call.id, Http2Error.CANCEL);
        }
        remove(call);
        boolean isWhole = call.status >= 200 && call.hasDeclaredLength();
        owner.onStatus(isWhole ? call.status : 0);
        call.finish(isWhole ? new Response(call.status, call.headers, call.takeIncoming()) : Response.NO_ANSWER);
    }

    @Override
    void onMalformed(int streamId) {
        Call call = find(streamId);
        if (call != null) {
            fail(call, Response.NO_ANSWER);
        }
    }

    private void cancel(Call call) {
        writer.reset(call.id, Http2Error.CANCEL);
        fail(call, Response.NO_ANSWER);
    }

    private void fail(Call call, Response how) {
        remove(call);
        owner.onStatus(how.status());
        call.finish(how);
    }

    @Override
    public void onReset(int streamId, long errorCode) {
        Call call = find(streamId);
        if (call != null) {
            fail(call, errorCode == Http2Error.REFUSED_STREAM.code() ? Response.NOT_SENT : Response.NO_ANSWER);
        }
    }

    @Override
    public void onGoAway(int lastStreamId) {
        failAbove(lastStreamId, Response.NOT_SENT);
    }

    @Override
    public void retire() {
        draining = true;
    }

    @Override
    public void abort() {
        channel.close();
    }

    @Override
    public void failAll() {
        failAbove(0, Response.NO_ANSWER);
    }

    private void failAbove(int streamId, Response how) {
        draining = true;
        resting.wakeThoseDueBy(Long.MAX_VALUE);
        for (Call call : awakeCalls()) {
            if (call.id > streamId) {
                fail(call, how);
            }
        }
    }

    @Override
    void onActivity() {
        heardSinceSweep = true;
        if (hasRoom()) {
            owner.onRoom();
        }
    }

    @Override
    public void sweep(long nowNs) {
        if (earliestDeadlineNs <= nowNs) {
            cancelOverdue(nowNs);
        }
        if (usedSinceSweep || openCalls() > 0) {
            usedSinceSweep = false;
            usedAtNs = nowNs;
        }
        if (heardSinceSweep) {
            heardSinceSweep = false;
            pinged = false;
            quietSinceNs = nowNs;
        }
        dead = pinged && nowNs - quietSinceNs > PING_TIMEOUT_NS;
        if (dead || (openCalls() == 0 && (draining || nowNs - usedAtNs > IDLE_NS))) {
            channel.close();
        } else if (!pinged && nowNs - quietSinceNs > PING_AFTER_NS && (opening || usedAtNs >= quietSinceNs)) {
            pinged = true;
            quietSinceNs = nowNs;
            writer.ping(false, 0);
        }
    }

    private void cancelOverdue(long nowNs) {
        earliestDeadlineNs = resting.wakeThoseDueBy(nowNs);
        for (Call call : awakeCalls()) {
            if (call.deadlineNs <= nowNs) {
                cancel(call);
            } else {
                earliestDeadlineNs = Math.min(earliestDeadlineNs, call.deadlineNs);
            }
        }
    }
}
