package pay.tessaly.money.ledger;

import java.util.AbstractList;
import java.util.Collection;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;
import pay.tessaly.money.journal.Entry;

/** A list of entries that are in their binary form already, and so are passed on without being decoded. */
public final class EncodedEntries extends AbstractList<Entry> {
    private final List<Text> encoded;

    public EncodedEntries(List<Text> encoded) {
        this.encoded = encoded;
    }

    public static Entry decode(Text form) {
        return Entry.read(new Decoder(form.bytes(), form.from(), form.from() + form.length()));
    }

    public static void write(Text form, Encoder out) {
        out.raw(form.bytes(), form.from(), form.length());
    }

    static void write(Collection<Entry> entries, Encoder out) {
        if (entries instanceof EncodedEntries ready) {
            out.list(ready.encoded, EncodedEntries::write);
        } else {
            out.list(entries, Entry::write);
        }
    }

    @Override
    public Entry get(int index) {
        return decode(encoded.get(index));
    }

    @Override
    public int size() {
        return encoded.size();
    }
}
