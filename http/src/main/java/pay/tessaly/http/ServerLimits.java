package pay.tessaly.http;

import java.util.function.ToIntFunction;

/**
 * What clients may cost a server.
 *
 * @param connectionsMax beyond it, the connection that has been idle longest makes way
 * @param bufferedBytesPerLoopMax half-read requests and unsent answers; beyond it, the connection that holds most is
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

    /** The idle time is longer than the 60 s for which an answer may be held. */
    static ServerLimits standard(ToIntFunction<String> bodyBytesMax) {
        return new ServerLimits(32_768, 128 << 20, 30_000, 120_000, bodyBytesMax);
    }

    int bodyLimit(String target) {
        return Math.min(bodyBytesMax.applyAsInt(target), bufferedBytesPerLoopMax / 2);
    }
}
