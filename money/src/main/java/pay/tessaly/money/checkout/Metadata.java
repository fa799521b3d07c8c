package pay.tessaly.money.checkout;

import java.util.Map;
import java.util.SortedMap;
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

    private final Text form;

    public Metadata(Map<String, String> pairs) {
        this(new TreeMap<>(pairs));
    }

    /** @param pairs in their names' natural order */
    public Metadata(SortedMap<String, String> pairs) {
        Encoder out = new Encoder(256).number(pairs.size());
        pairs.forEach((name, value) -> out.text(name).text(value));
        form = new Text(out.array(), 0, out.size());
    }

    /** For bytes that have been checked, and never change. */
    Metadata(Text form) {
        this.form = form;
    }

    public boolean isEmpty() {
        return form.bytes()[form.from()] == 0;
    }

    public void forEach(BiConsumer<String, String> nameAndValue) {
        forEachText((name, value) -> nameAndValue.accept(name.toString(), value.toString()));
    }

    public void forEachText(BiConsumer<Text, Text> nameAndValue) {
        Decoder in = new Decoder(form.bytes(), form.from(), form.from() + form.length());
        for (int left = in.count(); left > 0; left--) {
            nameAndValue.accept(in.slice(), in.slice());
        }
    }

    @Override
    public void write(Encoder out) {
        out.raw(form.bytes(), form.from(), form.length());
    }

    static Metadata read(Decoder in) {
        Decoder start = in.fork();
        skip(in);
        byte[] bytes = start.take(start.remaining() - in.remaining()).rest();
        return new Metadata(new Text(bytes, 0, bytes.length));
    }

    static void skip(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            in.skipText().skipText();
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Metadata labels && form.equals(labels.form);
    }

    @Override
    public int hashCode() {
        return form.hashCode();
    }
}
