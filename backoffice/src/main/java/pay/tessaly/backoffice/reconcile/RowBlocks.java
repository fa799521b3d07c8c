package pay.tessaly.backoffice.reconcile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import pay.tessaly.base.Encoder;

/**
 * The memory of a feed's cache. Rows stay there for longer than a collection is apart, so in new arrays each would be copied twice and then fill
 * the old generation. These blocks are used again.
 */
final class RowBlocks {
    private static final int BLOCK_BYTES = 16 << 10;

    /** A few seconds of a busy feed. Any more go back to the collector. */
    private static final int MAX_FREE_BLOCKS = 2048;

    /** One shard's rows in a {@link Kept}. */
    record Part(int shard, int start, int length) {}

    private final ArrayDeque<byte[]> free = new ArrayDeque<>();

    Kept start() {
        return new Kept();
    }

    /** One page's rows. */
    final class Kept {
        private final List<byte[]> blocks = new ArrayList<>();

        private int size;

        Part add(int shard, Encoder rows) {
            Part part = new Part(shard, size, rows.size());
            for (int done = 0; done < rows.size(); ) {
                int offset = size % BLOCK_BYTES;
                if (offset == 0) {
                    blocks.add(free.isEmpty() ? new byte[BLOCK_BYTES] : free.pop());
                }
                int length = Math.min(rows.size() - done, BLOCK_BYTES - offset);
                System.arraycopy(rows.array(), done, blocks.getLast(), offset, length);
                done += length;
                size += length;
            }
            return part;
        }

        Map<Integer, byte[]> copyFor(IntPredicate shards, List<Part> parts) {
            Map<Integer, byte[]> byShard = new HashMap<>();
            parts.stream().filter(part -> shards.test(part.shard)).forEach(part -> byShard.put(part.shard, copy(part)));
            return byShard;
        }

        private byte[] copy(Part part) {
            byte[] rows = new byte[part.length];
            for (int done = 0; done < rows.length; ) {
                int at = part.start + done;
                int length = Math.min(rows.length - done, BLOCK_BYTES - at % BLOCK_BYTES);
                System.arraycopy(blocks.get(at / BLOCK_BYTES), at % BLOCK_BYTES, rows, done, length);
                done += length;
            }
            return rows;
        }

        long bytes() {
            return (long) blocks.size() * BLOCK_BYTES;
        }

        /** Its parts can't be read afterwards. */
        void release() {
            blocks.stream().limit(MAX_FREE_BLOCKS - free.size()).forEach(free::push);
            blocks.clear();
            size = 0;
        }
    }
}
