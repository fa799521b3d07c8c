package pay.tessaly.cluster.store;

import java.util.ArrayDeque;

/**
 * Lets a node's histories sync one at a time, a slice each. A sync of the log waits for whatever the device was given before it,
 * which is then one slice, however many shards are writing, replaying or being copied.
 */
final class SyncTurns {
    /** With four, the syncs of a restarted node's replay held up each commit on a shared device until new work was refused. */
    private static final int SLICES_PER_LOG_SEGMENT = 8;

    private static final int LEAST_SLICE_BYTES = 4 << 10;

    /** The first has the turn. */
    private final ArrayDeque<Runnable> queue = new ArrayDeque<>();

    static int sliceBytes(Wal wal) {
        return Math.max(LEAST_SLICE_BYTES, wal.segmentBytes() / SLICES_PER_LOG_SEGMENT);
    }

    /** @param start doesn't block, and leads to a call of {@link #pass} */
    synchronized void await(Runnable start) {
        queue.add(start);
        if (queue.size() == 1) {
            start.run();
        }
    }

    synchronized void pass() {
        queue.removeFirst();
        if (!queue.isEmpty()) {
            queue.getFirst().run();
        }
    }
}
