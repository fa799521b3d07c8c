package pay.tessaly.cluster.archive.upload;

import pay.tessaly.cluster.store.LogItem;

/** Brings one shard into the archive, for one term as leader. It lives on the shard's reactor. */
sealed interface Uploader permits ShardUploader, PlacementUploader {
    long NOTHING = -1;

    /** Takes an entry that has committed. It may have yet to be applied, so nothing reads the state in this call. */
    void add(LogItem item);

    /** Somebody waits for this entry, which it has taken. */
    default void hurry(long entry) {}

    /** Called about ten times a second. */
    void tick();

    /** The entry up to which any restore has the shard, or {@link #NOTHING} until this term has stored a base. */
    long archived();

    long historyLeft();

    /** Why the archive lacks history that no wait for the store will bring, or empty. */
    default String fault() {
        return "";
    }

    /** The same for the second copies of evicted history. */
    default String spareFault() {
        return "";
    }
}
