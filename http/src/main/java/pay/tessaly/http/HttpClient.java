package pay.tessaly.http;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls one server from one event loop, over a pool of connections that grows as streams run out. It never retries:
 * only the caller knows whether that is safe.
 */
public final class HttpClient implements AutoCloseable {
    /** A request that has found no connection by then fails unsent, so that none leaves long after it was decided. */
    public static final long UNWRITTEN_MS_MAX = 1000;

    private static final Logger LOG = LoggerFactory.getLogger(HttpClient.class);
    private static final int WAITING_MAX = 131_072;
    private static final long SWEEP_MS = 50;
    private static final long REDIAL_AFTER_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LOG_EVERY_NS = TimeUnit.SECONDS.toNanos(30);

    private final EventLoop loop;
    private final Dialer dialer;
    private final Protocol protocol;
    private final Executor guard;
    private final int connectionsMax;
    private final int callsPerConnection;
    private final List<Pooled> pool = new ArrayList<>();
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private int dialing;
    private int lastUsed;
    private long redialAtNs = System.nanoTime();
    private long logAtNs = redialAtNs;
    private boolean unreachable;
    private boolean sweepScheduled;
    private boolean closed;

    private record Pooled(Channel channel, ClientConnection connection) {}

    private record Waiting(Request request, Call call, long writeByNs) {}

    /** A client that speaks HTTP/2. */
    public HttpClient(EventLoop loop, URI base, @Nullable SslContext tls) {
        this(loop, base, tls, Protocol.HTTP_2);
    }

    /** A client that logs a callback's exception, and goes on with its other calls. */
    public HttpClient(EventLoop loop, URI base, @Nullable SslContext tls, Protocol protocol) {
        this(loop, base, tls, protocol, HttpClient::runOrLog);
    }

    /**
     * @param tls for an https URL: from {@link Tls#forClient}, or null for {@link Trust}'s authorities
     * @param guard runs each callback at once, and lets no exception out
     */
    public HttpClient(EventLoop loop, URI base, @Nullable SslContext tls, Protocol protocol, Executor guard) {
        Origin origin = Origin.of(base);
        this.loop = loop;
        this.dialer = new Dialer(loop, origin, origin.isSecure() ? orStandardTrust(tls, protocol) : null);
        this.protocol = protocol;
        this.guard = guard;
        this.connectionsMax = protocol == Protocol.HTTP_2 ? 128 : 4096;
        this.callsPerConnection = protocol == Protocol.HTTP_2 ? Http2Session.STREAMS_MAX : 1;
    }

    /**
     * Call it on the loop. {@code onResponse} is called exactly once, on the loop and never before this returns, with
     * status 0 if no answer came. Timeouts are noticed up to 50 ms late.
     */
    public void send(Request request, long timeoutMs, Consumer<Response> onResponse) {
        if (!loop.inEventLoop()) {
            throw new IllegalStateException("A client may be used on its own event loop only");
        }
        long nowNs = System.nanoTime();
        var call = new Call(
                nowNs + TimeUnit.MILLISECONDS.toNanos(Math.min(timeoutMs, Integer.MAX_VALUE)), guard, onResponse);
        ClientConnection connection = waiting.isEmpty() ? withRoom() : null;
        if (connection != null) {
            connection.begin(request, call);
        } else if (closed || waiting.size() >= WAITING_MAX) {
            loop.execute(() -> call.finish(Response.NO_ANSWER));
        } else {
            long writeByNs = Math.min(call.deadlineNs, nowNs + TimeUnit.MILLISECONDS.toNanos(UNWRITTEN_MS_MAX));
            waiting.add(new Waiting(request, call, writeByNs));
            grow(nowNs);
            scheduleSweep();
        }
    }

    /** Fails the open calls and closes the connections, soon. Any thread may call it. */
    @Override
    public void close() {
        if (!loop.isShuttingDown()) {
            loop.execute(() -> {
                closed = true;
                List.copyOf(pool).forEach(pooled -> pooled.channel.close());
                failWaiting();
            });
        }
    }

    /** Stays with one connection until it is full, so that calls made together share a write. */
    private @Nullable ClientConnection withRoom() {
        for (int tried = 0; tried < pool.size(); tried++, lastUsed++) {
            if (lastUsed >= pool.size()) {
                lastUsed = 0;
            }
            ClientConnection connection = pool.get(lastUsed).connection;
            if (connection.hasRoom()) {
                return connection;
            }
        }
        return null;
    }

    private void writeWaiting() {
        while (!waiting.isEmpty()) {
            if (waiting.getFirst().writeByNs <= System.nanoTime()) {
                waiting.removeFirst().call.finish(Response.NO_ANSWER);
                continue;
            }
            ClientConnection connection = withRoom();
            if (connection == null) {
                return;
            }
            Waiting next = waiting.removeFirst();
            connection.begin(next.request, next.call);
        }
    }

    private void failWaiting() {
        List<Waiting> failed = List.copyOf(waiting);
        waiting.clear();
        failed.forEach(each -> each.call.finish(Response.NO_ANSWER));
    }

    private void grow(long nowNs) {
        int wanted = Math.min(Math.ceilDiv(waiting.size(), callsPerConnection), unreachable ? 1 : connectionsMax);
        if (dialing >= wanted || pool.size() + dialing >= connectionsMax || nowNs < redialAtNs) {
            return;
        }
        long opening = protocol == Protocol.HTTP_2
                ? pool.stream().filter(pooled -> pooled.connection.isOpening()).count()
                : 0;
        while (dialing + opening < wanted && pool.size() + dialing < connectionsMax) {
            dialing++;
            dialer.dial(this::onDialed, cause -> {
                dialing--;
                onUnreachable(cause.toString());
            });
        }
    }

    private void onDialed(Channel channel) {
        dialing--;
        if (closed) {
            channel.close();
            return;
        }
        Runnable onRoom = () -> {
            unreachable = false;
            writeWaiting();
        };
        ClientConnection connection = switch (protocol) {
            case HTTP_1_1 -> new Http1ClientConnection(channel, dialer.origin(), onRoom);
            case HTTP_2 -> new Http2ClientConnection(channel, dialer.origin(), onRoom);
        };
        var pooled = new Pooled(channel, connection);
        pool.add(pooled);
        // A write inside send can close the channel, so the calls are failed from a task of their own.
        channel.closeFuture().addListener(_ -> loop.execute(() -> onClosed(pooled)));
        scheduleSweep();
        connection.start();
    }

    private void onClosed(Pooled pooled) {
        pool.remove(pooled);
        pooled.connection.failAll();
        if (pooled.connection.isOpening() && !closed) {
            onUnreachable("it didn't answer in HTTP/2");
        }
    }

    private void onUnreachable(String cause) {
        long nowNs = System.nanoTime();
        if (nowNs >= logAtNs) {
            logAtNs = nowNs + LOG_EVERY_NS;
            LOG.info("Can't reach {}: {}", dialer.origin().authority(), cause);
        }
        unreachable = true;
        redialAtNs = nowNs + REDIAL_AFTER_NS;
        if (pool.isEmpty() && dialing == 0) {
            failWaiting();
        }
    }

    private void scheduleSweep() {
        if (!sweepScheduled) {
            sweepScheduled = true;
            loop.schedule(this::sweep, SWEEP_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void sweep() {
        sweepScheduled = false;
        if (!pool.isEmpty() || !waiting.isEmpty()) {
            scheduleSweep();
        }
        long nowNs = System.nanoTime();
        List.copyOf(pool).forEach(pooled -> pooled.connection.sweep(nowNs));
        writeWaiting();
        grow(nowNs);
    }

    private static void runOrLog(Runnable callback) {
        try {
            callback.run();
        } catch (RuntimeException e) {
            LOG.error("A call's callback failed", e);
        }
    }

    private static SslContext orStandardTrust(@Nullable SslContext tls, Protocol protocol) {
        return tls != null ? tls : Trust.forClient(protocol);
    }
}
