package pay.tessaly.cluster.host;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/** Keys and their positions on the way to an index, in two arrays however many there are. A key's last position counts. */
public final class KeyPositions {
    private final Encoder entries;
    private final IntArrayList starts;

    public KeyPositions() {
        this(0, 0);
    }

    private KeyPositions(int keys, int bytes) {
        entries = new Encoder(bytes);
        starts = new IntArrayList(keys);
    }

    public static KeyPositions of(Map<String, Long> positions) {
        KeyPositions all = new KeyPositions();
        positions.forEach(all::add);
        return all;
    }

    /** An empty one with room for as much as this holds. */
    public KeyPositions successor() {
        return new KeyPositions(starts.size(), entries.size());
    }

    public void add(String key, long position) {
        starts.add(entries.size());
        entries.text(key).number(position);
    }

    /** By the first sixteen bytes of the key. Those that agree in them, equal keys too, stay in the order of their addition. */
    public void forEachSorted(ObjLongConsumer<byte[]> action) {
        long[] first = new long[starts.size()];
        long[] second = new long[first.length];
        for (int i = 0; i < first.length; i++) {
            byte[] key = from(starts.getInt(i)).bytes();
            first[i] = word(key, 0);
            second[i] = word(key, Long.BYTES);
        }
        int[] order = IntStream.range(0, first.length).toArray();
        LongArrays.radixSortIndirect(order, first, second, true);
        for (int i : order) {
            Decoder in = from(starts.getInt(i));
            action.accept(in.bytes(), in.number());
        }
    }

    private Decoder from(int start) {
        return new Decoder(entries.array(), start, entries.size());
    }

    /** Eight bytes as a number whose signed order is their unsigned one. */
    private static long word(byte[] key, int from) {
        long word = 0;
        for (int i = from; i < from + Long.BYTES; i++) {
            word = word << Byte.SIZE | (i < key.length ? key[i] & 0xFF : 0);
        }
        return word ^ Long.MIN_VALUE;
    }
}
