package pay.tessaly.http;

/**
 * Foresees that a client's HTTP/2 connections will be full, so that the next is ready by then. Otherwise every call waits for a
 * look-up and two handshakes each time that a burst fills one.
 */
final class StreamForecast {
    /** At a sweep every 50 ms, this is time for the handshakes with a server on another continent. */
    private static final int SWEEPS_AHEAD = 8;

    /** The most calls that were open are remembered for one or two such spans. */
    private static final int SWEEPS_IN_A_SPAN = 100;

    /** The free and the allowed streams are those of connections that take more calls. */
    record Streams(int open, int free, int allowed) {
        static final Streams NONE = new Streams(0, 0, 0);

        Streams plus(Streams other) {
            return new Streams(open + other.open, free + other.free, allowed + other.allowed);
        }
    }

    private int lastOpen;
    private int lastRise;
    private int sweepsInSpan;
    private int mostInSpan;
    private int mostInLastSpan;

    /**
     * How many streams will be lacking, if any. Only a rise in two sweeps running counts, so that one batch of calls opens nothing.
     * A steady load wavers too, so a twelfth more streams are wanted than it takes.
     */
    int shortfall(Streams now) {
        rememberMost(now.open);
        int rise = now.open - lastOpen;
        int steadyRise = Math.min(rise, lastRise);
        lastOpen = now.open;
        lastRise = rise;
        return Math.max(0, Math.max(steadyRise * SWEEPS_AHEAD, now.open / 12) - now.free);
    }

    private void rememberMost(int open) {
        if (++sweepsInSpan == SWEEPS_IN_A_SPAN) {
            sweepsInSpan = 0;
            mostInLastSpan = mostInSpan;
            mostInSpan = 0;
        }
        mostInSpan = Math.max(mostInSpan, open);
    }

    /** Whether so many streams would have carried the recent calls, with an eighth to spare. */
    boolean suffices(int streams) {
        int most = Math.max(mostInSpan, mostInLastSpan);
        return streams > most + most / 8;
    }
}
