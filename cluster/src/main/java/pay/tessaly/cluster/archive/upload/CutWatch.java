package pay.tessaly.cluster.archive.upload;

import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.StoredCut;
import pay.tessaly.cluster.host.Loop;

/** Finds the age of a trailing archive's last cut in the store, for leaders to whom nobody has told it. It runs on the first reactor. */
final class CutWatch {
    private static final long PAUSE_MS = 500;

    private final Loop loop;
    private final StoreCalls calls;
    private final Names.Epoch epoch;
    private String newest = "";
    private long dueMs = Long.MIN_VALUE;
    private volatile long cutMs;

    CutWatch(Loop loop, StoreCalls calls, Names.Epoch epoch) {
        this.loop = loop;
        this.calls = calls;
        this.epoch = epoch;
        cutMs = loop.nowMs();
    }

    void tick() {
        if (loop.nowMs() >= dueMs) {
            dueMs = Long.MAX_VALUE;
            calls.list(epoch.cuts(), newest, listing -> {
                dueMs = loop.nowMs() + PAUSE_MS;
                listing.forEach(name -> StoredCut.timeIn(name).ifPresent(atMs -> {
                    newest = name;
                    cutMs = loop.nowMs() - Math.max(0, loop.wallMs() - atMs);
                }));
            });
        }
    }

    /** On any reactor, by the steady clock. */
    long cutMs() {
        return cutMs;
    }
}
