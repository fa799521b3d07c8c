package pay.tessaly.cluster.store;

import java.util.UUID;
import pay.tessaly.base.BigEndian;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Uuids;

/**
 * Turns each UUID in some bytes from its 36 characters into its 16 bytes, and back. Most shops name their orders and shoppers so, and zstd
 * can't shorten random digits that lie among binary data. The packed form has the distance to each UUID, and then the bytes.
 */
final class PackedUuids {
    private static final int PACKED_BYTES = 2 * Long.BYTES;

    private PackedUuids() {}

    static byte[] pack(byte[] plain, int length) {
        Encoder distances = new Encoder();
        Encoder body = new Encoder(length);
        int copied = 0;
        for (int at = 0; (at = Uuids.nextPossible(plain, at, length)) < length; ) {
            UUID uuid = Uuids.at(plain, at);
            if (uuid != null) {
                distances.number(at - copied);
                body.raw(plain, copied, at - copied)
                        .fixed64(uuid.getMostSignificantBits())
                        .fixed64(uuid.getLeastSignificantBits());
                copied = at + Uuids.TEXT_BYTES;
            }
            at = Math.max(at + 1, copied);
        }
        return new Encoder(distances.size() + length + Long.BYTES)
                .bytes(distances)
                .raw(body)
                .raw(plain, copied, length - copied)
                .toBytes();
    }

    /** Returns how many bytes it has put into {@code plain}. */
    static int unpack(byte[] packed, int length, byte[] plain) {
        Decoder in = new Decoder(packed, 0, length);
        Decoder distances = in.nested();
        int from = length - in.remaining();
        int size = 0;
        while (distances.remaining() > 0) {
            int distance = distances.count();
            System.arraycopy(packed, from, plain, size, distance);
            from += distance;
            size += distance;
            Uuids.spell(BigEndian.getLong(packed, from), BigEndian.getLong(packed, from + Long.BYTES), plain, size);
            from += PACKED_BYTES;
            size += Uuids.TEXT_BYTES;
        }
        System.arraycopy(packed, from, plain, size, length - from);
        return size + length - from;
    }
}
