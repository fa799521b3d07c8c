package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.ledger.EncodedEntries;

/**
 * The entries that an {@link Outbox} owes to one ledger shard. They lie one after the other in their binary form, so the collector has
 * little to copy, and a batch is one stretch. A backlog lies in blocks that never change, which an image shares.
 */
final class EntryQueue implements Encodable {
    private static final int FULL_BLOCK_BYTES = 128 << 10;

    /** By their positions, which count all bytes that the queue has ever had. */
    private final TreeMap<Long, byte[]> blocks = new TreeMap<>();

    private Encoder tail = new Encoder();
    private long tailPosition;

    /** The position of each entry, and then where the last ends. */
    private final LongArrayList starts = LongArrayList.of(0);

    private final IntArrayList kinds = new IntArrayList();
    private final List<@Nullable Checkout> waiting = new ArrayList<>();

    /** So many at the start of these are removed. */
    private int removed;

    int size() {
        return kinds.size() - removed;
    }

    void add(Entry entry, @Nullable Checkout checkout) {
        entry.write(tail);
        starts.add(tailPosition + tail.size());
        kinds.add(entry.kind().ordinal());
        waiting.add(checkout);
        if (tail.size() >= FULL_BLOCK_BYTES) {
            blocks.put(tailPosition, tail.toBytes());
            tailPosition += tail.size();
            tail = new Encoder();
        }
    }

    private long startOf(int index) {
        return starts.getLong(removed + index);
    }

    /** It is good until the next {@link #trim}. */
    Outbox.Owed get(int index) {
        Text form = stretch(startOf(index), startOf(index + 1));
        return new Outbox.Owed(EntryKind.ALL.get(kinds.getInt(removed + index)), form, waiting.get(removed + index));
    }

    /** As much as lies in one array. */
    private Text stretch(long from, long to) {
        if (from >= tailPosition) {
            return new Text(tail.array(), (int) (from - tailPosition), (int) (to - from));
        }
        Map.Entry<Long, byte[]> block = requireNonNull(blocks.floorEntry(from));
        int offset = (int) (from - block.getKey());
        return new Text(block.getValue(), offset, (int) Math.min(to - from, block.getValue().length - offset));
    }

    Stream<Outbox.Owed> stream() {
        return IntStream.range(0, size()).mapToObj(this::get);
    }

    EncodedEntries copy(int from, int to) {
        byte[] forms = new byte[(int) (startOf(to) - startOf(from))];
        for (int filled = 0; filled < forms.length; ) {
            Text next = stretch(startOf(from) + filled, startOf(to));
            System.arraycopy(next.bytes(), next.from(), forms, filled, next.length());
            filled += next.length();
        }
        return new EncodedEntries(to - from, forms);
    }

    /** As {@link Encoder#list} would. */
    @Override
    public void write(Encoder out) {
        out.number(size());
        long at = startOf(0);
        while (at < tailPosition) {
            Text next = stretch(at, tailPosition);
            out.share(next.length(), to -> to.raw(next.bytes(), next.from(), next.length()));
            at += next.length();
        }
        Text last = stretch(at, startOf(size()));
        out.raw(last.bytes(), last.from(), last.length());
    }

    Outbox.Owed removeFirst() {
        Outbox.Owed first = get(0);
        waiting.set(removed++, null);
        return first;
    }

    /** Frees the blocks of the removed entries, and the rest of their room once they are the most. */
    void trim() {
        long first = startOf(0);
        if (first >= tailPosition) {
            blocks.clear();
        } else {
            blocks.headMap(requireNonNull(blocks.floorKey(first))).clear();
        }
        if (removed <= size()) {
            return;
        }
        if (first > tailPosition) {
            Text left = stretch(first, startOf(size()));
            tail.clear().raw(left.bytes(), left.from(), left.length());
            tailPosition = first;
        }
        starts.removeElements(0, removed);
        kinds.removeElements(0, removed);
        waiting.subList(0, removed).clear();
        removed = 0;
    }
}
