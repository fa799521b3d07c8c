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
 * The operations in the order of creation, outside the heap, where the collector never copies them. A handle is a
 * chunk's number and an offset in units of 16 bytes, so a positive int reaches 32 GiB. The chunks form a ring, so the log
 * can go on for ever if its oldest pages are {@linkplain #forgetBefore forgotten}.
 */
final class OperationLog {
    private static final int UNIT_BYTES = 16;
    private static final int OFFSET_BITS = 14;
    private static final int CHUNK_BYTES = UNIT_BYTES << OFFSET_BITS;
    private static final int MOST_CHUNKS = (1 << (Integer.SIZE - 1 - OFFSET_BITS)) - 1;

    /** Chunks start small, since a simulation makes thousands of gateways. */
    private static final int FIRST_CHUNK_BYTES = 16 * 1024;

    /** Every page from this one on has a chunk of the full size, so a saved log can start with it. */
    private static final int FIRST_FULL_PAGE = 4;

    private static final ByteBuffer NO_CHUNK = ByteBuffer.allocate(0);

    private final int ringChunks;

    /** Chunk 0 stays empty, so that no handle is 0. A chunk's limit is cut to its contents once it is full. */
    private volatile ByteBuffer[] chunks = {NO_CHUNK};

    /** How many pages it has begun, the forgotten ones included. */
    private volatile int pages;

    private volatile int firstPage;
    private ByteBuffer filling = NO_CHUNK;
    private int usedBytes;
    private long realCount;

    OperationLog() {
        this(MOST_CHUNKS);
    }

    OperationLog(int ringChunks) {
        this.ringChunks = ringChunks;
    }

    /** The bytes are prepared first, so that the one lock which all threads share covers only a copy. */
    Operation append(Operation.Draft draft, Decline decline, OperationStatus status) {
        byte[] bytes = new byte[sizeOf(draft.labels().length)];
        Operation.initialize(ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()), draft, decline, status);
        return get(append(bytes, draft.real()));
    }

    private synchronized int append(byte[] bytes, boolean real) {
        if (usedBytes + bytes.length > filling.capacity()) {
            addChunk(bytes.length);
        }
        filling.put(usedBytes, bytes);
        int handle = chunkOf(pages - 1) << OFFSET_BITS | usedBytes / UNIT_BYTES;
        usedBytes += bytes.length;
        realCount += real ? 1 : 0;
        return handle;
    }

    Operation get(int handle) {
        return new Operation(handle, chunks[handle >>> OFFSET_BITS], (handle & ((1 << OFFSET_BITS) - 1)) * UNIT_BYTES);
    }

    /** Whether it still has the operation, and those that it descends from. Nothing else may be read. */
    boolean keeps(int handle) {
        if (firstPage == 0) {
            return true;
        }
        if (pageOf(handle) < firstPage) {
            return false;
        }
        // A parent that seems newer than its child has given its chunk to a later page.
        int parent = get(handle).parent();
        return parent == 0 || (pageOf(parent) <= pageOf(handle) && keeps(parent));
    }

    private int chunkOf(int page) {
        return page % ringChunks + 1;
    }

    /** The newest page that has had the handle's chunk. */
    int pageOf(int handle) {
        int last = pages - 1;
        return last - Math.floorMod(last - ((handle >>> OFFSET_BITS) - 1), ringChunks);
    }

    /** The handle, and above it how often its chunk was used before. No two operations have the same. */
    long serialOf(int handle) {
        return (long) (pageOf(handle) / ringChunks) << Integer.SIZE | Integer.toUnsignedLong(handle);
    }

    /** Pages are chunks, so that readers can ask for several at once. The last one is still filling. */
    int pages() {
        return pages;
    }

    /** Those before it are forgotten. */
    int firstPage() {
        return firstPage;
    }

    /** The operations of a page that it {@link #keeps}, placeholders included. */
    List<Operation> page(int page) {
        List<Operation> all = wholePage(page);
        all.removeIf(operation -> !keeps(operation.handle()));
        return all;
    }

    private List<Operation> wholePage(int page) {
        int chunk = chunkOf(page);
        int endBytes;
        synchronized (this) {
            endBytes = page < firstPage || page >= pages ? 0 : page == pages - 1 ? usedBytes : chunks[chunk].limit();
        }
        List<Operation> found = new ArrayList<>();
        for (int at = 0; at < endBytes; at += sizeOf(found.getLast().labelBytes())) {
            found.add(get(chunk << OFFSET_BITS | at / UNIT_BYTES));
        }
        return found;
    }

    /** Whether {@link #forgetBefore} may be given this page. */
    boolean canStartAt(int page) {
        return page > firstPage && page > FIRST_FULL_PAGE && page < pages;
    }

    /** The memory is free once the collector has run. No call may be under way for an operation of those pages. */
    synchronized void forgetBefore(int page) {
        int first = firstPage;
        firstPage = page;
        ByteBuffer[] kept = chunks;
        for (int each = first; each < page; each++) {
            kept[chunkOf(each)] = NO_CHUNK;
        }
    }

    synchronized long realCount() {
        return realCount;
    }

    private synchronized void addChunk(int leastBytes) {
        if (pages - firstPage == ringChunks) {
            throw new IllegalStateException(
                    "The simulated gateway's record is full; restart it, or play a long sale with `load --rounds`");
        }
        int bytes = firstPage > 0
                ? CHUNK_BYTES
                : Math.clamp(2L * filling.capacity(), Math.max(FIRST_CHUNK_BYTES, leastBytes), CHUNK_BYTES);
        int chunk = chunkOf(pages);
        ByteBuffer[] grown = chunk < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * chunk);
        filling.limit(usedBytes);
        filling = ByteBuffer.allocateDirect(bytes).order(ByteOrder.nativeOrder());
        grown[chunk] = filling;
        chunks = grown;
        pages++;
        usedBytes = 0;
    }

    private static int sizeOf(int labelBytes) {
        return Math.ceilDiv(Operation.HEAD_BYTES + labelBytes, UNIT_BYTES) * UNIT_BYTES;
    }

    synchronized void save(DataOutput out) throws IOException {
        if (firstPage > 0) {
            out.writeInt(-firstPage);
        }
        out.writeInt(pages - firstPage);
        for (int page = firstPage; page < pages; page++) {
            List<Operation> operations = wholePage(page);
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
        int first = in.readInt();
        firstPage = Math.max(0, -first);
        pages = firstPage;
        for (int pagesLeft = first < 0 ? in.readInt() : first; pagesLeft > 0; pagesLeft--) {
            for (int left = in.readInt(); left > 0; left--) {
                boolean real = in.readBoolean();
                byte[] bytes = new byte[in.readInt()];
                in.readFully(bytes);
                append(bytes, real);
            }
        }
    }
}
