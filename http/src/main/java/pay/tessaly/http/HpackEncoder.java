package pay.tessaly.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.Arrays;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes one connection's header blocks, field by field: RFC 7541. Only fields whose values repeat enter the table. */
final class HpackEncoder implements BiConsumer<String, String> {
    private static final int REPEATING_NAMES = 10;
    private static final int VALUES_PER_NAME = 4;
    private static final int NOT_REPEATING = -1;
    private static final int STATIC_ENTRIES = HeaderField.STATIC_TABLE.size();
    private static final Map<String, Integer> STATIC_INDEXES = IntStream.range(0, STATIC_ENTRIES)
            .boxed()
            .collect(
                    Collectors.toMap(i -> HeaderField.STATIC_TABLE.get(i).name().text(), i -> i + 1, Math::min));

    private static final int INDEXED = 0x80;
    private static final int TO_BE_INDEXED = 0x40;
    private static final int TABLE_SIZE = 0x20;
    private static final int NEVER_INDEXED = 0x10;
    private static final int HUFFMAN_CODED = 0x80;
    private static final int NUMBER_BYTES_MAX = 6;
    private static final int USUAL_BLOCK_BYTES = 256;

    /** The peer evicts the oldest first, so these counts say whether it still has an entry, and where. */
    private record Entry(String value, long entriesBefore, long bytesBefore) {}

    private final boolean usesHuffman;
    /** The latest values of each repeating name, newest first. */
    private final @Nullable Entry[] entries = new Entry[REPEATING_NAMES * VALUES_PER_NAME];

    private long enteredEntries;
    private long enteredBytes;
    private int tableBytes = Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;
    private byte[] block = new byte[USUAL_BLOCK_BYTES];
    private int length;

    HpackEncoder(boolean usesHuffman) {
        this.usesHuffman = usesHuffman;
    }

    private static int repeating(String name) {
        return switch (name) {
            case ":method" -> 0;
            case ":scheme" -> 1;
            case ":authority" -> 2;
            case ":status" -> 3;
            case "authorization" -> 4;
            case "content-type" -> 5;
            case "retry-after" -> 6;
            case "user-agent" -> 7;
            case "date" -> 8;
            case "tpay-account" -> 9;
            default -> NOT_REPEATING;
        };
    }

    @Override
    public void accept(String name, String value) {
        int repeating = repeating(name);
        if (repeating == NOT_REPEATING) {
            literal(NEVER_INDEXED, name, value);
            return;
        }
        int first = repeating * VALUES_PER_NAME;
        for (int i = first; i < first + VALUES_PER_NAME; i++) {
            Entry entry = entries[i];
            if (entry != null && enteredBytes - entry.bytesBefore <= tableBytes && entry.value.equals(value)) {
                number(INDEXED, INDEXED - 1, STATIC_ENTRIES + (int) (enteredEntries - entry.entriesBefore));
                return;
            }
        }
        System.arraycopy(entries, first, entries, first + 1, VALUES_PER_NAME - 1);
        entries[first] = new Entry(value, enteredEntries++, enteredBytes);
        enteredBytes += HeaderSize.of(name, value);
        literal(TO_BE_INDEXED, name, value);
    }

    /**
     * Call it between blocks. The peer may have named smaller sizes on the way, and must see the table shrink as far
     * (4.2), so the next block starts by emptying it.
     */
    void resizeTable(int bytes) {
        enteredBytes += Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;
        tableBytes = bytes;
        length = 0;
        number(TABLE_SIZE, TABLE_SIZE - 1, 0);
        number(TABLE_SIZE, TABLE_SIZE - 1, bytes);
    }

    /** The block so far, of which {@link #length} bytes count. */
    byte[] block() {
        return block;
    }

    int length() {
        return length;
    }

    void startNextBlock() {
        length = 0;
        if (block.length > 4 * USUAL_BLOCK_BYTES) {
            block = new byte[USUAL_BLOCK_BYTES];
        }
    }

    private void literal(int mark, String name, String value) {
        int index = STATIC_INDEXES.getOrDefault(name, 0);
        number(mark, mark - 1, index);
        if (index == 0) {
            text(name);
        }
        text(value);
    }

    private void text(String text) {
        byte[] bytes = usesHuffman ? Huffman.encode(text.getBytes(ISO_8859_1)) : text.getBytes(ISO_8859_1);
        number(usesHuffman ? HUFFMAN_CODED : 0, HUFFMAN_CODED - 1, bytes.length);
        reserve(bytes.length);
        System.arraycopy(bytes, 0, block, length, bytes.length);
        length += bytes.length;
    }

    private void number(int mark, int prefixMax, int value) {
        reserve(NUMBER_BYTES_MAX);
        block[length++] = (byte) (mark | Math.min(value, prefixMax));
        if (value >= prefixMax) {
            int rest = value - prefixMax;
            for (; rest > 0x7F; rest >>>= 7) {
                block[length++] = (byte) (rest | 0x80);
            }
            block[length++] = (byte) rest;
        }
    }

    private void reserve(int bytes) {
        if (block.length - length < bytes) {
            block = Arrays.copyOf(block, 2 * (length + bytes));
        }
    }
}
