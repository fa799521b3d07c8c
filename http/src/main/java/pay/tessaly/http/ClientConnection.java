package pay.tessaly.http;

/** One connection of a client's pool. Times are on the {@link System#nanoTime} clock. */
interface ClientConnection {
    int RESPONSE_BYTES_MAX = 256 << 20;
    /** Shorter than servers' usual limits, so that no request meets a connection that the server is just closing. */
    long IDLE_NS = 30_000_000_000L;

    /** Its client, which is never called inside {@link #begin}. */
    interface Owner {
        void onRoom();

        /** A call has ended with this status, or with 0 if it got no answer. */
        void onStatus(int status);

        /** A call that was written then got no answer, and its connection has closed. */
        void onLost(long writtenNs);
    }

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

    /** None, unless it speaks HTTP/2. */
    default StreamForecast.Streams streams() {
        return StreamForecast.Streams.NONE;
    }

    /** Writes the request. It never calls back before it returns. */
    void begin(Request request, Call call);

    /** Fails overdue calls, and closes the connection if it is dead or unused. */
    void sweep(long nowNs);

    /** Takes no more calls, and closes once the open ones have ended. */
    void retire();

    /** Whether it has no call, has heard nothing since then, and has no ping that would show it to be dead. */
    default boolean isUnprovenSince(long sinceNs) {
        return false;
    }

    /** Closes the channel, whatever is under way. */
    void abort();

    /** Fails every call, once the channel has closed. */
    void failAll();
}
