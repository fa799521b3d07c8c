package pay.tessaly.cluster.store;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;

/**
 * A peer's index runs, on their way into this replica's index. They wait in a folder of their own, since an index must never be ahead of
 * the checkpoint. Nothing here outlasts a restart. Only the shard's worker uses it.
 */
final class CopiedRuns {
    private final Disk disk;
    private final String folder;
    private final KeyHash hashing;

    /** From the history's start on, with no gap. Each has been checked. */
    private final List<RunId> whole = new ArrayList<>();

    /** How much of the next run has come, and is intact. */
    private long intactBytes;

    CopiedRuns(Disk disk, String folder, KeyHash hashing) {
        this.hashing = hashing;
        this.disk = disk;
        this.folder = folder;
    }

    /** Pieces come in their order, and so do runs. The first piece of the first run starts a new copy. */
    void write(RunId run, long offset, List<byte[]> pieces) {
        if (run.from() == HistoryFile.START && offset == 0) {
            delete();
        }
        long end = offset;
        Disk.File file = disk.open(nameOf(run));
        try {
            for (byte[] piece : pieces) {
                file.write(end, piece, piece.length);
                end += piece.length;
            }
            file.sync();
        } finally {
            file.close();
        }
    }

    /**
     * Checks what has been written between two offsets. A run counts only if all of it has passed, and so have those before it.
     *
     * @throws CorruptException if it is damaged
     */
    void accept(RunId run, long offset, long end) {
        if (run.from() != coveredUpTo() || offset != intactBytes) {
            return;
        }
        boolean isLast = end == run.bytes();
        RunFile copy = open(run);
        try {
            // A page may be cut off at either offset.
            copy.check(offset - IndexRun.PAGE_BYTES, isLast ? copy.layout().mostBytes() : end - IndexRun.PAGE_BYTES);
        } finally {
            copy.close();
        }
        intactBytes = isLast ? 0 : end;
        if (isLast) {
            whole.add(run);
        }
    }

    private RunFile open(RunId run) {
        return RunFile.open(disk, nameOf(run), hashing, run.from(), run.upTo());
    }

    /**
     * How far they can be used by an index that must end at a position. A run that has only each key's newest entry there can't be cut,
     * since a key that was also written after that position would look new.
     */
    long usableUpTo(long end) {
        for (RunId run : whole) {
            if (run.upTo() > end) {
                RunFile copy = open(run);
                copy.close();
                return copy.layout().completeFrom() <= end ? end : run.from();
            }
        }
        return coveredUpTo();
    }

    private long coveredUpTo() {
        return whole.isEmpty() ? HistoryFile.START : whole.getLast().upTo();
    }

    List<RunId> whole() {
        return List.copyOf(whole);
    }

    String nameOf(RunId run) {
        return folder + '/' + run.from() + '-' + run.upTo();
    }

    void delete() {
        whole.clear();
        intactBytes = 0;
        if (!disk.list(folder).isEmpty()) {
            disk.delete(folder);
        }
    }
}
