package pay.tessaly.http;

/** One connection of a client's pool. Times are on the {@link System#nanoTime} clock. */
interface ClientConnection {
    int RESPONSE_BYTES_MAX = 256 << 20;
    /** Shorter than servers' usual limits, so that no request meets a connection that the server is just closing. */
    long IDLE_NS = 30_000_000_000L;

    /** Takes over the channel, which has just connected. */
    void start();

    /** Whether the server has yet to say anything in this version of HTTP, though it had the chance. */
    boolean isOpening();

    /** Whether the server has said anything in this version of HTTP. */
    boolean hasHeardServer();

    /** Whether this side closed it because the server said nothing. */
    default boolean timedOut() {
        return false;
    }

    boolean hasRoom();

    /** Writes the request. It never calls back before it returns. */
    void begin(Request request, Call call);

    /** Fails overdue calls, and closes the connection if it is dead or unused. */
    void sweep(long nowNs);

    /** Closes the channel, whatever is under way. */
    void abort();

    /** Fails every call, once the channel has closed. */
    void failAll();
}
