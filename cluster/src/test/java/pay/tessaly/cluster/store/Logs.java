package pay.tessaly.cluster.store;

import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Disk;

/** Raft logs for tests of other packages. */
public final class Logs {
    static final Owner OWNER = new Owner(7, "n1", FeatureLevel.LATEST);

    private Logs() {}

    /** An empty history of shard 1. */
    static HistoryFile history(Disk disk, HistoryChecksums.Plain plain) {
        HistoryFile file =
                new HistoryFile(disk, "shard", new HistoryChecksums(OWNER.historyId(1), plain), new DamageCounts());
        file.prepare(HistoryFile.START);
        return file;
    }

    /** A log of this many entries of term 1, whose writes go nowhere. */
    public static ShardLog of(Disk disk, int entries) {
        return of(disk, entries, new LogState());
    }

    /** Such a log, filled in this assignment, that damage has cut short of a position. */
    public static ShardLog cutShort(Disk disk, int entries, int assignment, LogPosition lost) {
        LogState state = new LogState();
        state.filledAssignment = assignment;
        state.lost = lost;
        return of(disk, entries, state);
    }

    private static ShardLog of(Disk disk, int entries, LogState state) {
        Wal wal = new Wal(new Segments(disk, 1 << 20), _ -> {}, () -> OWNER, 0, 0);
        ShardLog log = new ShardLog(0, wal, Runnable::run, state);
        grow(log, entries);
        return log;
    }

    public static void grow(ShardLog log, int entries) {
        for (int left = entries; left > 0; left--) {
            log.append(new LogItem(new LogPosition(1, log.last().index() + 1), new byte[0]));
        }
    }
}
