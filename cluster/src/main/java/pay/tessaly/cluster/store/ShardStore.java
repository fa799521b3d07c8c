package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.Loop;

/** One replica's data. It is used on the replica's loop, and does its disk work elsewhere. */
public final class ShardStore {
    /**
     * A checkpoint is due after this many log segments, and up to as many again so that shards take turns. Several at
     * once would hold up the log's syncs.
     */
    private static final int CHECKPOINT_SEGMENTS = 7;

    private static final int SCRUB_BYTES = 256 << 10;

    private final int shard;
    private final Disk disk;
    private final Wal wal;
    private final Loop loop;
    private final Jobs jobs;
    private final LogState state;
    private final ShardLog log;
    private @Nullable Checkpoint found;
    private volatile @Nullable HistoryFile stored;
    private @Nullable History history;
    private long walPosition;
    private long checkpointedEnd;
    private long scrubbedUpTo = HistoryFile.START;
    private double segmentsAllowed;
    private int imageBytes;
    private boolean saving;

    ShardStore(int shard, Disk disk, Wal wal, Loop loop, Jobs jobs, @Nullable Checkpoint found) {
        this.shard = shard;
        this.disk = disk;
        this.wal = wal;
        this.loop = loop;
        this.jobs = jobs;
        this.found = found;
        state = found == null ? new LogState() : found.log();
        log = new ShardLog(shard, wal, loop, state);
    }

    /** Gives the image to start from, which is empty for a new replica. */
    public void load(Consumer<byte[]> then) {
        Checkpoint start = found;
        found = null;
        long end = start == null ? HistoryFile.START : start.historyEnd();
        Runnable open = () -> stored = new HistoryFile(disk, Storage.folderOf(shard), end);
        if (start == null) {
            jobs.run(
                    open,
                    () -> restartFrom(new Snapshot(LogPosition.EMPTY, QuorumMark.ALL_IN, end, new byte[0]), then));
            return;
        }
        jobs.run(
                () -> {
                    open.run();
                    file().indexUpTo(end);
                },
                () -> {
                    saved(start.walPosition(), end);
                    history = new History(file(), jobs, end);
                    then.accept(start.image());
                });
    }

    /** Replaces the log and state with a peer's, whose history has been written here already. */
    public void restartFrom(Snapshot snapshot, Consumer<byte[]> then) {
        state.unapplied.clear();
        state.applied = snapshot.applied();
        state.appliedMark = snapshot.mark();
        log.raiseTerm(snapshot.applied().term());
        save(snapshot, () -> {
            history = new History(file(), jobs, snapshot.historyEnd());
            then.accept(snapshot.image());
        });
    }

    public ShardLog log() {
        return log;
    }

    public Archive archive() {
        return requireNonNull(history);
    }

    public Snapshot snapshot(Encodable machine) {
        Encoder image = new Encoder(imageBytes + imageBytes / 4);
        machine.write(image);
        imageBytes = image.size();
        return new Snapshot(state.applied, state.appliedMark, archive().end(), image.toBytes());
    }

    /** Saves the machine if the write-ahead log has grown enough, so that the log can be trimmed. */
    public void checkpointIfDue(Encodable machine) {
        if (!saving && wal.segmentsSince(walPosition) >= segmentsAllowed) {
            History current = requireNonNull(history);
            current.flush();
            current.startIndexing();
            save(snapshot(machine), current::finishIndexing);
        }
    }

    private void save(Snapshot snapshot, Runnable then) {
        saving = true;
        long position = wal.end();
        Encoder bytes = new Encoder(snapshot.image().length + 1024);
        new Checkpoint(position, snapshot.historyEnd(), state, snapshot.image()).write(bytes);
        jobs.run(
                () -> {
                    file().file.sync();
                    Format.CHECKPOINT.write(disk, Storage.checkpointOf(shard), bytes);
                    wal.keep(shard, position);

                    file().indexUpTo(snapshot.historyEnd());
                },
                () -> {
                    saved(position, snapshot.historyEnd());
                    then.run();
                });
    }

    private void saved(long position, long historyEnd) {
        saving = false;
        walPosition = position;
        checkpointedEnd = historyEnd;
        segmentsAllowed = CHECKPOINT_SEGMENTS + loop.random().nextDouble(CHECKPOINT_SEGMENTS);
    }

    /** Checks one more stretch of the history, since damage to records that nobody reads would go unseen. */
    public void scrub() {
        long from = scrubbedUpTo;
        long upTo = checkpointedEnd;
        if (from < upTo) {
            jobs.get(
                    () -> file().records(from, upTo, SCRUB_BYTES).length,
                    bytes -> scrubbedUpTo = from + bytes < upTo ? from + bytes : HistoryFile.START);
        }
    }

    /** Whole records of the history for a peer; none if {@code from} is at or past the end. */
    public void readHistory(long from, int maxBytes, Consumer<byte[]> then) {
        requireNonNull(history).flush();
        long end = archive().end();
        jobs.get(() -> from < end ? file().records(from, end, maxBytes) : new byte[0], then);
    }

    /** Where copying a peer's history can start. */
    public long startCopy() {
        requireNonNull(history).flush();
        return archive().end();
    }

    /** Synced piece by piece, since one large sync would hold up the write-ahead log's. */
    public void writeHistory(long position, byte[] records, Runnable then) {
        jobs.run(
                () -> {
                    file().file.write(position, records, records.length);
                    file().file.sync();
                },
                then);
    }

    public void delete() {
        jobs.stop(() -> {
            if (stored != null) {
                stored.close();
            }
            disk.delete(Storage.checkpointOf(shard));
            disk.delete(Storage.folderOf(shard));
            wal.release(shard);
        });
    }

    private HistoryFile file() {
        return requireNonNull(stored);
    }
}
