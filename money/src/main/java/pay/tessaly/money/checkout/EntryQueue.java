package pay.tessaly.money.checkout;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.ledger.EncodedEntries;

/** The entries that an {@link Outbox} owes to one ledger shard. They lie one after the other in their binary form, so the collector has nothing to copy, and a batch is one stretch. */
final class EntryQueue {
    /** A larger array is let go once a backlog has drained. */
    private static final int KEPT_BYTES = 256 << 10;

    private Encoder forms = new Encoder();

    /** Where each starts, and then where the last ends. */
    private final IntArrayList starts = IntArrayList.of(0);

    private final IntArrayList kinds = new IntArrayList();
    private final List<@Nullable Checkout> waiting = new ArrayList<>();

    /** So many at the start of these are removed. */
    private int removed;

    int size() {
        return kinds.size() - removed;
    }

    void add(Entry entry, @Nullable Checkout checkout) {
        entry.write(forms);
        starts.add(forms.size());
        kinds.add(entry.kind().ordinal());
        waiting.add(checkout);
    }

    /** It is good until the next {@link #trim}. */
    Outbox.Owed get(int index) {
        int at = removed + index;
        Text form = new Text(forms.array(), starts.getInt(at), starts.getInt(at + 1) - starts.getInt(at));
        return new Outbox.Owed(EntryKind.ALL.get(kinds.getInt(at)), form, waiting.get(at));
    }

    Stream<Outbox.Owed> stream() {
        return IntStream.range(0, size()).mapToObj(this::get);
    }

    EncodedEntries copy(int from, int to) {
        byte[] bytes = Arrays.copyOfRange(forms.array(), starts.getInt(removed + from), starts.getInt(removed + to));
        return new EncodedEntries(to - from, bytes);
    }

    Outbox.Owed removeFirst() {
        Outbox.Owed first = get(0);
        waiting.set(removed++, null);
        return first;
    }

    /** Frees the room of the removed entries, once they are the most. */
    void trim() {
        if (removed <= size()) {
            return;
        }
        int freed = starts.getInt(removed);
        byte[] old = forms.array();
        int leftBytes = forms.size() - freed;
        forms = (old.length > Math.max(KEPT_BYTES, 8L * leftBytes) ? new Encoder() : forms.clear())
                .raw(old, freed, leftBytes);
        starts.removeElements(0, removed);
        for (int at = 0; at < starts.size(); at++) {
            starts.set(at, starts.getInt(at) - freed);
        }
        kinds.removeElements(0, removed);
        waiting.subList(0, removed).clear();
        removed = 0;
    }
}
