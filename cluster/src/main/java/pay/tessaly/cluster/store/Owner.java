package pay.tessaly.cluster.store;

import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashRange;

/**
 * Whose a data folder is. A restore gives a cluster a new id, so files from before it don't pass for later ones.
 *
 * @param level the form that new files may have
 */
record Owner(long clusterId, String node, FeatureLevel level) {
    /** Whether files carry their owner, and checksums their place. */
    boolean marksFiles() {
        return level.atLeast(FeatureLevel.V0_3);
    }

    /** The last level that changed the write-ahead log's form. A reader knows no other. */
    FeatureLevel logForm() {
        return marksFiles() ? FeatureLevel.V0_3 : FeatureLevel.V0_2;
    }

    long logId() {
        return clusterId ^ HashRange.hash("log/" + node);
    }

    /** The same on every replica. */
    long historyId(int shard) {
        return (clusterId ^ HashRange.hash("history/" + shard)) & Long.MAX_VALUE;
    }

    /**
     * For a record of the write-ahead log. One that begins a write has the salt's complement, which tells a reader that
     * all before it had been synced.
     */
    static int logSalt(FeatureLevel form, long logId, long position, boolean followsSync) {
        if (form == FeatureLevel.V0_2) {
            return (int) Segments.segmentOf(position);
        }
        int salt = Frames.salt(logId, position);
        return followsSync ? ~salt : salt;
    }
}
