package pay.tessaly.cluster.store;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import pay.tessaly.base.Evicted;
import pay.tessaly.cluster.host.Loop;

/**
 * Lets a request wait for a page of the index without stopping its loop. The filters pass about one new id in a hundred, and only a page
 * then shows that it is new. In a long history that page is seldom cached, and every other payment of the loop would wait for the disk too.
 * The kernel reads it in the background instead, and the request is run again each millisecond. It is used on the replica's loop.
 */
final class PageWaits implements History.Waits {
    private static final long POLL_MS = 1;

    /** After this the loop reads the page itself. Some file systems ignore the request to read ahead, and the id would be refused for ever. */
    private static final long PATIENCE_MS = 100;

    /** A request that is given up, as at a change of leader, leaves its entry behind. */
    private static final int MAX_WAITING = 4096;

    private final Loop loop;
    private final SequencedMap<String, Long> sinceMs = new LinkedHashMap<>();

    PageWaits(Loop loop) {
        this.loop = loop;
    }

    @Override
    public void awaitIfCold(String key, boolean isCold) {
        if (!isCold && sinceMs.isEmpty()) {
            return;
        }
        if (!isCold || loop.nowMs() - sinceMs.computeIfAbsent(key, _ -> loop.nowMs()) >= PATIENCE_MS) {
            sinceMs.remove(key);
            return;
        }
        if (sinceMs.size() > MAX_WAITING) {
            sinceMs.pollFirstEntry();
        }
        throw new Evicted(0, (onArrival, _) -> loop.schedule(POLL_MS, onArrival));
    }
}
