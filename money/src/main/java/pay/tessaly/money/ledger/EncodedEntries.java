package pay.tessaly.money.ledger;

import java.util.AbstractList;
import java.util.Collection;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Entry;

/** A list of entries that are in their binary form already, and so are passed on without being decoded. */
public final class EncodedEntries extends AbstractList<Entry> {
    private final List<byte[]> encoded;

    public EncodedEntries(List<byte[]> encoded) {
        this.encoded = encoded;
    }

    static void write(Collection<Entry> entries, Encoder out) {
        if (entries instanceof EncodedEntries ready) {
            out.list(ready.encoded, (entry, to) -> to.raw(entry, 0, entry.length));
        } else {
            out.list(entries, Entry::write);
        }
    }

    @Override
    public Entry get(int index) {
        return Entry.read(new Decoder(encoded.get(index)));
    }

    @Override
    public int size() {
        return encoded.size();
    }
}
