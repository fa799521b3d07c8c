package pay.tessaly.money.journal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.UUID;
import pay.tessaly.base.ByteHash;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;
import pay.tessaly.base.Uuids;
import pay.tessaly.money.saga.Saga;

/**
 * Names one leg in its record: in the key if that has one, and otherwise at the start of the value. Most checkouts' ids are UUIDs,
 * and those take 19 or 17 bytes in place of 37.
 */
public record LegId(String checkout, String seller) implements Encodable {
    /** Keys are stored as UTF-8, so a character holds seven bits. */
    private static final int BITS = 7;

    private static final int CHARS_A_HALF = 9;

    /** After the sign come the top bits of both halves, as a character that no id has, and then the halves. */
    private static final int HALVES_AT = 2;

    private static final int SELLER_AT = HALVES_AT + 2 * CHARS_A_HALF;

    /** @param sign one that no id starts with */
    public String key(char sign) {
        UUID uuid = Uuids.of(Text.of(checkout));
        if (uuid == null) {
            return sign + Saga.key(checkout, seller);
        }
        long high = uuid.getMostSignificantBits();
        long low = uuid.getLeastSignificantBits();
        byte[] start = new byte[SELLER_AT];
        start[0] = (byte) sign;
        start[1] = (byte) ((high < 0 ? 2 : 0) | (low < 0 ? 1 : 0));
        for (int i = 0; i < CHARS_A_HALF; i++) {
            start[HALVES_AT + i] = (byte) ((high >>> (BITS * i)) & Byte.MAX_VALUE);
            start[HALVES_AT + CHARS_A_HALF + i] = (byte) ((low >>> (BITS * i)) & Byte.MAX_VALUE);
        }
        return new String(start, ISO_8859_1).concat(seller);
    }

    @Override
    public void write(Encoder out) {
        write(Text.of(checkout), Text.of(seller), out);
    }

    /** A UUID follows an empty text, which no id is. */
    static void write(Text checkout, Text seller, Encoder out) {
        UUID uuid = Uuids.of(checkout);
        if (uuid == null) {
            checkout.write(out);
        } else {
            out.number(0).fixed64(uuid.getMostSignificantBits()).fixed64(uuid.getLeastSignificantBits());
        }
        seller.write(out);
    }

    public static LegId read(Decoder in) {
        return new LegId(in.skipIf(0) ? new UUID(in.fixed64(), in.fixed64()).toString() : in.text(), in.text());
    }

    /** The leg that a record names. It leaves the value at what follows the name. */
    public static LegId of(String key, Decoder value) {
        return key.isEmpty() ? read(value) : inKey(key);
    }

    /** It is stored, so it never changes. */
    public long hash() {
        return hash(Text.of(checkout), Text.of(seller));
    }

    static long hash(Text checkout, Text seller) {
        return ByteHash.of(checkout, ByteHash.of(seller, 0));
    }

    public static LegId inKey(String key) {
        long topBits = key.charAt(1);
        if (topBits > 3) {
            String checkout = Saga.ownerOf(key.substring(1));
            return new LegId(checkout, key.substring(checkout.length() + 2));
        }
        long high = (topBits >> 1) << (Long.SIZE - 1);
        long low = topBits << (Long.SIZE - 1);
        for (int i = 0; i < CHARS_A_HALF; i++) {
            high |= (long) key.charAt(HALVES_AT + i) << (BITS * i);
            low |= (long) key.charAt(HALVES_AT + CHARS_A_HALF + i) << (BITS * i);
        }
        return new LegId(new UUID(high, low).toString(), key.substring(SELLER_AT));
    }
}
