package pay.tessaly.http;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One event loop's share of a server. When a limit is reached it closes the worst connection rather than the newest,
 * so that slow or silent clients can't lock the others out.
 */
final class ServerLoop {
    private static final Logger LOG = LoggerFactory.getLogger(ServerLoop.class);
    private static final long SWEEP_MS = 500;

    private final EventLoop loop;
    private final Handler handler;
    private final ServerLimits limits;
    private final int connectionsMax;
    private final Set<ServerConnection> connections = new HashSet<>();
    private final OpenFiles.Holder files = OpenFiles.OF_PROCESS.holderFor("clients");
    private final Future<?> sweeper;
    private long bufferedBytes;
    private long nowMs;
    private long dateSecond;
    private String date = "";

    ServerLoop(EventLoop loop, Handler handler, ServerLimits limits, int connectionsMax) {
        this.loop = loop;
        this.handler = handler;
        this.limits = limits;
        this.connectionsMax = connectionsMax;
        this.sweeper = loop.scheduleWithFixedDelay(this::sweep, SWEEP_MS, SWEEP_MS, TimeUnit.MILLISECONDS);
    }

    void accept(Channel channel, @Nullable SslContext tls, boolean http2) {
        long most = Math.min(connectionsMax, connections.size() + Math.max(0, files.room()));
        if (connections.size() >= most) {
            connections.stream()
                    .filter(connection -> !connection.owesAnswer())
                    .min(Comparator.comparingLong(ServerConnection::activeAtMs))
                    .ifPresent(ServerConnection::closeIdle);
        }
        if (connections.size() >= most || sweeper.isCancelled()) {
            channel.close();
            return;
        }
        var connection = new ServerConnection(this, channel);
        connections.add(connection);
        files.hold(channel);
        channel.closeFuture().addListener(_ -> connection.close());
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new ProtocolDetector(connection, http2));
    }

    void dispatch(Request request, Responder respond) {
        try {
            handler.handle(request, respond);
        } catch (RuntimeException e) {
            LOG.error("The handler failed on a {} request", request.method(), e);
            respond.accept(Refusals.HANDLER_FAILED);
        }
    }

    void addBuffered(long bytes) {
        bufferedBytes += bytes;
        if (bytes > 0 && bufferedBytes > limits.bufferedBytesPerLoopMax()) {
            Collections.max(connections, Comparator.comparingLong(ServerConnection::bufferedBytes))
                    .close();
        }
    }

    void forget(ServerConnection connection) {
        connections.remove(connection);
        bufferedBytes -= connection.bufferedBytes();
    }

    /** A coarse clock that counts sweeps, so that a pause of this process isn't blamed on its clients. */
    long nowMs() {
        return nowMs;
    }

    /** The value of an answer's {@code Date}. */
    String date() {
        long second = System.currentTimeMillis() / 1000;
        if (second != dateSecond) {
            dateSecond = second;
            date = HttpDates.format(second * 1000);
        }
        return date;
    }

    ServerLimits limits() {
        return limits;
    }

    void drain() {
        loop.submit(() -> List.copyOf(connections).forEach(ServerConnection::drain))
                .awaitUninterruptibly();
    }

    boolean isEmpty() {
        return Boolean.TRUE.equals(
                loop.submit(connections::isEmpty).awaitUninterruptibly().getNow());
    }

    void close() {
        sweeper.cancel(false);
        loop.submit(() -> List.copyOf(connections).forEach(ServerConnection::close))
                .awaitUninterruptibly();
    }

    private void sweep() {
        nowMs += SWEEP_MS;
        List.copyOf(connections).forEach(ServerConnection::sweep);
    }
}
