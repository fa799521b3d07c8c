package pay.tessaly.cluster.store;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;

/**
 * What a replica keeps on disk of its disputes. It marks the peers whose histories differ from this replica's in a way that keeps it from leading, so that no restart lets it
 * lead again. Each has an empty file, whose name has the peer's replica id and the position at which the two part.
 */
public final class Disputes {
    private static final Pattern NAME = Pattern.compile("differs-from-(\\d)-at-(\\d{1,18})");

    private final Storage storage;
    private final int shard;
    private final Supplier<HistoryFile> file;
    private final LongPredicate isReplayed;
    private final Disk disk;
    private final Jobs jobs;
    private final String folder;

    /** @param isReplayed whether the records from a position on come after every checkpoint, saved or under way */
    Disputes(Storage storage, Jobs jobs, int shard, Supplier<HistoryFile> file, LongPredicate isReplayed) {
        this.storage = storage;
        this.shard = shard;
        this.file = file;
        this.isReplayed = isReplayed;
        disk = storage.disk();
        this.jobs = jobs;
        folder = Storage.folderOf(shard);
    }

    /** @param then given the positions by replica id */
    public void readMarks(Consumer<Map<Integer, Long>> then) {
        jobs.get(this::list, then);
    }

    /** A mark that is there already keeps its position. */
    public void mark(int replicaId, long position) {
        jobs.run(
                () -> {
                    if (!list().containsKey(replicaId)) {
                        disk.replace(nameOf(replicaId, position), new byte[0]);
                    }
                },
                () -> {});
    }

    public void unmark(int replicaId) {
        jobs.run(
                () -> {
                    Long position = list().get(replicaId);
                    if (position != null) {
                        disk.delete(nameOf(replicaId, position));
                    }
                },
                () -> {});
    }

    /**
     * Sets some flushed records aside, and stops the replica so that it writes them again. It does neither if a checkpoint has them.
     *
     * @param why for the log
     */
    public void replay(long from, long to, String why) {
        if (isReplayed.test(from)) {
            jobs.run(() -> setAside(from, to), () -> {
                if (isReplayed.test(from)) {
                    jobs.stopReplica(CorruptException.inHistory(why, from));
                }
            });
        }
    }

    /** A copy, since the history keeps them until they are written over. */
    private void setAside(long from, long to) {
        Disk.File copy = disk.open("%s/shard-%d-records-from-%d-%d"
                .formatted(Storage.SET_ASIDE, shard, from, storage.wal().end()));
        try {
            for (long at = from; at < to; ) {
                byte[] records = file.get().records(at, to, HistoryFile.MAX_RECORD_BYTES);
                copy.write(at - from, records, records.length);
                at += records.length;
            }
            copy.sync();
        } finally {
            copy.close();
        }
    }

    private Map<Integer, Long> list() {
        Map<Integer, Long> found = new TreeMap<>();
        disk.list(folder).stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .forEach(name -> found.put(Integer.parseInt(name.group(1)), Long.parseLong(name.group(2))));
        return found;
    }

    private String nameOf(int replicaId, long position) {
        return folder + "/differs-from-" + replicaId + "-at-" + position;
    }
}
