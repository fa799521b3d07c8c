package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.Disk;

/** A shard's history and index in a folder that no node is using, in a backup's form. Its caller's thread does the disk work. */
public final class OfflineHistory implements AutoCloseable {
    /** Gives the records of the archive's segment with these bounds. It may block. */
    @FunctionalInterface
    public interface Archive {
        byte[] segment(long from, long to);
    }

    private final HistoryFile file;
    private final Archive archive;
    private @Nullable History history;

    public OfflineHistory(Disk disk, int shard, Archive archive) {
        this.archive = archive;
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

    /** Where the outlines end. */
    public long evictedUpTo() {
        return file.outlines().end();
    }

    /**
     * Keeps only the outline of the segment that comes next. It has the keys, since each node builds its own index.
     *
     * @param level the cluster's, which decides the outline's form
     */
    public void evict(long position, byte[] records, ShardHistory.Evictable rule, FeatureLevel level, int cutBytes) {
        Outlines outlines = file.outlines();
        Outline.Form form = level.atLeast(FeatureLevel.V0_7) ? Outline.Form.KEYED : Outline.Form.OLD;
        outlines.put(outlines.make(form, cutBytes, position, records, item -> rule.test(item, _ -> false)), true);
        file.free(outlines.end());
    }

    /** The history must then be written from its start. */
    public void deleteOutlines() {
        file.outlines().delete();
    }

    /** For a state machine whose history ends here. What the file has beyond is overwritten. */
    public ShardHistory openAt(long end) {
        file.prepare(end);
        history = new History(
                file,
                new Jobs(Runnable::run, Runnable::run, damage -> {
                    throw damage;
                }),
                end,
                History.Waits.NONE,
                (outline, page, _) -> Arrays.copyOfRange(
                        archive.segment(outline.from(), outline.to()), (int) (page.from() - outline.from()), (int)
                                (page.to() - outline.from())));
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
