package pay.tessaly.simulation.world;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file's content as readers see it, and as it would be found after a power cut. */
final class MemoryFile {
    private static final int SECTOR_BYTES = 64;

    /** With no bytes, it is a truncation. */
    private record Change(int position, byte @Nullable [] bytes) {}

    private static final class Content {
        byte[] bytes = {};
        int size;

        void apply(Change change) {
            if (change.bytes == null) {
                Arrays.fill(bytes, Math.min(size, change.position), size, (byte) 0);
                size = Math.min(size, change.position);
                return;
            }
            size = Math.max(size, change.position + change.bytes.length);
            if (size > bytes.length) {
                bytes = Arrays.copyOf(bytes, 2 * size);
            }
            System.arraycopy(change.bytes, 0, bytes, change.position, change.bytes.length);
        }

        Content copy() {
            Content copy = new Content();
            copy.bytes = Arrays.copyOf(bytes, size);
            copy.size = size;
            return copy;
        }
    }

    private final List<Change> unsynced = new ArrayList<>();
    private Content live = new Content();
    private Content durable = new Content();

    /** The damaged bytes that no synced write has covered since. */
    private BitSet damaged = new BitSet();

    /** These bytes are on no sector, so they can't be damaged. */
    private BitSet holes = new BitSet();

    int size() {
        return live.size;
    }

    int allocatedBytes() {
        return live.size - holes.get(0, live.size).cardinality();
    }

    byte[] read(long position, int length) {
        return Arrays.copyOfRange(
                live.bytes, (int) Math.min(position, live.size), (int) Math.min(position + length, live.size));
    }

    /** Later damage shows in it. */
    MemorySegment map(long position, long length) {
        return MemorySegment.ofArray(live.bytes).asSlice(position, length);
    }

    void write(long position, byte[] bytes, int length) {
        change(new Change((int) position, Arrays.copyOf(bytes, length)));
        holes.clear((int) position, (int) position + length);
    }

    void punchHole(int position, int length) {
        if (holes.nextClearBit(position) < position + length) {
            write(position, new byte[length], length);
            holes.set(position, position + length);
        }
    }

    void truncate(long size) {
        change(new Change((int) size, null));
    }

    private void change(Change change) {
        live.apply(change);
        unsynced.add(change);
    }

    long unsyncedBytes() {
        return unsynced.stream()
                .mapToLong(change -> change.bytes == null ? 0 : change.bytes.length)
                .sum();
    }

    void sync() {
        for (Change change : unsynced) {
            durable.apply(change);
            damaged.clear(
                    change.position, change.bytes == null ? Integer.MAX_VALUE : change.position + change.bytes.length);
        }
        unsynced.clear();
    }

    /** Each change that wasn't synced is lost, kept, or kept in some of its sectors only. */
    void losePower(Timeline time) {
        double keptShare = time.any(List.of(0.0, 0.0, 0.5, 0.9, 1.0));
        for (Change change : unsynced) {
            if (change.bytes == null && time.chance(keptShare)) {
                durable.apply(change);
            }
            for (int from = 0; change.bytes != null && from < change.bytes.length; from += SECTOR_BYTES) {
                if (time.chance(keptShare)) {
                    int to = Math.min(change.bytes.length, from + SECTOR_BYTES);
                    durable.apply(new Change(change.position + from, Arrays.copyOfRange(change.bytes, from, to)));
                }
            }
        }
        unsynced.clear();
        live = durable.copy();
        keepOnlyEmptyHoles();
    }

    private void keepOnlyEmptyHoles() {
        for (int at = holes.nextSetBit(0); at >= 0; at = holes.nextSetBit(at + 1)) {
            holes.set(at, at < live.size && live.bytes[at] == 0);
        }
    }

    void flipBit(Timeline time) {
        int stored = Math.min(live.size, durable.size);
        if (stored > 0) {
            int position = holes.nextClearBit(time.random().nextInt(stored));
            position = position < stored ? position : holes.previousClearBit(stored - 1);
            byte bit = (byte) (1 << time.random().nextInt(Byte.SIZE));
            live.bytes[position] ^= bit;
            durable.bytes[position] ^= bit;
            damaged.set(position);
        }
    }

    /** Puts these bytes in place of stored ones. Returns false if the file doesn't have that stretch yet. */
    boolean damage(int position, byte[] bytes) {
        if (position + bytes.length > Math.min(live.size, durable.size)
                || (bytes.length > 0 && holes.nextClearBit(position) >= position + bytes.length)) {
            return false;
        }
        for (int at = 0; at < bytes.length; at++) {
            if (durable.bytes[position + at] != bytes[at]) {
                damaged.set(position + at);
            }
        }
        live.apply(new Change(position, bytes));
        durable.apply(new Change(position, bytes));
        return true;
    }

    boolean isDamaged() {
        return !damaged.isEmpty();
    }

    /** What is durable now. */
    MemoryFile copy() {
        MemoryFile copy = new MemoryFile();
        copy.live = durable.copy();
        copy.durable = durable.copy();
        copy.damaged = (BitSet) damaged.clone();
        copy.holes = (BitSet) holes.clone();
        copy.keepOnlyEmptyHoles();
        return copy;
    }
}
