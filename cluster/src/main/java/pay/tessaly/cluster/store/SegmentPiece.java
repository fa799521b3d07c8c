package pay.tessaly.cluster.store;

import java.util.Arrays;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * A part of a sealed segment's file, on its way to a peer or a backup.
 *
 * @param fileBytes the length of the whole file
 */
public record SegmentPiece(int fileBytes, byte[] bytes) implements Encodable {
    /** From a replica whose file is damaged or gone. Its records can still be asked for. */
    public static final SegmentPiece NONE = new SegmentPiece(0, new byte[0]);

    /** Several times a segment that can't be compressed. */
    private static final int MAX_FILE_BYTES = 32 << 20;

    public static SegmentPiece of(byte[] file, int offset, int maxBytes) {
        return offset >= file.length
                ? NONE
                : new SegmentPiece(
                        file.length, Arrays.copyOfRange(file, offset, Math.min(file.length, offset + maxBytes)));
    }

    @Override
    public void write(Encoder out) {
        out.number(fileBytes).bytes(bytes);
    }

    public static SegmentPiece read(Decoder in) {
        return new SegmentPiece(in.count(), in.bytes());
    }

    /** Joins the pieces of one file, which has yet to be checked. */
    public static final class Assembly {
        private byte[] file = {};
        private int size;

        /** Returns false if the piece doesn't go on with the file. */
        public boolean add(SegmentPiece piece) {
            if (size == 0 && piece.fileBytes <= MAX_FILE_BYTES) {
                file = new byte[piece.fileBytes];
            }
            if (piece.bytes.length == 0 || piece.fileBytes != file.length || piece.bytes.length > file.length - size) {
                return false;
            }
            System.arraycopy(piece.bytes, 0, file, size, piece.bytes.length);
            size += piece.bytes.length;
            return true;
        }

        public int size() {
            return size;
        }

        public boolean isWhole() {
            return size > 0 && size == file.length;
        }

        public byte[] bytes() {
            return file;
        }
    }
}
