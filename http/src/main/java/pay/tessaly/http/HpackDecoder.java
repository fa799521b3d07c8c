package pay.tessaly.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.ArrayList;
import java.util.List;

/** Reads one connection's header blocks: RFC 7541. A field that comes from a table costs no copy and no check. */
final class HpackDecoder {
    /** Above the server's limit, so that a request somewhat over it gets an answer and not a reset. */
    static final int HEADER_BYTES_MAX = 4 * ServerLimits.HEADER_BYTES_MAX;

    private static final HeaderField[] STATIC_TABLE = HeaderField.STATIC_TABLE.toArray(HeaderField[]::new);

    /** Oldest first. */
    private final List<HeaderField> table = new ArrayList<>();

    private int tableBytes;
    private int tableBytesMax = Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;

    /** After an exception the table is unknown, and so the connection is lost. */
    Http2Head decode(byte[] bytes, int from, int to) throws Http2Exception {
        var block = new Block(bytes, from, to);
        var head = new Http2Head();
        while (block.at < to) {
            int first = bytes[block.at];
            if (first < 0) {
                head.add(entry(block.number(7)));
            } else if (first >= 0x40) {
                HeaderField field = literal(block, 6);
                head.add(field);
                table.add(field);
                tableBytes += field.size();
                evict();
            } else if (first >= 0x20) {
                tableBytesMax = block.number(5);
                require(head.size == 0, "The table's size may change only at the start of a block");
                require(tableBytesMax <= Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE, "The table is too large");
                evict();
            } else {
                head.add(literal(block, 4));
            }
        }
        return head;
    }

    private HeaderField literal(Block block, int indexBits) throws Http2Exception {
        int index = block.number(indexBits);
        HeaderName name =
                index == 0 ? HeaderName.of(block.text()) : entry(index).name();
        return new HeaderField(name, block.text(), block.wasValidValue);
    }

    private HeaderField entry(int index) throws Http2Exception {
        require(index > 0 && index <= STATIC_TABLE.length + table.size(), "An index is not in the table");
        return index <= STATIC_TABLE.length
                ? STATIC_TABLE[index - 1]
                : table.get(STATIC_TABLE.length + table.size() - index);
    }

    private void evict() {
        while (tableBytes > tableBytesMax) {
            tableBytes -= table.removeFirst().size();
        }
    }

    private static void require(boolean holds, String otherwise) throws Http2Exception {
        if (!holds) {
            throw new Http2Exception(Http2Error.COMPRESSION_ERROR, otherwise);
        }
    }

    private static final class Block {
        final byte[] bytes;
        final int end;
        int at;
        /** Whether the last text may be a field's value. */
        boolean wasValidValue;

        Block(byte[] bytes, int at, int end) {
            this.bytes = bytes;
            this.at = at;
            this.end = end;
        }

        /** Its first byte must be there. */
        int number(int prefixBits) throws Http2Exception {
            int prefixMax = (1 << prefixBits) - 1;
            int prefix = bytes[at++] & prefixMax;
            return prefix < prefixMax ? prefix : longNumber(prefix);
        }

        private int longNumber(int prefix) throws Http2Exception {
            long value = prefix;
            for (int shift = 0; ; shift += 7) {
                require(at < end && shift <= 56, "A number is cut short or too long");
                byte next = bytes[at++];
                value += (next & 0x7FL) << shift;
                require(value <= Integer.MAX_VALUE, "A number is too large");
                if (next >= 0) {
                    return (int) value;
                }
            }
        }

        String text() throws Http2Exception {
            require(at < end, "A field is cut short");
            boolean isCoded = bytes[at] < 0;
            int length = number(7);
            require(length <= end - at, "A field is cut short");
            at += length;
            if (!isCoded) {
                return text(bytes, at - length, length);
            }
            byte[] plain = new byte[Huffman.decodedBytesMax(length)];
            int plainLength = Huffman.decode(bytes, at - length, at, plain);
            require(plainLength != Huffman.MALFORMED, "A text is not in the Huffman code");
            return text(plain, 0, plainLength);
        }

        private String text(byte[] plain, int from, int length) {
            boolean isValid = length == 0 || (plain[from] != ' ' && plain[from] != '\t');
            for (int i = from; i < from + length; i++) {
                int next = plain[i] & 0xFF;
                if ((next < ' ' && next != '\t') || next == 0x7F) {
                    isValid = false;
                }
            }
            wasValidValue = isValid;
            return new String(plain, from, length, ISO_8859_1);
        }
    }
}
