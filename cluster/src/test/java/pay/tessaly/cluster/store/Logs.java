package pay.tessaly.cluster.store;

import java.util.List;
import pay.tessaly.cluster.host.Disk;

/** Raft logs for tests of other packages. */
public final class Logs {
    private Logs() {}

    /** A log of this many entries of term 1, whose writes go nowhere. */
    public static ShardLog of(Disk disk, int entries) {
        Wal wal = new Wal(disk, _ -> {}, 1 << 20, List.of(), (_, _, _) -> {});
        ShardLog log = new ShardLog(0, wal, Runnable::run, new LogState());
        grow(log, entries);
        return log;
    }

    public static void grow(ShardLog log, int entries) {
        for (int left = entries; left > 0; left--) {
            log.append(new LogItem(new LogPosition(1, log.last().index() + 1), new byte[0]));
        }
    }
}
