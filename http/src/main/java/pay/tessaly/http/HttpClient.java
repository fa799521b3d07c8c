package pay.tessaly.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls one server from one event loop, over a pool of connections that grows before streams run out. It never retries:
 * only the caller knows whether that is safe, though {@link Response#NOT_SENT} always is.
 *
 * <p>A connection stays with the address that it was dialled at. So each has a greatest age, and repeated errors bring a new look-up.
 */
public final class HttpClient implements AutoCloseable {
    /** A request that has found no connection by then fails unsent, so that none leaves long after it was decided. */
    public static final long UNWRITTEN_MS_MAX = 1000;

    /** Common firewalls drop a request that names no program. */
    static final String USER_AGENT = "Tessaly-Pay";

    private static final Logger LOG = LoggerFactory.getLogger(HttpClient.class);
    private static final int WAITING_MAX = 131_072;
    // One client makes the calls of two cores.
    private static final int HTTP_1_CONNECTIONS_MAX = 8192;
    private static final int HTTP_2_CONNECTIONS_MAX = 256;
    private static final int DIALS_A_TURN = 16;
    /** Longer than a busy reactor's tick, at which it reads its sockets. */
    private static final long DIAL_TURN_MS = 4;

    private static final long SWEEP_MS = 50;
    private static final long REDIAL_AFTER_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LOG_EVERY_NS = TimeUnit.SECONDS.toNanos(30);
    private static final Duration GREATEST_AGE = Duration.ofSeconds(30);

    /** An old HTTP/2 connection serves until its own successor does. If none can be made, the next try is this much later. */
    private static final long RENEW_EVERY_NS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final Addresses addresses = new Addresses();
    private final Dialer dialer;
    private final VersionChoice version;
    private final Executor guard;
    private final Purpose purpose;
    private final Set<Pooled> pool = new LinkedHashSet<>();
    /** All that have room, and perhaps some that no longer do. */
    private final SequencedSet<Pooled> roomy = new LinkedHashSet<>();

    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private final StreamForecast forecast = new StreamForecast();
    private @Nullable ClientConnection current;
    /** What the server allowed on its latest HTTP/2 connection. */
    private int streamsOfOne = Http2Session.STREAMS_MAX;

    private int dialing;
    private int dialsInTurn;
    private long redialAtNs = System.nanoTime();
    private long logAtNs = redialAtNs;
    private long sentAtNs = redialAtNs;
    private long greatestAgeNs = GREATEST_AGE.toNanos();
    private boolean unreachable;
    private boolean sweepScheduled;
    private boolean closed;
    private boolean usesHuffman;

    private final class Pooled implements ClientConnection.Owner {
        final boolean http2;
        final InetAddress address;
        final ClientConnection connection;
        final long connectedNs = System.nanoTime();
        private long oldAtNs;
        private long renewAtNs = connectedNs;
        /** The one that it retires once it has heard the server. */
        private @Nullable Pooled predecessor;

        private boolean awaitsSuccessor;
        private boolean wasHeard;
        private boolean isRetired;

        Pooled(Channel channel, InetAddress address, boolean http2, @Nullable Pooled predecessor) {
            this.http2 = http2;
            this.address = address;
            this.predecessor = predecessor;
            // A burst opens many, whose handshakes shouldn't all come again at one moment.
            oldAtNs = connectedNs + greatestAgeNs - ThreadLocalRandom.current().nextLong(greatestAgeNs / 3);
            connection = http2
                    ? new Http2ClientConnection(channel, dialer.origin(), usesHuffman, guard, this)
                    : new Http1ClientConnection(channel, dialer.origin(), purpose, this);
        }

        @Override
        public void onRoom() {
            unreachable = false;
            if (!wasHeard && connection.hasHeardServer()) {
                wasHeard = true;
                version.heard(http2, connectedNs);
                if (http2) {
                    streamsOfOne = Math.max(1, connection.streams().allowed());
                }
                if (predecessor != null) {
                    retire(predecessor);
                    predecessor = null;
                }
            }
            if (wasHeard && isSurplus(this)) {
                connection.abort();
                return;
            }
            roomy.add(this);
            writeWaiting();
        }

        @Override
        public void onStatus(int status) {
            if (!isRetired && addresses.onStatus(address, status, System.nanoTime())) {
                leave(this);
            }
        }

        /** A NAT that has dropped one connection has most likely dropped the idle ones too, and each would cost a call its timeout. */
        @Override
        public void onLost(long writtenNs) {
            if (wasHeard) {
                retireIf(other -> other.connection.isUnprovenSince(writtenNs));
            }
        }

        boolean isOld(long nowNs) {
            return !isRetired && nowNs - oldAtNs >= 0;
        }
    }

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
        this(loop, base, tls, protocol, guard, Purpose.CALLS, OpenFiles.OF_PROCESS);
    }

    HttpClient(
            EventLoop loop,
            URI base,
            @Nullable SslContext tls,
            Protocol protocol,
            Executor guard,
            Purpose purpose,
            OpenFiles budget) {
        this.purpose = purpose;
        Origin origin = Origin.of(base);
        this.loop = loop;
        this.dialer = new Dialer(
                loop,
                origin,
                origin.isSecure() ? orStandardTrust(tls, protocol) : null,
                purpose.dialMsMax,
                budget,
                addresses);
        version = new VersionChoice(protocol);
        this.guard = guard;
    }

    /** An HTTP/1.1 client whose answers have no body, and whose requests may wait for a connection until their timeout. */
    public static HttpClient forNotices(EventLoop loop, URI base, Executor guard) {
        return new HttpClient(loop, base, null, Protocol.HTTP_1_1, guard, Purpose.NOTICES, OpenFiles.OF_PROCESS);
    }

    /** A client that can reach nothing but this Unix socket. */
    public static HttpClient overDomainSocket(
            EventLoop loop, DomainSocketAddress socket, Protocol protocol, Executor guard) {
        var client = new HttpClient(loop, URI.create("http://localhost"), null, protocol, guard);
        client.dialer.divertTo(socket);
        return client;
    }

    /** Whether new HTTP/2 connections Huffman-code their headers. That saves a few bytes and costs CPU at both ends, so it is only for playing other clients. */
    public void setHuffman(boolean isOn) {
        usesHuffman = isOn;
    }

    /** For the connections that it opens from now on. */
    public void setGreatestAge(Duration age) {
        greatestAgeNs = age.toNanos();
    }

    /**
     * Call it on the loop. {@code onResponse} is called exactly once, on the loop and never before this returns, with
     * status 0 if no answer came. Timeouts are noticed up to 50 ms late.
     */
    public void send(Request request, long timeoutMs, Consumer<Response> onResponse) {
        sendAfter(0, request, timeoutMs, onResponse);
    }

    /** Like {@link #send}, for a request that has waited elsewhere. That counts towards its timeout and {@link #UNWRITTEN_MS_MAX}. */
    public void sendAfter(long waitedMs, Request request, long timeoutMs, Consumer<Response> onResponse) {
        if (!loop.inEventLoop()) {
            throw new IllegalStateException("A client may be used on its own event loop only");
        }
        long nowNs = System.nanoTime();
        sentAtNs = nowNs;
        long decidedNs = nowNs - TimeUnit.MILLISECONDS.toNanos(waitedMs);
        var call = new Call(
                decidedNs + TimeUnit.MILLISECONDS.toNanos(Math.min(timeoutMs, Integer.MAX_VALUE)), guard, onResponse);
        ClientConnection connection = waiting.isEmpty() ? withRoom() : null;
        if (connection != null) {
            connection.begin(request, call);
        } else if (closed || waiting.size() >= WAITING_MAX) {
            loop.execute(() -> call.finish(Response.NOT_SENT));
        } else {
            long writeByNs =
                    Math.min(call.deadlineNs, decidedNs + TimeUnit.MILLISECONDS.toNanos(purpose.unwrittenMsMax));
            waiting.add(new Waiting(request, call, writeByNs));
            // Growing goes through the pool, and the sweep sees to whatever this leaves.
            if (!version.expectsHttp2() || (waiting.size() - 1) % streamsOfOne == 0) {
                grow(nowNs);
            }
            scheduleSweep();
        }
    }

    /** Fails the open calls and closes the connections, soon. Any thread may call it. */
    @Override
    public void close() {
        if (!loop.isShuttingDown()) {
            loop.execute(() -> {
                closed = true;
                List.copyOf(pool).forEach(pooled -> pooled.connection.abort());
                failWaiting();
            });
        }
    }

    /** Stays with one connection until it is full, so that calls made together share a write. */
    private @Nullable ClientConnection withRoom() {
        while (current == null || !current.hasRoom()) {
            if (roomy.isEmpty()) {
                return null;
            }
            current = roomy.removeFirst().connection;
        }
        return current;
    }

    private void writeWaiting() {
        while (!waiting.isEmpty()) {
            if (waiting.getFirst().writeByNs <= System.nanoTime()) {
                waiting.removeFirst().call.finish(Response.NOT_SENT);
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
        failed.forEach(each -> each.call.finish(Response.NOT_SENT));
    }

    private void grow(long nowNs) {
        int callsPerConnection = version.expectsHttp2() ? streamsOfOne : 1;
        growBy(Math.ceilDiv(waiting.size(), callsPerConnection), nowNs);
    }

    private void growAhead(long nowNs) {
        StreamForecast.Streams all = StreamForecast.Streams.NONE;
        for (Pooled pooled : pool) {
            all = all.plus(pooled.connection.streams());
        }
        int lacking = forecast.shortfall(all);
        // A connection for HTTP/1.1 adds no stream, so each sweep would dial another.
        if (version.expectsHttp2()) {
            growBy(Math.ceilDiv(lacking, streamsOfOne), nowNs);
        }
    }

    /** Those that are being opened count towards the number. */
    private void growBy(int connections, long nowNs) {
        boolean http2 = version.expectsHttp2();
        int connectionsMax = http2
                ? HTTP_2_CONNECTIONS_MAX
                        + (int) pool.stream().filter(pooled -> !pooled.http2).count()
                : HTTP_1_CONNECTIONS_MAX;
        long wanted = Math.min(connections, unreachable || version.isInDoubt() ? 1 : connectionsMax);
        if (dialing >= wanted || pool.size() + dialing >= connectionsMax || nowNs < redialAtNs) {
            return;
        }
        wanted = Math.min(wanted, dialer.room());
        long opening = http2
                ? pool.stream()
                        .filter(pooled -> pooled.http2 && pooled.connection.isOpening())
                        .count()
                : 0;
        while (dialing + opening < wanted && pool.size() + dialing < connectionsMax && takeTurnToDial()) {
            dial(null);
        }
    }

    /**
     * After a stall many calls wait, though their connections' answers lie unread. A dial for each would stall the loop again, and so
     * on without end. So the loop reads its sockets after every few dials.
     */
    private boolean takeTurnToDial() {
        if (dialsInTurn == 0) {
            loop.schedule(
                    () -> {
                        dialsInTurn = 0;
                        if (!closed) {
                            grow(System.nanoTime());
                        }
                    },
                    DIAL_TURN_MS,
                    TimeUnit.MILLISECONDS);
        }
        return dialsInTurn++ < DIALS_A_TURN;
    }

    private void dial(@Nullable Pooled predecessor) {
        dialing++;
        dialer.dial((channel, address) -> onDialed(channel, address, predecessor), cause -> {
            dialing--;
            onNoSuccessor(predecessor);
            if (!(cause instanceof Dialer.NoFileLeft)) {
                onUnreachable(cause.toString());
            }
        });
    }

    /**
     * If the name leads nowhere else, only this connection is replaced. A balancer may give its successor another backend, and a
     * server that is merely failing is spared a handshake for every connection.
     */
    private void leave(Pooled erring) {
        Runnable replace = () -> erring.oldAtNs = System.nanoTime();
        dialer.lookUp(
                found -> {
                    if (found.getFirst().equals(erring.address)) {
                        replace.run();
                    } else {
                        retireIf(pooled -> pooled.address.equals(erring.address));
                    }
                },
                _ -> replace.run());
    }

    private void retireIf(Predicate<Pooled> isDue) {
        pool.stream().filter(isDue).toList().forEach(this::retire);
    }

    private void retire(Pooled pooled) {
        pooled.isRetired = true;
        pooled.connection.retire();
    }

    /**
     * Many calls share an HTTP/2 connection, and would all wait for the handshake if it were retired first. It needs no successor if it is
     * unused, or if the others suffice, which is how the pool shrinks after a burst.
     */
    private void renew(Pooled old, long nowNs) {
        if (!old.http2 || !version.expectsHttp2() || forecast.suffices(streamsBesides(old))) {
            retire(old);
        } else if (!old.awaitsSuccessor
                && sentAtNs - old.oldAtNs >= 0
                && nowNs - old.renewAtNs >= 0
                && takeTurnToDial()) {
            old.awaitsSuccessor = true;
            dial(old);
        }
    }

    private int streamsBesides(Pooled spared) {
        return pool.stream()
                .filter(pooled -> pooled != spared)
                .mapToInt(pooled -> pooled.connection.streams().allowed())
                .sum();
    }

    private static void onNoSuccessor(@Nullable Pooled old) {
        if (old != null) {
            old.awaitsSuccessor = false;
            old.renewAtNs = System.nanoTime() + RENEW_EVERY_NS;
        }
    }

    private void onDialed(Channel channel, InetAddress address, @Nullable Pooled predecessor) {
        dialing--;
        if (closed) {
            channel.close();
            return;
        }
        var pooled = new Pooled(channel, address, version.speaksHttp2(channel), predecessor);
        pool.add(pooled);
        channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            // This is never inside a send, and comes after the decoder has seen the close, which may end an answer.
            @Override
            public void channelUnregistered(ChannelHandlerContext context) {
                onClosed(pooled);
            }
        });
        scheduleSweep();
        pooled.connection.start();
    }

    private void onClosed(Pooled pooled) {
        pool.remove(pooled);
        roomy.remove(pooled);
        onNoSuccessor(pooled.predecessor);
        if (pooled.connection.timedOut()) {
            addresses.passOver(pooled.address);
        }
        pooled.connection.failAll();
        if (pooled.connection.isOpening() && !closed) {
            if (pooled.connection.timedOut()
                    ? version.silentInHttp2(pooled.connectedNs)
                    : version.refused(pooled.http2)) {
                grow(System.nanoTime());
                return;
            }
            addresses.passOver(pooled.address);
            if (pooled.http2) {
                onUnreachable("it didn't answer in HTTP/2");
            }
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
        for (Pooled pooled : List.copyOf(pool)) {
            pooled.connection.sweep(nowNs);
            if (pooled.isOld(nowNs)) {
                renew(pooled, nowNs);
            }
            if (pooled.connection.hasRoom()) {
                roomy.add(pooled);
            }
        }
        writeWaiting();
        grow(nowNs);
        if (!closed) {
            growAhead(nowNs);
        }
    }

    /** Calls take the pool's connections in turn, so under any load none would ever close for being idle. */
    private boolean isSurplus(Pooled pooled) {
        return !pooled.http2 && (version.hasHttp2() || (pool.size() > 1 && dialer.room() < 0));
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
