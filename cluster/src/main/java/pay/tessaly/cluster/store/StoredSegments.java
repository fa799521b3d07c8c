package pay.tessaly.cluster.store;

import java.util.concurrent.CompletableFuture;

/** Where evicted history is read from. */
public interface StoredSegments {
    /** The records from one position to another, within the segment that has these bounds. */
    record Part(int shard, long segmentFrom, long segmentTo, long from, long to) {}

    /** Any thread may call. The future completes on any thread, or fails with a {@code StoreException}, or never completes. */
    CompletableFuture<byte[]> read(Part part);

    /** For a whole segment that is about to be evicted. Sees to its second copy, and says whether both read back as these records. */
    CompletableFuture<Boolean> secure(Part whole, byte[] records);
}
