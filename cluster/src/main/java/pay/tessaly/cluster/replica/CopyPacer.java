package pay.tessaly.cluster.replica;

import pay.tessaly.cluster.host.Loop;

/**
 * Decides how fast one copy goes, from how long its pieces take. A move keeps the network and the disks busy half of
 * the time at most, so it speeds up on fast ones, and slows down when payments queue for them.
 */
final class CopyPacer {
    /** Several times what the busiest shard's history grows by, so the copy always catches up. */
    static final long MIN_BYTES_PER_S = 16 << 20;

    /** Payments share the connection and the reactor, and wait behind a piece for as long as it takes to pass. */
    private static final long MAX_TRANSFER_MS = 10;

    private final boolean yields;
    private int pieceBytes = Export.PIECE_BYTES;
    private long roundTripMs = Long.MAX_VALUE;
    private long transferMs;
    private double writeMsPerByte;

    /** @param yields false if the shard is short of a replica that only this copy holds back */
    CopyPacer(boolean yields) {
        this.yields = yields;
    }

    int pieceBytes() {
        return pieceBytes;
    }

    /** Whether round trips, and not bytes, take most of a short copy's time. */
    boolean isDistant() {
        return roundTripMs > MAX_TRANSFER_MS;
    }

    /** Any answer bounds the round trip, which is time in which nothing is busy. */
    void onAnswer(long tookMs) {
        roundTripMs = Math.min(roundTripMs, tookMs);
    }

    /** Pieces grow only where the distance, and not their size, takes most of the time. */
    void onFetched(long tookMs) {
        onAnswer(tookMs);
        transferMs = tookMs - roundTripMs;
        if (2 * transferMs < Math.min(roundTripMs, MAX_TRANSFER_MS)) {
            pieceBytes = Math.min(2 * pieceBytes, Export.MAX_PIECE_BYTES);
        } else if (transferMs > MAX_TRANSFER_MS) {
            pieceBytes = Math.max(pieceBytes / 2, Export.PIECE_BYTES);
        }
    }

    void onWritten(long tookMs, long bytes) {
        writeMsPerByte = (double) tookMs / bytes;
    }

    /** Asks for the next piece when it is due. */
    void pace(Loop loop, long askedMs, int bytes, Runnable next) {
        long pauseMs = askedMs + periodMs(bytes) - loop.nowMs();
        if (pauseMs > 0) {
            loop.schedule(pauseMs, next);
        } else {
            next.run();
        }
    }

    /** How long after asking for a piece of this size the next may be asked for. */
    long periodMs(int bytes) {
        long writeMs = Math.round(writeMsPerByte * bytes);
        return yields ? Math.min(2 * Math.max(transferMs, writeMs), bytes * 1000L / MIN_BYTES_PER_S) : 0;
    }
}
