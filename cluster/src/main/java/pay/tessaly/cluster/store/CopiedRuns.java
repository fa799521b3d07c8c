package pay.tessaly.cluster.store;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.cluster.host.Disk;

/**
 * A peer's index runs, on their way into this replica's index. They wait in a folder of their own, since an index must never be ahead of
 * the checkpoint. Nothing here outlasts a restart. Only the shard's worker uses it.
 */
final class CopiedRuns {
    private final Disk disk;
    private final String folder;

    /** From the history's start on, with no gap. */
    private final List<RunId> whole = new ArrayList<>();

    CopiedRuns(Disk disk, String folder) {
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
        if (end == run.bytes() && run.from() == coveredUpTo()) {
            whole.add(run);
        }
    }

    long coveredUpTo() {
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
        if (!disk.list(folder).isEmpty()) {
            disk.delete(folder);
        }
    }
}
