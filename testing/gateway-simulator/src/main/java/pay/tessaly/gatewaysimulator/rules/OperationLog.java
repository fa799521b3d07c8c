package pay.tessaly.gatewaysimulator.rules;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import pay.tessaly.gatewaysimulator.model.OperationStatus;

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
    private long realCount;

    /** The bytes are prepared first, so that the one lock which all threads share covers only a copy. */
    Operation append(Operation.Draft draft, Decline decline, OperationStatus status) {
        byte[] bytes = new byte[sizeOf(draft.labels().length)];
        Operation.initialize(ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()), draft, decline, status);
        return get(append(bytes, draft.real()));
    }

    private synchronized int append(byte[] bytes, boolean real) {
        if (usedBytes + bytes.length > chunks[current].capacity()) {
            addChunk(bytes.length);
        }
        chunks[current].put(usedBytes, bytes);
        int handle = current << OFFSET_BITS | usedBytes / UNIT_BYTES;
        usedBytes += bytes.length;
        realCount += real ? 1 : 0;
        return handle;
    }

    Operation get(int handle) {
        return new Operation(handle, chunks[handle >>> OFFSET_BITS], (handle & ((1 << OFFSET_BITS) - 1)) * UNIT_BYTES);
    }

    /** Pages are chunks, so that readers can ask for several at once. The last one is still filling. */
    synchronized int pages() {
        return current;
    }

    /** A page's operations, placeholders included. */
    List<Operation> page(int page) {
        int chunk = page + 1;
        int endBytes;
        synchronized (this) {
            endBytes = chunk < current ? chunks[chunk].limit() : chunk == current ? usedBytes : 0;
        }
        List<Operation> found = new ArrayList<>();
        for (int at = 0; at < endBytes; at += sizeOf(found.getLast().labelBytes())) {
            found.add(get(chunk << OFFSET_BITS | at / UNIT_BYTES));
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

    synchronized void save(DataOutput out) throws IOException {
        out.writeInt(current);
        for (int page = 0; page < current; page++) {
            List<Operation> operations = page(page);
            out.writeInt(operations.size());
            for (Operation operation : operations) {
                byte[] bytes = new byte[sizeOf(operation.labelBytes())];
                operation.chunk().get(operation.at(), bytes);
                out.writeBoolean(operation.isReal());
                out.writeInt(bytes.length);
                out.write(bytes);
            }
        }
    }

    /** Appending the same sizes in the same order gives the same handles. */
    void load(DataInput in) throws IOException {
        for (int pages = in.readInt(); pages > 0; pages--) {
            for (int left = in.readInt(); left > 0; left--) {
                boolean real = in.readBoolean();
                byte[] bytes = new byte[in.readInt()];
                in.readFully(bytes);
                append(bytes, real);
            }
        }
    }
}
