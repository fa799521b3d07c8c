package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.Disk;

/** A shard's history and index in a folder that no node is using, in a backup's form. Its caller's thread does the disk work. */
public final class OfflineHistory implements AutoCloseable {
    private final HistoryFile file;
    private @Nullable History history;

    public OfflineHistory(Disk disk, int shard) {
        file = new HistoryFile(
                disk,
                Storage.folderOf(shard),
                new HistoryChecksums(shard, HistoryChecksums.Plain.ALL),
                new DamageCounts());
    }

    /** The folder with all of the shard's files. */
    public static String folderOf(int shard) {
        return Storage.folderOf(shard);
    }

    /** Puts whole records in their place. It ends the use of what {@link #openAt} gave. */
    public void write(long position, byte[] records) {
        history = null;
        file.write(position, records, records.length);
    }

    /** For a state machine whose history ends here. What the file has beyond is overwritten. */
    public ShardHistory openAt(long end) {
        file.prepare(end);
        history = new History(
                file,
                new Jobs(Runnable::run, Runnable::run, damage -> {
                    throw damage;
                }),
                end);
        return history;
    }

    public void sync() {
        if (history != null) {
            history.flush();
        }
        file.sync();
    }

    /** Moves the keys so far from memory to the index. Opening it at an earlier end then builds the index anew. */
    public void index() {
        requireNonNull(history).flush();
        history.startIndexing().run();
        file.index().mergeAll();
    }

    @Override
    public void close() {
        file.close();
    }
}
