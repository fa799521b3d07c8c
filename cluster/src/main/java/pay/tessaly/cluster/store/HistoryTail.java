package pay.tessaly.cluster.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encoder;

/**
 * The end of a history, in blocks: those that the file lacks, and as many of the written ones as reads reach back to. A leader's
 * clients mostly ask for what has just ended, and a follower keeps none. Buffers are used again, so every read is a copy.
 */
final class HistoryTail {
    static final int BLOCK_BYTES = 128 << 10;

    private static final int MAX_KEPT_BLOCKS = 32;

    /** A busy worker writes several at a time. A block that is made anew may then be kept, and the collector copies it twice. */
    private static final int MAX_SPARES = 8;

    record Block(long start, Encoder bytes) {
        long end() {
            return start + bytes.size();
        }
    }

    /** Oldest first. The last is the one being filled. */
    private final List<Block> blocks = new ArrayList<>();

    private Block filling;
    private int writtenBlocks;
    private int keptBlocks;
    private boolean wasWrittenBlockRead;
    private final ArrayDeque<Encoder> spares = new ArrayDeque<>();

    HistoryTail(long end) {
        filling = new Block(end, new Encoder());
        blocks.add(filling);
    }

    Block filling() {
        return filling;
    }

    void startBlock() {
        Encoder empty = spares.isEmpty()
                ? new Encoder(Math.min(BLOCK_BYTES, 2 * filling.bytes.size()))
                : spares.pop().clear();
        filling = new Block(filling.end(), empty);
        blocks.add(filling);
    }

    /** The file has one more block. */
    void written() {
        for (writtenBlocks++; writtenBlocks > keptBlocks; writtenBlocks--) {
            Encoder free = blocks.removeFirst().bytes;
            if (spares.size() < MAX_SPARES) {
                spares.push(free);
            }
        }
    }

    long writtenEnd() {
        return blocks.get(writtenBlocks).start;
    }

    /** The record at a position before the end, or null if only the file has it. */
    byte @Nullable [] recordAt(long position) {
        if (position < blocks.getFirst().start) {
            if (writtenEnd() - position < (long) MAX_KEPT_BLOCKS * BLOCK_BYTES) {
                keptBlocks = Math.min(MAX_KEPT_BLOCKS, writtenBlocks + 1);
            }
            return null;
        }
        wasWrittenBlockRead |= position < writtenEnd();
        Block block = blockAt(position);
        int from = (int) (position - block.start);
        int end = Frames.end(block.bytes.array(), from, block.bytes.size());
        return Arrays.copyOfRange(block.bytes.array(), from, Math.max(from, end));
    }

    /** From a position that the file lacks, and not beyond its block. */
    byte[] bytesAt(long position, int maxBytes) {
        Block block = blockAt(position);
        int from = (int) (position - block.start);
        return Arrays.copyOfRange(block.bytes.array(), from, Math.min(block.bytes.size(), from + maxBytes));
    }

    private Block blockAt(long position) {
        int index = blocks.size() - 1;
        while (blocks.get(index).start > position) {
            index--;
        }
        return blocks.get(index);
    }

    /** Stops keeping written blocks, unless one was read since the last call. */
    void dropIfUnread() {
        keptBlocks = wasWrittenBlockRead ? keptBlocks : 0;
        wasWrittenBlockRead = false;
    }
}
