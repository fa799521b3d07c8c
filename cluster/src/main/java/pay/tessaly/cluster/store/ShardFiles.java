package pay.tessaly.cluster.store;

import java.util.Arrays;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;

/**
 * A shard's history and image, in a folder that no node is using. A node that starts on such a folder takes them as a
 * replica whose log has one entry, which is applied.
 *
 * @param assignment the number of the assignment that the files are a whole copy for, or 0 in a backup
 */
public record ShardFiles(Disk disk, int shard, int assignment) {
    public ShardFiles(Disk disk, int shard) {
        this(disk, shard, 0);
    }

    /** Where a history's first record is. */
    public static final long START = HistoryFile.START;

    private static final int PIECE_BYTES = 1 << 20;

    /** Gives whole records from a position: at least one. */
    @FunctionalInterface
    public interface Source {
        byte[] recordsFrom(long position);
    }

    /** @throws CorruptException if a record's checksum is wrong */
    public void write(Pieces image, long historyEnd, Source source) {
        Disk.File file = disk.open(history());
        try {
            file.write(0, Format.HISTORY.header().array(), (int) START);
            forEachIntact(historyEnd, source, file::write);
            file.sync();
        } finally {
            file.close();
        }
        writeImage(image, historyEnd);
    }

    private interface Sink {
        void take(long position, byte[] records, int length);
    }

    /** The records that follow the outlines and the segments. */
    private void forEachIntact(long historyEnd, Source source, Sink sink) {
        for (long position = Math.max(outlines().end(), segments().end()); position < historyEnd; ) {
            byte[] records = source.recordsFrom(position);
            int length = intactBytes(records, (int) Math.min(records.length, historyEnd - position), position);
            sink.take(position, records, length);
            position += length;
        }
    }

    /** @throws CorruptException if an outline or a record is damaged */
    public void requireIntact(long historyEnd) {
        Outlines own = outlines();
        for (long position = START;
                position < own.end();
                position = own.at(position).to()) {
            var _ = own.fileAt(position);
        }
        Disk.File file = disk.open(history());
        try {
            forEachIntact(historyEnd, position -> file.read(position, PIECE_BYTES), (_, _, _) -> {});
        } finally {
            file.close();
        }
    }

    /** Beside a history that is there already. */
    public void writeImage(byte[] image, long historyEnd) {
        writeImage(Pieces.of(image), historyEnd);
    }

    private void writeImage(Pieces image, long historyEnd) {
        LogState log = new LogState();
        log.term = 1;
        log.filledAssignment = assignment;
        log.applied = new LogPosition(1, 1);
        Pieces checkpoint = Pieces.of(new Checkpoint(0, historyEnd, log, image));
        Format.CHECKPOINT.write(disk, Storage.checkpointOf(shard), FeatureLevel.V0_2, checkpoint);
    }

    /** @throws CorruptException if the checkpoint is missing or damaged */
    public Snapshot snapshot() {
        Checkpoint checkpoint = checkpoint();
        return new Snapshot(checkpoint.log().applied, QuorumMark.ALL_IN, checkpoint.historyEnd(), checkpoint.image());
    }

    private Checkpoint checkpoint() {
        Decoder saved = Format.CHECKPOINT.read(disk, Storage.checkpointOf(shard));
        if (saved == null) {
            throw new CorruptException(Storage.checkpointOf(shard) + " is missing or damaged");
        }
        return Checkpoint.read(saved);
    }

    /** @throws CorruptException if anything is missing or damaged */
    public void copyTo(ShardFiles target) {
        Checkpoint checkpoint = checkpoint();
        Disk.File file = disk.open(history());
        try {
            if (!Format.HISTORY.readHeader(new Decoder(file.read(0, (int) START)), history())) {
                throw damaged(0);
            }
            Outlines own = outlines();
            for (Outlines copies = target.outlines(); copies.end() < own.end(); ) {
                copies.put(own.fileAt(copies.end()), true);
            }
            copySegmentsTo(target.segments());
            target.write(checkpoint.image(), checkpoint.historyEnd(), position -> file.read(position, PIECE_BYTES));
        } finally {
            file.close();
        }
    }

    private void copySegmentsTo(SegmentFolder copies) {
        SegmentFolder own = segments();
        for (SegmentId id : own.from(START, Integer.MAX_VALUE)) {
            byte[] whole = own.fileOf(id);
            if (whole == null || id.from() != copies.end()) {
                throw new CorruptException(own.nameOf(id) + " is damaged, or the segment before it is missing");
            }
            copies.put(id, List.of(whole));
        }
    }

    /** The whole records that these bytes start with: at least one. */
    byte[] intact(byte[] records, long position) {
        return Arrays.copyOf(records, intactBytes(records, records.length, position));
    }

    private SegmentFolder segments() {
        return SegmentFolder.offline(disk, shard);
    }

    private int intactBytes(byte[] records, int length, long position) {
        Decoder in = new Decoder(records, 0, length);
        Decoder record;
        do {
            record = in.checked();
        } while (record != null);
        if (in.remaining() == length) {
            throw damaged(position);
        }
        return length - in.remaining();
    }

    private CorruptException damaged(long position) {
        return new CorruptException(history() + " is damaged or cut short at byte " + position);
    }

    private Outlines outlines() {
        return new Outlines(disk, Storage.folderOf(shard));
    }

    private String history() {
        return Storage.folderOf(shard) + "/history";
    }
}
