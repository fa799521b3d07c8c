package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;
import static pay.tessaly.cluster.store.Segments.segmentOf;
import static pay.tessaly.cluster.store.Segments.startOf;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Disk;

/**
 * Reads the write-ahead log, and tells a torn write from damage.
 *
 * <p>Only the last write can be torn, and nothing that it held was acknowledged, so the log ends there. A bad record is
 * damage if something shows that it had been synced: the summary, the next segment's link, or a later record that began
 * a write. Then reading goes on behind it, since the other shards' records are as good as before.
 */
final class LogReader {
    /** How far past a bad record to look for good ones, where nothing says that the log goes on. */
    private static final int LOOKAHEAD_BYTES = 32 << 10;

    /** A search passes over longer records, or it would checksum megabytes at every byte. */
    private static final int MAX_SOUGHT_BYTES = 64 << 10;

    private static final int MAX_START_BYTES = 64;
    private static final long UNKNOWN = Long.MAX_VALUE;

    interface Listener {
        void onRecord(int shard, long position, Decoder record);

        /** Synced records between these positions are gone. */
        void onGap(long from, long to);
    }

    /**
     * @param form null if the header is damaged
     * @param previousEnd where the log ended when this segment began
     */
    private record Start(@Nullable FeatureLevel form, long previousEnd, int bytes) {}

    private final Disk disk;
    private final long logId;
    private final Listener listener;
    private final long from;
    private long reached;

    /** @param from no record before this is needed */
    LogReader(Disk disk, long logId, long from, Listener listener) {
        this.disk = disk;
        this.logId = logId;
        this.from = from;
        this.listener = listener;
    }

    /**
     * Reads a log that nobody is writing, and returns where it ends.
     *
     * @param summary null if there is none
     */
    long recover(@Nullable LogSummary summary) {
        List<Long> segments = read(summary, UNKNOWN);
        for (long segment : segments) {
            if (segment > segmentOf(reached) && (summary == null || segment > segmentOf(summary.end()))) {
                LogSeal.forget(disk);
                disk.delete(Segments.name(segment));
            } else {
                // What was read may be only in the page cache, and is about to be counted as durable.
                Disk.File file = disk.open(Segments.name(segment));
                file.sync();
                file.close();
            }
        }
        return reached;
    }

    /** Reads a log that is in use, as far as a summary that is durable. */
    void reread(LogSummary summary) {
        read(summary, summary.end());
    }

    private List<Long> read(@Nullable LogSummary summary, long limit) {
        long synced = summary == null ? 0 : summary.end();
        List<Long> segments = Segments.list(disk).stream()
                .filter(segment -> segment >= segmentOf(from) && segment <= segmentOf(limit))
                .toList();
        List<Start> starts = segments.stream().map(this::readStart).toList();
        for (int i = 0; i < segments.size(); i++) {
            long link = starts.subList(i + 1, starts.size()).stream()
                    .mapToLong(Start::previousEnd)
                    .filter(end -> end != UNKNOWN)
                    .findFirst()
                    .orElse(UNKNOWN);
            if (starts.get(i).previousEnd != UNKNOWN) {
                skipTo(starts.get(i).previousEnd);
            }
            // What lies past a link was dropped as torn when that was written, and must stay dropped.
            new Segment(segments.get(i), starts.get(i), Math.min(link, limit))
                    .read(link == UNKNOWN ? synced : link, summary == null);
        }
        skipTo(synced);
        return segments;
    }

    private void skipTo(long position) {
        if (position > Math.max(reached, from)) {
            listener.onGap(Math.max(reached, from), position);
        }
        reached = Math.max(reached, position);
    }

    private Start readStart(long segment) {
        Disk.File file = disk.open(Segments.name(segment));
        byte[] bytes = file.read(0, MAX_START_BYTES);
        file.close();
        Decoder in = new Decoder(bytes);
        FeatureLevel form = Format.LOG.readLevel(in, Segments.name(segment));
        long position = startOf(segment) + bytes.length - in.remaining();
        Decoder link = form == null ? null : in.checked(Owner.logSalt(form, logId, position, false));
        return link == null
                ? new Start(null, UNKNOWN, 0)
                : new Start(form, link.number(), bytes.length - in.remaining());
    }

    private final class Segment {
        private final long base;
        private final Start start;
        private final byte[] bytes;
        private final int limit;
        private final IntList records = new IntArrayList();

        /** Where the last write that was found begins. */
        private int lastWrite;

        private boolean hasOldForm;

        Segment(long segment, Start start, long upTo) {
            base = startOf(segment);
            this.start = start;
            bytes = requireNonNull(disk.read(Segments.name(segment)));
            limit = Math.clamp(upTo - base, 0, bytes.length);
        }

        /** @param noSummary then the old form has nothing to tell by, and whatever has records after it counts as damage */
        void read(long synced, boolean noSummary) {
            int known = Math.clamp(synced - base, 0, limit);
            findRecords(known);
            int proven = noSummary && hasOldForm ? limit : Math.max(known, lastWrite);
            int expected = start.form == null ? 0 : start.bytes;
            if (start.form != null && expected <= limit) {
                reached = base + expected;
            }
            for (int i = 0; i < records.size(); i++) {
                int at = records.getInt(i);
                if (at != expected) {
                    if (expected >= proven) {
                        return;
                    }
                    skipTo(base + at);
                }
                expected = Frames.end(bytes, at, limit);
                reached = base + expected;
                Decoder record = Frames.payload(bytes, at, expected);
                listener.onRecord(record.count(), base + at, record);
            }
        }

        private void findRecords(int known) {
            // With a damaged header the link may be intact, and must not be taken for a shard's record.
            int at = start.form == null ? Format.LOG.header().size() + 1 : start.bytes;
            int lastEnd = start.form == null ? 0 : at;
            while (at < limit && at - Math.max(lastEnd, known) < LOOKAHEAD_BYTES) {
                int end = intactEnd(at, at == lastEnd ? limit : Math.min(limit, at + MAX_SOUGHT_BYTES));
                // Among a reused file's old bytes, a lone record is a chance match.
                if (end == Frames.NONE || (at != lastEnd && at >= known && intactEnd(end, limit) == Frames.NONE)) {
                    at++;
                    continue;
                }
                records.add(at);
                at = end;
                lastEnd = end;
            }
            for (int i = records.size() - 1; i >= 0 && lastWrite == 0 && !hasOldForm; i--) {
                int record = records.getInt(i);
                int salt = Frames.saltOf(bytes, record, Frames.end(bytes, record, limit));
                hasOldForm = fits(FeatureLevel.V0_2, salt, record, false);
                lastWrite = fits(FeatureLevel.V0_3, salt, record, true) ? record : 0;
            }
        }

        private int intactEnd(int at, int upTo) {
            int end = Frames.end(bytes, at, upTo);
            if (end == Frames.NONE) {
                return end;
            }
            int salt = Frames.saltOf(bytes, at, end);
            return fits(FeatureLevel.V0_3, salt, at, false)
                            || fits(FeatureLevel.V0_3, salt, at, true)
                            || fits(FeatureLevel.V0_2, salt, at, false)
                    ? end
                    : Frames.NONE;
        }

        private boolean fits(FeatureLevel form, int salt, int at, boolean followsSync) {
            return (start.form == null || start.form == form)
                    && salt == Owner.logSalt(form, logId, base + at, followsSync);
        }
    }
}
