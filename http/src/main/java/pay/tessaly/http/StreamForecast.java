package pay.tessaly.http;

/**
 * Foresees that a client's HTTP/2 connections will be full, so that the next is ready by then. Otherwise every call waits for a
 * look-up and two handshakes each time that a burst fills one.
 */
final class StreamForecast {
    /** At a sweep every 50 ms, this is time for the handshakes with a server on another continent. */
    private static final int SWEEPS_AHEAD = 8;

    /** @param free on connections that take more calls */
    record Streams(int open, int free) {
        static final Streams NONE = new Streams(0, 0);

        Streams plus(Streams other) {
            return new Streams(open + other.open, free + other.free);
        }
    }

    private int lastOpen;
    private int lastRise;

    /** How many streams will be lacking, if any. Only a rise in two sweeps running counts, so that one batch of calls opens nothing. */
    int shortfall(Streams now) {
        int rise = now.open - lastOpen;
        int steadyRise = Math.min(rise, lastRise);
        lastOpen = now.open;
        lastRise = rise;
        return steadyRise <= 0 ? 0 : Math.max(0, steadyRise * SWEEPS_AHEAD - now.free);
    }
}
