package pay.tessaly.engine.gateway;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Hands out blocks of one array, whose sizes are powers of two. The block that was freed last is used first, since it is still in the processor's cache. */
final class Slab {
    private static final int LEAST_BLOCK_BYTES = 256;

    /** A larger array is let go once it is empty, as after a backlog has drained. */
    private static final int KEPT_BYTES = 1 << 20;

    /** By the logarithm of their size. */
    private final List<IntArrayList> free =
            Stream.generate(IntArrayList::new).limit(Integer.SIZE).toList();

    private byte[] bytes = {};
    private int end;
    private int blocks;

    static int blockBytesFor(int wanted) {
        return Math.max(LEAST_BLOCK_BYTES, Integer.highestOneBit(wanted - 1) << 1);
    }

    /** It is good until the next {@link #allocate} or {@link #free}. */
    byte[] array() {
        return bytes;
    }

    /** @param blockBytes a result of {@link #blockBytesFor} */
    int allocate(int blockBytes) {
        blocks++;
        IntArrayList alike = free.get(Integer.numberOfTrailingZeros(blockBytes));
        if (!alike.isEmpty()) {
            return alike.popInt();
        }
        end = Math.addExact(end, blockBytes);
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
        }
        return end - blockBytes;
    }

    void free(int block, int blockBytes) {
        free.get(Integer.numberOfTrailingZeros(blockBytes)).add(block);
        if (--blocks == 0 && bytes.length > KEPT_BYTES) {
            free.forEach(IntArrayList::clear);
            bytes = new byte[0];
            end = 0;
        }
    }
}
