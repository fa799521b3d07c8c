package pay.tessaly.cluster.store;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.CRC32C;
import pay.tessaly.base.BigEndian;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/**
 * Compresses whole records. Their checksums are left out, since those can't be compressed and the block has one of its own. Expanding a
 * block computes them again, so its records come back byte for byte. Any thread may call.
 */
final class SegmentBlocks {
    /** It gains 2% over level 1 on these records, and level 3 little more for a third more CPU: see journal/segments.md. */
    private static final int ZSTD_LEVEL = 2;

    /** A context holds native memory, and takes longer to make than a block takes to expand. There are as many as were ever in use at once. */
    private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();

    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

    private SegmentBlocks() {}

    static byte[] compress(byte[] records) {
        Encoder bare = new Encoder(records.length);
        for (int at = 0, end; at < records.length; at = end) {
            end = Frames.end(records, at, records.length);
            bare.raw(records, at + Integer.BYTES, end - at - Integer.BYTES);
        }
        ZstdCompressCtx pooled = COMPRESSORS.poll();
        ZstdCompressCtx zstd = pooled != null ? pooled : new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
        byte[] compressed = zstd.compress(PackedUuids.pack(bare.array(), bare.size()));
        COMPRESSORS.add(zstd);
        return compressed;
    }

    /** For bytes that have passed their checksum. */
    static byte[] expand(byte[] stored, int from, int length, int recordBytes) {
        // The packed form is shorter than the records, which each have a checksum more. So their array can hold it
        // first.
        byte[] records = new byte[recordBytes];
        ZstdDecompressCtx pooled = DECOMPRESSORS.poll();
        ZstdDecompressCtx zstd = pooled != null ? pooled : new ZstdDecompressCtx();
        int packedBytes = zstd.decompressByteArray(records, 0, recordBytes, stored, from, length);
        DECOMPRESSORS.add(zstd);
        byte[] bare = new byte[recordBytes];
        int bareBytes = PackedUuids.unpack(records, packedBytes, bare);

        CRC32C checksum = new CRC32C();
        Decoder in = new Decoder(bare, 0, bareBytes);
        for (int at = 0; in.remaining() > 0; ) {
            int start = bareBytes - in.remaining();
            int payloadBytes = in.nested().remaining();
            int end = bareBytes - in.remaining();
            checksum.reset();
            checksum.update(bare, end - payloadBytes, payloadBytes);
            BigEndian.putInt(records, at, (int) checksum.getValue());
            System.arraycopy(bare, start, records, at + Integer.BYTES, end - start);
            at += Integer.BYTES + end - start;
        }
        return records;
    }
}
