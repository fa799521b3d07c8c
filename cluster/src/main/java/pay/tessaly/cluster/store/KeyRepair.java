package pay.tessaly.cluster.store;

import java.util.function.Supplier;
import pay.tessaly.cluster.host.Loop;

/**
 * Gets the keys of absent segments for a replica that has lost its index. A peer's index has them, in a small part of those segments'
 * bytes. Only if no peer has one are the segments fetched. It is used on the replica's loop, while that isn't loaded.
 */
record KeyRepair(
        Supplier<HistoryFile> file, Jobs jobs, Loop loop, PeerCopies peers, FileCopies copies, OutlineMaker outliner) {
    private static final long PAUSE_MS = 500;

    /** A peer may have come back meanwhile, and the rest of a long history would take hours. */
    private static final int SEGMENTS_BETWEEN_PEERS = 64;

    /**
     * @param position from which on the keys are lacking
     * @param checkpointedEnd the keys after it aren't wanted
     * @param again tries to load the replica, which may then still lack some
     */
    void start(long position, long checkpointedEnd, Runnable again) {
        Runnable later = () -> loop.schedule(PAUSE_MS, again);
        peers.copyIndex(position, copies, isCopied -> {
            if (isCopied) {
                jobs.attempt(
                        () -> adopt(checkpointedEnd),
                        coveredUpTo -> {
                            if (coveredUpTo > position) {
                                again.run();
                            } else {
                                fetch(position, later);
                            }
                        },
                        _ -> fetch(position, later));
            } else {
                fetch(position, later);
            }
        });
    }

    private long adopt(long checkpointedEnd) {
        file.get().index().adoptCopies(checkpointedEnd);
        return file.get().index().coveredUpTo();
    }

    private void fetch(long position, Runnable then) {
        outliner.restoreKeys(position, SEGMENTS_BETWEEN_PEERS, then);
    }
}
