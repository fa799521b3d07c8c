package pay.tessaly.money.checkout;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** A client's own labels, in the order of their names. They are stored and shown, and never sent to the gateway. */
public record Metadata(Map<String, String> pairs) implements Encodable {
    public static final int MAX_PAIRS = 20;

    /** Of all names and values in UTF-8. An open checkout keeps them in memory. */
    public static final int MAX_BYTES = 2048;

    public static final Metadata NONE = new Metadata(Map.of());

    public Metadata {
        pairs = Collections.unmodifiableMap(new TreeMap<>(pairs));
    }

    public boolean isEmpty() {
        return pairs.isEmpty();
    }

    @Override
    public void write(Encoder out) {
        out.list(pairs.entrySet(), (pair, to) -> to.text(pair.getKey()).text(pair.getValue()));
    }

    static Metadata read(Decoder in) {
        Map<String, String> pairs = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            pairs.put(in.text(), in.text());
        }
        return new Metadata(pairs);
    }

    static void skip(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            in.skipText().skipText();
        }
    }
}
