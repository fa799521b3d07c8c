package pay.tessaly.cluster.store;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Disk;

/**
 * How far the write-ahead log was synced at one moment, and where each replica's log then ended. It is kept apart from
 * the log, so it tells damage from a torn write, and says which replicas the damage cost anything.
 */
record LogSummary(long end, Map<Integer, Tail> tails) {
    /** @param last counts entries that are known to be lost */
    record Tail(int term, int filledAssignment, LogPosition last) {}

    /** Two files that are overwritten in turn, so that a torn write leaves the other, and no sync waits for a rename. */
    static final class Copies {
        private static final int COUNT = 2;

        private final Disk disk;
        private final Map<String, Disk.File> files = new HashMap<>();
        private long sequence;

        Copies(Disk disk) {
            this.disk = disk;
        }

        /** Null if neither is intact, as in a folder of version 0.2. */
        @Nullable
        LogSummary read() {
            LogSummary newest = null;
            for (int copy = 0; copy < COUNT; copy++) {
                Decoder in = Format.LOG_SUMMARY.read(disk, name(copy));
                if (in != null && in.fork().number() > sequence) {
                    sequence = in.number();
                    newest = new LogSummary(in.number(), readTails(in));
                }
            }
            return newest;
        }

        private static Map<Integer, Tail> readTails(Decoder in) {
            Map<Integer, Tail> tails = new TreeMap<>();
            for (int left = in.count(); left > 0; left--) {
                tails.put(in.count(), new Tail(in.count(), in.count(), LogPosition.read(in)));
            }
            return tails;
        }

        void write(LogSummary summary) {
            Encoder out = new Encoder().number(++sequence).number(summary.end).number(summary.tails.size());
            summary.tails.forEach((shard, tail) ->
                    tail.last.write(out.number(shard).number(tail.term).number(tail.filledAssignment)));
            Encoder content = Format.LOG_SUMMARY.header().checked(out);
            Disk.File file = files.computeIfAbsent(name(sequence % COUNT), disk::open);
            file.write(0, content.array(), content.size());
            file.sync();
        }

        private static String name(long copy) {
            return "log-summary/" + copy;
        }
    }
}
