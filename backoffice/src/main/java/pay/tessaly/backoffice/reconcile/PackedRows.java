package pay.tessaly.backoffice.reconcile;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.engine.gateway.Settlements;

/** Rows of one feed in the form in which they travel to a shard, and wait there. Matching one needs only the numbers in front of it. */
final class PackedRows {
    /** @param row its binary form */
    record Entry(long seq, long fingerprint, boolean isLateFact, Decoder row) {
        static Entry read(Decoder in) {
            return new Entry(in.number(), in.number(), in.flag(), in.nested());
        }

        Settlements.Row unpack() {
            return Settlements.Row.read(row.fork());
        }
    }

    private final byte[] bytes;

    /** For each row the hash of its owner, and below that its offset, in order. It is made when it is first needed. */
    private long @Nullable [] byOwner;

    PackedRows(byte[] bytes) {
        this.bytes = bytes;
    }

    static void pack(Settlements.Row row, Encoder out) {
        row.write(out.number(row.seq())
                .number(row.fingerprint())
                .flag(row.type().isLateFact())
                .number(row.size()));
    }

    /** Leaves out the rows up to a position. */
    static byte[] after(long seq, byte[] rows) {
        Decoder in = new Decoder(rows);
        int left = rows.length;
        while (left > 0 && Entry.read(in).seq <= seq) {
            left = in.remaining();
        }
        return left == rows.length ? rows : Arrays.copyOfRange(rows, rows.length - left, rows.length);
    }

    int size() {
        return bytes.length;
    }

    void forEach(Consumer<Entry> action) {
        for (Decoder in = new Decoder(bytes); in.remaining() > 0; ) {
            action.accept(Entry.read(in));
        }
    }

    PackedRows only(Predicate<Entry> wanted) {
        Encoder kept = new Encoder();
        for (Decoder in = new Decoder(bytes); in.remaining() > 0; ) {
            int start = offsetOf(in);
            if (wanted.test(Entry.read(in))) {
                kept.raw(bytes, start, offsetOf(in) - start);
            }
        }
        return kept.size() == bytes.length ? this : new PackedRows(kept.toBytes());
    }

    /** @param ownerOf must be the same in every call */
    void forEachOf(String owner, Function<Settlements.Row, String> ownerOf, Consumer<Settlements.Row> action) {
        if (byOwner == null) {
            byOwner = index(ownerOf);
        }
        long hash = owner.hashCode();
        int found = Arrays.binarySearch(byOwner, hash << Integer.SIZE);
        for (int at = found < 0 ? -found - 1 : found;
                at < byOwner.length && byOwner[at] >> Integer.SIZE == hash;
                at++) {
            Settlements.Row row = Entry.read(new Decoder(bytes, (int) byOwner[at], bytes.length))
                    .unpack();
            if (ownerOf.apply(row).equals(owner)) {
                action.accept(row);
            }
        }
    }

    private long[] index(Function<Settlements.Row, String> ownerOf) {
        LongArrayList entries = new LongArrayList();
        for (Decoder in = new Decoder(bytes); in.remaining() > 0; ) {
            int offset = offsetOf(in);
            entries.add((long) ownerOf.apply(Entry.read(in).unpack()).hashCode() << Integer.SIZE | offset);
        }
        long[] sorted = entries.toLongArray();
        Arrays.sort(sorted);
        return sorted;
    }

    private int offsetOf(Decoder in) {
        return bytes.length - in.remaining();
    }
}
