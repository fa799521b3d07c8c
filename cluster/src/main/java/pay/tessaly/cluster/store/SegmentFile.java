package pay.tessaly.cluster.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;

/**
 * The layout of a sealed segment: a stretch of a history that is compressed, and never changes. After its header, the file has a table of
 * its blocks, and then the {@linkplain SegmentBlocks blocks}. Each block also says which records it has, so the intact ones can be found
 * without the table. Nothing in the file names a node or a cluster, so replicas and backups copy it as it is.
 */
final class SegmentFile {
    /** A file's table lies within so many first bytes. */
    static final int TABLE_BYTES = 4 << 10;

    /** No block is longer, even with the largest record at its end. */
    private static final int MAX_BLOCK_BYTES = 2 * HistoryFile.MAX_RECORD_BYTES;

    /** A file, or a copy of one in memory. It gives fewer bytes at its end. */
    interface Source {
        byte[] read(int offset, int length);
    }

    private final SegmentId id;

    /** Where the records of each block start, from the segment's start. */
    private final IntArrayList starts = new IntArrayList();

    /** With {@link #lengths}, each block's place in the file. A length of 0 stands for blocks that are lost. */
    private final IntArrayList offsets = new IntArrayList();

    private final IntArrayList lengths = new IntArrayList();

    private SegmentFile(SegmentId id) {
        this.id = id;
    }

    static Encoder header() {
        return Format.SEGMENT.header(FeatureLevel.V0_7);
    }

    /** Reads the table from the start of a file. Null if it is damaged, or is another segment's. */
    static @Nullable SegmentFile read(SegmentId id, byte[] start) {
        Decoder in = new Decoder(start);
        Decoder table =
                Format.SEGMENT.readHeader(in, "the segment at byte " + id.from()) ? in.checked(~id.salt()) : null;
        if (table == null) {
            return null;
        }
        SegmentFile file = new SegmentFile(id);
        for (int from = 0, offset = start.length - in.remaining(); table.remaining() > 0; ) {
            int recordBytes = table.count();
            int length = table.count();
            file.add(from, offset, length);
            from += recordBytes;
            offset += length;
        }
        return file;
    }

    /** For a file whose table is damaged. It finds every intact block, since one of them may be the last copy of its records. */
    static SegmentFile salvage(SegmentId id, byte[] whole) {
        SegmentFile file = new SegmentFile(id);
        int reached = 0;
        for (int offset = 0; offset < whole.length; ) {
            int end = Frames.end(whole, offset, Math.min(whole.length, offset + MAX_BLOCK_BYTES));
            Decoder block = end == Frames.NONE ? null : new Decoder(whole, offset, end).checked(id.salt());
            int from = block == null ? -1 : block.count();
            if (block == null || from < reached) {
                offset++;
                continue;
            }
            if (from > reached) {
                file.add(reached, 0, 0);
            }
            file.add(from, offset, end - offset);
            reached = from + block.count();
            offset = end;
        }
        if (id.from() + reached < id.to()) {
            file.add(reached, 0, 0);
        }
        return file;
    }

    /** Whether these bytes are that segment's file, with nothing damaged, missing or added. */
    static boolean isIntact(SegmentId id, byte[] whole) {
        SegmentFile file = read(id, whole);
        if (file == null || file.bytes() != whole.length) {
            return false;
        }
        for (int block = 0; block < file.starts.size(); block++) {
            int offset = file.offsets.getInt(block);
            if (file.check(block, new Decoder(whole, offset, offset + file.lengths.getInt(block))) == null) {
                return false;
            }
        }
        return true;
    }

    private void add(int from, int offset, int length) {
        starts.add(from);
        offsets.add(offset);
        lengths.add(length);
    }

    /** The length of the file. */
    int bytes() {
        return offsets.getInt(offsets.size() - 1) + lengths.getInt(lengths.size() - 1);
    }

    /** The block that has a position. It has no records if it is damaged. */
    Stretch blockAt(long position, Source source) {
        int found = Arrays.binarySearch(starts.elements(), 0, starts.size(), (int) (position - id.from()));
        int block = found >= 0 ? found : -found - 2;
        long from = id.from() + starts.getInt(block);
        long to = block + 1 < starts.size() ? id.from() + starts.getInt(block + 1) : id.to();
        byte[] stored = source.read(offsets.getInt(block), lengths.getInt(block));
        Decoder compressed = check(block, new Decoder(stored));
        return new Stretch(
                from,
                to,
                compressed == null
                        ? null
                        : SegmentBlocks.expand(
                                stored, stored.length - compressed.remaining(), compressed.remaining(), (int)
                                        (to - from)));
    }

    /** Gives the compressed records, or null if the block is damaged, or is another one of this file. */
    private @Nullable Decoder check(int block, Decoder stored) {
        Decoder payload = stored.checked(id.salt());
        if (payload == null || payload.count() != starts.getInt(block) || stored.remaining() > 0) {
            return null;
        }
        payload.count();
        return payload;
    }
}
