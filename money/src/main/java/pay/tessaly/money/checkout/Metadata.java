package pay.tessaly.money.checkout;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;

/**
 * A client's own labels, in the order of their names. They are stored and shown, and never sent to the gateway. No rule
 * reads them, so they stay in their binary form.
 */
public final class Metadata implements Encodable {
    public static final int MAX_PAIRS = 20;
    /** Of all names and values in UTF-8. An open checkout keeps them in memory. */
    public static final int MAX_BYTES = 2048;

    public static final Metadata NONE = new Metadata(Map.of());

    private final byte[] bytes;

    public Metadata(Map<String, String> pairs) {
        this(new Encoder(256)
                .list(
                        new TreeMap<>(pairs).entrySet(),
                        (pair, to) -> to.text(pair.getKey()).text(pair.getValue()))
                .toBytes());
    }

    private Metadata(byte[] bytes) {
        this.bytes = bytes;
    }

    public boolean isEmpty() {
        return bytes[0] == 0;
    }

    public void forEach(BiConsumer<String, String> nameAndValue) {
        forEachText((name, value) -> nameAndValue.accept(name.toString(), value.toString()));
    }

    public void forEachText(BiConsumer<Text, Text> nameAndValue) {
        Decoder in = new Decoder(bytes);
        for (int left = in.count(); left > 0; left--) {
            nameAndValue.accept(in.slice(), in.slice());
        }
    }

    @Override
    public void write(Encoder out) {
        out.raw(bytes, 0, bytes.length);
    }

    static Metadata read(Decoder in) {
        Decoder start = in.fork();
        skip(in);
        return new Metadata(start.take(start.remaining() - in.remaining()).rest());
    }

    static void skip(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            in.skipText().skipText();
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Metadata labels && Arrays.equals(bytes, labels.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }
}
