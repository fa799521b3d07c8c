package pay.tessaly.cluster.store;

import java.util.HexFormat;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/**
 * Turns each UUID in some bytes from its 36 characters into its 16 bytes, and back. Most shops name their orders and shoppers so, and zstd
 * can't shorten random digits that lie among binary data. The packed form has the distance to each UUID, and then the bytes.
 */
final class PackedUuids {
    private static final int TEXT_BYTES = 36;
    private static final int FIRST_DASH = 8;

    /** Where each pair of digits starts in the text. */
    private static final int[] PAIRS = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};

    private static final int[] DASHES = {FIRST_DASH, 13, 18, 23};
    private static final HexFormat HEX = HexFormat.of();

    private PackedUuids() {}

    static byte[] pack(byte[] plain, int length) {
        Encoder distances = new Encoder();
        byte[] body = new byte[length];
        int size = 0;
        int copied = 0;
        for (int at = 0; at <= length - TEXT_BYTES; at++) {
            if (plain[at + FIRST_DASH] == '-' && isUuid(plain, at)) {
                distances.number(at - copied);
                System.arraycopy(plain, copied, body, size, at - copied);
                size += at - copied;
                for (int pair : PAIRS) {
                    body[size++] = (byte) (HexFormat.fromHexDigit(plain[at + pair]) << 4
                            | HexFormat.fromHexDigit(plain[at + pair + 1]));
                }
                copied = at + TEXT_BYTES;
                at = copied - 1;
            }
        }
        return new Encoder(distances.size() + length + Long.BYTES)
                .bytes(distances)
                .raw(body, 0, size)
                .raw(plain, copied, length - copied)
                .toBytes();
    }

    private static boolean isUuid(byte[] text, int at) {
        for (int dash : DASHES) {
            if (text[at + dash] != '-') {
                return false;
            }
        }
        for (int pair : PAIRS) {
            if (!isLowerCaseDigit(text[at + pair]) || !isLowerCaseDigit(text[at + pair + 1])) {
                return false;
            }
        }
        return true;
    }

    private static boolean isLowerCaseDigit(byte digit) {
        return (digit >= '0' && digit <= '9') || (digit >= 'a' && digit <= 'f');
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
            for (int pair : PAIRS) {
                plain[size + pair] = (byte) HEX.toHighHexDigit(packed[from]);
                plain[size + pair + 1] = (byte) HEX.toLowHexDigit(packed[from++]);
            }
            for (int dash : DASHES) {
                plain[size + dash] = '-';
            }
            size += TEXT_BYTES;
        }
        System.arraycopy(packed, from, plain, size, length - from);
        return size + length - from;
    }
}
