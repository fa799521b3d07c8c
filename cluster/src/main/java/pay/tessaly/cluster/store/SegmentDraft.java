package pay.tessaly.cluster.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import pay.tessaly.base.ByteHash;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.Text;

/** Makes a {@link SegmentFile} from records that come in their order. The same records always give the same file. */
final class SegmentDraft {
    /** A read expands a whole block, and larger ones compress better: see journal/segments.md. */
    static final int BLOCK_BYTES = 16 << 10;

    /** The file is kept in parts of about this size, since the collector pauses sooner for very large arrays. */
    private static final int PART_BYTES = 256 << 10;

    /** As the archive cuts a history. */
    private static final int SEGMENTS_PER_LOG_SEGMENT = 4;

    private static final int LEAST_SEGMENT_BYTES = 1 << 10;
    private static final int LEAST_BLOCKS = 4;

    /** A file, in parts. */
    record Finished(SegmentId id, List<byte[]> parts) {}

    private final long from;
    private final int blockBytes;
    private final Encoder filling = new Encoder();
    private final Encoder table = new Encoder();
    private final List<byte[]> blocks = new ArrayList<>();
    private long to;
    private long digest;

    SegmentDraft(long from, int blockBytes) {
        this.from = from;
        this.blockBytes = blockBytes;
        to = from;
        digest = from;
    }

    /** Only the simulation has other sizes than 4 MiB. */
    static int segmentBytes(int logSegmentBytes) {
        return Math.max(LEAST_SEGMENT_BYTES, logSegmentBytes / SEGMENTS_PER_LOG_SEGMENT);
    }

    static int blockBytes(int segmentBytes) {
        return Math.min(BLOCK_BYTES, segmentBytes / LEAST_BLOCKS);
    }

    /** The segment from here ends with the first record that reaches this position. */
    static long reach(long from, int segmentBytes) {
        return (from / segmentBytes + 1) * segmentBytes;
    }

    /** The id that the segment with these records will have, without the work of sealing it. */
    static SegmentId idOf(long from, byte[] records, int segmentBytes) {
        long digest = from;
        for (int start = 0, end; start < records.length; start = end) {
            end = Frames.boundaryFrom(records, start, (long) start + blockBytes(segmentBytes));
            digest = ByteHash.of(new Text(records, start, end - start), digest);
        }
        return new SegmentId(from, from + records.length, digest);
    }

    /** Where the next record goes. */
    long to() {
        return to;
    }

    /** Takes whole records with plain checksums, up to the first that reaches a position. */
    void add(byte[] records, int offset, long reach) {
        for (int at = offset, end; at < records.length && to < reach; at = end) {
            end = Frames.end(records, at, records.length);
            filling.raw(records, at, end - at);
            to += end - at;
            if (filling.size() >= blockBytes) {
                endBlock();
            }
        }
    }

    private void endBlock() {
        byte[] records = filling.toBytes();
        byte[] compressed = SegmentBlocks.compress(records);
        digest = ByteHash.of(new Text(records, 0, records.length), digest);
        Encoder payload = new Encoder(compressed.length + 2 * Long.BYTES)
                .number(to - records.length - from)
                .number(records.length)
                .raw(compressed, 0, compressed.length);
        byte[] block = new Encoder(payload.size() + Long.BYTES).checked(payload).toBytes();
        // The uncompressed copy is about to be freed on every replica, and peers may take this very file. So it is
        // tried as it is
        // stored, and its checksum shows any later change.
        Invariant.check(
                Arrays.equals(
                        SegmentBlocks.expand(
                                block, block.length - compressed.length, compressed.length, records.length),
                        records),
                "a block expands to the records that it was made from");
        blocks.add(block);
        table.number(records.length).number(blocks.getLast().length);
        filling.clear();
    }

    Finished finish() {
        if (filling.size() > 0) {
            endBlock();
        }
        SegmentId id = new SegmentId(from, to, digest);
        Encoder part = SegmentFile.header().checked(table, ~id.salt());
        Invariant.check(part.size() <= SegmentFile.TABLE_BYTES, "a segment has few blocks");
        List<byte[]> parts = new ArrayList<>();
        for (byte[] block : blocks) {
            if (part.size() >= PART_BYTES) {
                parts.add(part.toBytes());
                part.clear();
            }
            Frames.toggle(block, 0, id.salt());
            part.raw(block, 0, block.length);
        }
        parts.add(part.toBytes());
        return new Finished(id, parts);
    }
}
