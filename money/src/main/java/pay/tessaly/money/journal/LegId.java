package pay.tessaly.money.journal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.BigEndian;
import pay.tessaly.base.ByteHash;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.Text;
import pay.tessaly.base.Uuids;
import pay.tessaly.money.saga.Saga;

/**
 * Names one leg in its record: in the key if that has one, and otherwise at the start of the value. Most checkouts' ids are UUIDs,
 * and those take 19 or 17 bytes in place of 37.
 *
 * <p>It is a view of the value's form, so a leg goes from its sale's record to its release and its event with no string made.
 */
public final class LegId implements Encodable {
    private static final int UUID_FORM_BYTES = 1 + 2 * Long.BYTES;

    /** Keys are stored as UTF-8, so a character holds seven bits. */
    private static final int BITS = 7;

    private static final int CHARS_A_HALF = 9;

    /** After the sign come the top bits of both halves, as a character that no id has, and then the halves. */
    private static final int HALVES_AT = 2;

    private static final int SELLER_AT = HALVES_AT + 2 * CHARS_A_HALF;

    private final byte[] form;
    private final int sellerAt;

    public LegId(String checkout, String seller) {
        this(Text.of(checkout), Text.of(seller));
    }

    public LegId(Text checkout, Text seller) {
        Encoder out = new Encoder(Math.min(checkout.length() + 1, UUID_FORM_BYTES) + seller.length() + 1);
        writeCheckout(checkout, out);
        sellerAt = out.size();
        seller.write(out);
        form = out.size() == out.array().length ? out.array() : out.toBytes();
    }

    private LegId(byte[] form, int sellerAt) {
        this.form = form;
        this.sellerAt = sellerAt;
    }

    private boolean isOfUuid() {
        return sellerAt == UUID_FORM_BYTES && form[0] == 0;
    }

    public String checkout() {
        return checkoutText().toString();
    }

    public Text checkoutText() {
        if (!isOfUuid()) {
            return Text.at(form, 0);
        }
        byte[] spelled = new byte[Uuids.TEXT_BYTES];
        Uuids.spell(BigEndian.getLong(form, 1), BigEndian.getLong(form, 1 + Long.BYTES), spelled, 0);
        return new Text(spelled, 0, spelled.length);
    }

    public String seller() {
        return sellerText().toString();
    }

    public Text sellerText() {
        return Text.at(form, sellerAt);
    }

    /** @param sign one that no id starts with */
    public String key(char sign) {
        if (!isOfUuid()) {
            return sign + Saga.key(checkout(), seller());
        }
        long high = BigEndian.getLong(form, 1);
        long low = BigEndian.getLong(form, 1 + Long.BYTES);
        byte[] start = new byte[SELLER_AT];
        start[0] = (byte) sign;
        start[1] = (byte) ((high < 0 ? 2 : 0) | (low < 0 ? 1 : 0));
        for (int i = 0; i < CHARS_A_HALF; i++) {
            start[HALVES_AT + i] = (byte) ((high >>> (BITS * i)) & Byte.MAX_VALUE);
            start[HALVES_AT + CHARS_A_HALF + i] = (byte) ((low >>> (BITS * i)) & Byte.MAX_VALUE);
        }
        return new String(start, ISO_8859_1).concat(seller());
    }

    @Override
    public void write(Encoder out) {
        out.raw(form, 0, form.length);
    }

    static void write(Text checkout, Text seller, Encoder out) {
        writeCheckout(checkout, out);
        seller.write(out);
    }

    /** A UUID follows an empty text, which no id is. */
    private static void writeCheckout(Text checkout, Encoder out) {
        UUID uuid = Uuids.of(checkout);
        if (uuid == null) {
            checkout.write(out);
        } else {
            out.number(0).fixed64(uuid.getMostSignificantBits()).fixed64(uuid.getLeastSignificantBits());
        }
    }

    public static LegId read(Decoder in) {
        Decoder start = in.fork();
        if (in.startsWith(0)) {
            in.take(UUID_FORM_BYTES);
        } else {
            in.skipText();
        }
        int sellerAt = start.remaining() - in.remaining();
        return new LegId(
                start.take(start.remaining() - in.skipText().remaining()).rest(), sellerAt);
    }

    /** The leg that a record names. It leaves the value at what follows the name. */
    public static LegId of(String key, Decoder value) {
        return key.isEmpty() ? read(value) : inKey(key);
    }

    /** That of its {@linkplain Entry#homeOf home}, among so many. */
    public int ledgerShard(int ledgerShards) {
        Text seller = sellerText();
        boolean isOfPlatform = !seller.isEmpty() && Party.isSignOfPlatform(seller.bytes()[seller.from()]);
        return HashRange.of(isOfPlatform ? checkoutText() : seller, ledgerShards);
    }

    /** It is stored, so it never changes. */
    public long hash() {
        return hash(checkoutText(), sellerText());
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

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LegId that && sellerAt == that.sellerAt && Arrays.equals(form, that.form);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(form);
    }

    @Override
    public String toString() {
        return Saga.key(checkout(), seller());
    }
}
