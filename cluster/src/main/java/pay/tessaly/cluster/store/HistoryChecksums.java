package pay.tessaly.cluster.store;

import java.util.Arrays;
import pay.tessaly.base.HashRange;

/**
 * Ties each record in a history's file to its cluster, shard and position, by a salt in its checksum. In memory, between
 * nodes and in backups records have plain checksums, so positions and messages are those of version 0.2.
 */
record HistoryChecksums(long historyId, Plain plain) {
    /** Where the file may still have the plain checksums of version 0.2. The scrubber rewrites them. */
    record Plain(long from, long upTo) {
        /** Until the cluster's level allows salts, which an older build would take for damage. */
        static final Plain ALL = new Plain(0, Long.MAX_VALUE);

        boolean isEmpty() {
            return from >= upTo;
        }
    }

    /** For a backup, or a folder that a restore is making. Those belong to no cluster yet. */
    static HistoryChecksums offline(int shard) {
        return new HistoryChecksums(offlineId(Storage.folderOf(shard)), Plain.ALL);
    }

    static long offlineId(String shardFolder) {
        return HashRange.hash(shardFolder) & Long.MAX_VALUE;
    }

    boolean isSalting() {
        return plain.upTo != Long.MAX_VALUE;
    }

    /** Whole records, as they are stored at this position. */
    byte[] toStored(byte[] records, int length, long position) {
        if (!isSalting()) {
            return records;
        }
        byte[] stored = Arrays.copyOf(records, length);
        for (int at = 0, end; (end = Frames.end(stored, at, length)) != Frames.NONE; at = end) {
            Frames.toggle(stored, at, Frames.salt(historyId, position + at));
        }
        return stored;
    }

    /** In place. A record that belongs elsewhere comes out with a wrong checksum. */
    byte[] toPlain(byte[] stored, long position) {
        for (int at = 0, end; isSalting() && (end = Frames.end(stored, at, stored.length)) != Frames.NONE; at = end) {
            Frames.toggle(stored, at, expectedSalt(stored, at, end, position + at));
        }
        return stored;
    }

    boolean isIntact(byte[] stored, int at, int end, long position) {
        return Frames.saltOf(stored, at, end) == (isSalting() ? expectedSalt(stored, at, end, position) : 0);
    }

    /** Where checksums are being rewritten, each of their bytes may be old or new, since that write can be torn. */
    private int expectedSalt(byte[] stored, int at, int end, long position) {
        int salt = Frames.salt(historyId, position);
        if (position >= plain.from && position < plain.upTo) {
            int found = Frames.saltOf(stored, at, end);
            for (int mask = 0xFF; mask != 0; mask <<= Byte.SIZE) {
                salt &= (found & mask) == 0 ? ~mask : -1;
            }
        }
        return salt;
    }
}
