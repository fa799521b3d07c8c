package pay.tessaly.http;

import io.netty.channel.EventLoopGroup;
import java.util.function.ToIntFunction;
import java.util.stream.StreamSupport;

/**
 * What clients may cost a server.
 *
 * @param connectionsMax beyond it, or beyond their share of the {@link OpenFiles}, the connection that has been idle longest makes way
 * @param bufferedBytesPerLoopMax requests that await an answer, and unsent answers; beyond it, the connection that holds most is
 *     closed
 * @param requestMs the time to send a body once its headers have arrived
 * @param idleMs how long a connection may go without a request or an answer
 * @param bodyBytesMax the largest body for a request target; half of the buffer at most
 */
record ServerLimits(
        int connectionsMax,
        int bufferedBytesPerLoopMax,
        long requestMs,
        long idleMs,
        ToIntFunction<String> bodyBytesMax) {
    static final int HEADER_BYTES_MAX = 16 * 1024;

    /** What a request's objects cost, besides its own bytes. */
    static final int REQUEST_OVERHEAD_BYTES = 512;

    /**
     * Clients get at most a quarter of the process's heap. The idle time is longer than the 60 s
     * for which an answer may be held.
     */
    static ServerLimits standard(EventLoopGroup group, ToIntFunction<String> bodyBytesMax) {
        return holding(Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 4 / loopsOf(group)), bodyBytesMax);
    }

    /** For a server that stands in for a gateway. A slow one holds every call that a cluster has open, so those get half of the heap. */
    static ServerLimits roomy(EventLoopGroup group, ToIntFunction<String> bodyBytesMax) {
        return holding(Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 2 / loopsOf(group)), bodyBytesMax);
    }

    private static ServerLimits holding(long bytesPerLoop, ToIntFunction<String> bodyBytesMax) {
        return new ServerLimits(32_768, (int) bytesPerLoop, 30_000, 120_000, bodyBytesMax);
    }

    private static long loopsOf(EventLoopGroup group) {
        return StreamSupport.stream(group.spliterator(), false).count();
    }

    int bodyLimit(String target) {
        return Math.min(bodyBytesMax.applyAsInt(target), bufferedBytesPerLoopMax / 2);
    }
}
