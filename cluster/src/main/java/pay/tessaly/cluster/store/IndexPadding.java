package pay.tessaly.cluster.store;

import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;

/**
 * For tests: one more run for a shard's index, of random hashes that no key has. Each new id is then looked up in filters and
 * pages of the size that a long history would have left, without the days that it takes to sell so much. It is never merged, copied
 * or backed up, and changes no answer.
 */
public final class IndexPadding {
    private static final String FILE = "padding";
    private static final int ENTRIES_PER_SYNC = 1 << 18;
    private static final int BITS_BEYOND_A_DOUBLE = 16;
    private static final KeyHash HASHING = new KeyHash(0, Storage.KEY_HASH_BITS);

    private IndexPadding() {}

    /** Those of a folder that no node is using. */
    public static List<Integer> shardsIn(Disk disk) {
        return Segments.numbersIn(disk, Storage.SHARDS).stream()
                .map(Long::intValue)
                .toList();
    }

    public static String nameOf(int shard) {
        return Storage.folderOf(shard) + '/' + FILE;
    }

    /** Replaces the shard's padding. With no keys, it only removes it. */
    public static void write(Disk disk, int shard, long keys) {
        disk.delete(nameOf(shard));
        if (keys == 0) {
            return;
        }
        var run =
                new IndexRunWriter(disk, new FilterMemory(0), nameOf(shard), new IndexRun.Layout(HASHING, 0, 0, keys));
        SplittableRandom random = new SplittableRandom(shard);
        long place = HASHING.place("", HistoryFile.START);
        // The gaps between sorted random numbers. Even ones would fill every line of the filter alike, and it would
        // pass fewer new keys than a real one.
        double left = 1;
        long hash = Long.MIN_VALUE;
        for (long each = 0; each < keys; each++) {
            left *= Math.exp(-random.nextExponential() / (keys - each));
            hash = Math.max(hash, (long) ((0.5 - left) * 0x1p64) ^ random.nextInt(1 << BITS_BEYOND_A_DOUBLE));
            run.add(hash, place);
            if (each % ENTRIES_PER_SYNC == 0) {
                run.flush();
            }
        }
        run.finish().close();
    }

    /** @param shardFolder the one that has the index's own folder */
    static @Nullable IndexRun open(Disk disk, FilterMemory memory, String shardFolder) {
        if (!disk.list(shardFolder).contains(FILE)) {
            return null;
        }
        try {
            return IndexRun.open(disk, memory, shardFolder + '/' + FILE, HASHING, 0, 0);
        } catch (CorruptException damage) {
            // No history has its keys, so the index that is built next must do without it.
            disk.delete(shardFolder + '/' + FILE);
            throw damage;
        }
    }
}
