package pay.tessaly.cluster.store;

import org.jspecify.annotations.Nullable;

/**
 * A copy of the end of a history's file, in a ring. Most reads are for a record of the last few seconds, and this spares
 * them a system call. Its size follows the rate of writing, and one that nobody reads takes no memory.
 */
final class HistoryTail {
    private static final int MAX_BYTES = 4 << 20;

    /** The ring has room for at least this many times what is written between two calls of {@link #resize}. */
    private static final int PERIODS_KEPT = 2;

    private byte[] ring = new byte[0];
    private long start;
    private long end;
    private long endAtResize;
    private boolean wasRead;

    HistoryTail(long end) {
        this.end = end;
        start = end;
        endAtResize = end;
    }

    /** Takes the bytes that have just been written at the file's end. */
    void add(byte[] bytes, int length) {
        int kept = Math.min(length, ring.length);
        end += length;
        start = Math.max(start, end - ring.length);
        if (kept > 0) {
            int at = offsetOf(end - kept);
            int beforeWrap = Math.min(kept, ring.length - at);
            System.arraycopy(bytes, length - kept, ring, at, beforeWrap);
            System.arraycopy(bytes, length - kept + beforeWrap, ring, 0, kept - beforeWrap);
        }
    }

    /** Some bytes that the file has, or null if they aren't here. */
    byte @Nullable [] read(long position, int length) {
        wasRead |= position >= end - MAX_BYTES;
        if (position < start) {
            return null;
        }
        byte[] bytes = new byte[length];
        int at = offsetOf(position);
        int beforeWrap = Math.min(length, ring.length - at);
        System.arraycopy(ring, at, bytes, 0, beforeWrap);
        System.arraycopy(ring, 0, bytes, beforeWrap, length - beforeWrap);
        return bytes;
    }

    /** To be called every few seconds. A new ring starts empty, so one that is only a little too large stays. */
    void resize() {
        int wanted = wasRead ? (int) Math.min(MAX_BYTES, PERIODS_KEPT * (end - endAtResize)) : 0;
        if (wanted > ring.length || wanted < ring.length / 8) {
            ring = new byte[Math.min(MAX_BYTES, 2 * Integer.highestOneBit(wanted))];
            start = end;
        }
        endAtResize = end;
        wasRead = false;
    }

    private int offsetOf(long position) {
        return (int) (position & (ring.length - 1));
    }
}
