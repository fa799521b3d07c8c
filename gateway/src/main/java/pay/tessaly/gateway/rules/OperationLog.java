package pay.tessaly.gateway.rules;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import pay.tessaly.gateway.OperationStatus;

/**
 * Every operation in the order of creation, outside the heap, where the collector never copies them. A handle is a
 * chunk's number and an offset in units of 16 bytes, so an unsigned int reaches 64 GiB.
 */
final class OperationLog {
    private static final int UNIT_BYTES = 16;
    private static final int OFFSET_BITS = 14;
    private static final int CHUNK_BYTES = UNIT_BYTES << OFFSET_BITS;
    private static final int CHUNKS_MAX = 1 << (Integer.SIZE - OFFSET_BITS);
    /** Chunks start small, since a simulation makes thousands of gateways. */
    private static final int FIRST_CHUNK_BYTES = 16 * 1024;

    /** Chunk 0 stays empty, so that no handle is 0. A chunk's limit is cut to its contents once it is full. */
    private volatile ByteBuffer[] chunks = {ByteBuffer.allocate(0)};

    private int current;
    private int usedBytes;
    private int last;
    private long realCount;

    synchronized Operation append(Operation.Draft draft, Decline decline, OperationStatus status) {
        int bytes = sizeOf(draft.labels().length);
        if (usedBytes + bytes > chunks[current].capacity()) {
            addChunk(bytes);
        }
        last = current << OFFSET_BITS | usedBytes / UNIT_BYTES;
        usedBytes += bytes;
        realCount += draft.real() ? 1 : 0;
        Operation operation = get(last);
        operation.initialize(draft, decline, status);
        return operation;
    }

    Operation get(int handle) {
        return new Operation(handle, chunks[handle >>> OFFSET_BITS], (handle & ((1 << OFFSET_BITS) - 1)) * UNIT_BYTES);
    }

    /** The operations that follow a handle, or the first ones for 0, placeholders included. */
    List<Operation> after(int handle, int limit) {
        int end;
        int endChunk;
        synchronized (this) {
            end = last;
            endChunk = current;
        }
        List<Operation> found = new ArrayList<>();
        while (found.size() < limit && Integer.compareUnsigned(handle, end) < 0) {
            int chunk = handle >>> OFFSET_BITS;
            Operation previous = get(handle);
            int next = handle == 0 ? 0 : previous.at() + sizeOf(previous.labelBytes());
            boolean chunkEnded = chunk < endChunk && next >= previous.chunk().limit();
            handle = chunkEnded ? (chunk + 1) << OFFSET_BITS : chunk << OFFSET_BITS | next / UNIT_BYTES;
            found.add(get(handle));
        }
        return found;
    }

    synchronized long realCount() {
        return realCount;
    }

    private void addChunk(int leastBytes) {
        if (current + 1 == CHUNKS_MAX) {
            throw new IllegalStateException("The simulated gateway's record is full; restart it");
        }
        int bytes = Math.clamp(2L * chunks[current].capacity(), Math.max(FIRST_CHUNK_BYTES, leastBytes), CHUNK_BYTES);
        ByteBuffer[] grown = current + 1 < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * chunks.length);
        grown[current + 1] = ByteBuffer.allocateDirect(bytes).order(ByteOrder.nativeOrder());
        grown[current].limit(usedBytes);
        chunks = grown;
        current++;
        usedBytes = 0;
    }

    private static int sizeOf(int labelBytes) {
        return Math.ceilDiv(Operation.HEAD_BYTES + labelBytes, UNIT_BYTES) * UNIT_BYTES;
    }
}
