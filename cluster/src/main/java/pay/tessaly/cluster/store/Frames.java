package pay.tessaly.cluster.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import pay.tessaly.base.BigEndian;
import pay.tessaly.base.Decoder;

/**
 * Looks at what {@link Encoder#checked} wrote, in place and without exceptions, so that damaged bytes can be searched. A
 * stored checksum is the payload's, exclusive-or a salt that says where the record belongs.
 */
final class Frames {
    static final int NONE = -1;

    private Frames() {}

    /** @param file a number for the file and whose it is */
    static int salt(long file, long position) {
        return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(file) + position);
    }

    /** Where a record that starts here would end, or {@link #NONE} if it is empty or would pass the limit. */
    static int end(byte[] bytes, int start, int limit) {
        long length = 0;
        int at = start + Integer.BYTES;
        for (int shift = 0; at < limit && shift < Integer.SIZE; shift += 7) {
            length |= (bytes[at] & 0x7FL) << shift;
            if (bytes[at++] >= 0) {
                return length > 0 && length <= limit - at ? at + (int) length : NONE;
            }
        }
        return NONE;
    }

    /** Among whole records from {@code start} on, the first boundary at or after an offset, or else their end. */
    static int boundaryFrom(byte[] records, int start, long offset) {
        int at = start;
        while (at < Math.min(offset, records.length)) {
            at = end(records, at, records.length);
        }
        return at;
    }

    /** Divides whole records into parts, each of at most this size or of one record. */
    static List<byte[]> cut(byte[] records, int maxBytes) {
        List<byte[]> parts = new ArrayList<>();
        int from = 0;
        for (int at = 0, end;
                records.length - from > maxBytes && (end = end(records, at, records.length)) != NONE;
                at = end) {
            if (end - from > maxBytes && at > from) {
                parts.add(Arrays.copyOfRange(records, from, at));
                from = at;
            }
        }
        parts.add(from == 0 ? records : Arrays.copyOfRange(records, from, records.length));
        return parts;
    }

    /** The only salt under which this record is intact. */
    static int saltOf(byte[] bytes, int start, int end) {
        int payload = end - payload(bytes, start, end).remaining();
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, payload, end - payload);
        return BigEndian.getInt(bytes, start) ^ (int) checksum.getValue();
    }

    /** Adds a salt to a record's checksum, or takes it out again. */
    static void toggle(byte[] bytes, int start, int salt) {
        BigEndian.putInt(bytes, start, BigEndian.getInt(bytes, start) ^ salt);
    }

    static Decoder payload(byte[] bytes, int start, int end) {
        return new Decoder(bytes, start + Integer.BYTES, end).nested();
    }
}
