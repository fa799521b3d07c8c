package pay.tessaly.money.ledger;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Entry;

/** A list of entries that are in their binary form already, and so are passed on without being decoded. */
public final class EncodedEntries extends AbstractList<Entry> {
    private final int count;
    private final Decoder unread;
    private final byte[] forms;
    private final List<Entry> decoded = new ArrayList<>();

    /** @param forms one after the other */
    public EncodedEntries(int count, byte[] forms) {
        this.count = count;
        this.forms = forms;
        unread = new Decoder(forms);
    }

    /** As {@link Encoder#list} would. */
    public static void write(Collection<Entry> entries, Encoder out) {
        if (entries instanceof EncodedEntries ready) {
            out.number(ready.count).raw(ready.forms, 0, ready.forms.length);
        } else {
            out.list(entries, Entry::write);
        }
    }

    @Override
    public Entry get(int index) {
        while (decoded.size() <= index && decoded.size() < count) {
            decoded.add(Entry.read(unread));
        }
        return decoded.get(index);
    }

    @Override
    public int size() {
        return count;
    }
}
