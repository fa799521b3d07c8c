package pay.tessaly.cluster.directory;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Change;
import pay.tessaly.cluster.placement.Placement;

/** The last few placements that a node has had, from which it brings other nodes up to date. */
final class PlacementHistory {
    private static final int MAX_KEPT = 8;

    /** When a large cluster is founded, every node asks the founder at once. Most must get it from a neighbour. */
    private static final long MAX_BYTES_PER_TICK = 1 << 20;

    private final NavigableMap<Long, Placement> byVersion = new TreeMap<>();
    private long sentBytes;

    void add(Placement placement) {
        byVersion.put(placement.version(), placement);
        if (byVersion.size() > MAX_KEPT) {
            byVersion.pollFirstEntry();
        }
    }

    @Nullable
    Placement get(long version) {
        return byVersion.get(version);
    }

    long newestVersion() {
        return byVersion.isEmpty() ? 0 : byVersion.lastKey();
    }

    void tick() {
        sentBytes = 0;
    }

    /** What takes a node from that version to the newest, or null if too much has been sent just now. */
    @Nullable
    Encodable update(long fromVersion) {
        if (sentBytes > MAX_BYTES_PER_TICK) {
            return null;
        }
        Placement to = byVersion.lastEntry().getValue();
        Placement from = get(fromVersion);
        byte[] message = (from == null ? new Gossip.News(to) : new Gossip.Changed(Change.between(from, to))).toBytes();
        sentBytes += message.length;
        return out -> out.raw(message, 0, message.length);
    }
}
