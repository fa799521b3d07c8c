package pay.tessaly.http;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects a body. One that arrives in a single piece is copied once, and a long one twice. */
final class BodyBuffer {
    static final byte[] EMPTY = new byte[0];

    /** An array with this much is set aside, and not grown. */
    private static final int FULL_BYTES = 8 << 10;

    private List<ByteBuffer> full = List.of();
    private int fullLength;
    private byte[] bytes = EMPTY;
    private int length;

    void append(ByteBuf piece) {
        int at = grow(piece.readableBytes());
        piece.readBytes(bytes, at, length - at);
    }

    void append(byte[] source, int from, int to) {
        int at = grow(to - from);
        System.arraycopy(source, from, bytes, at, to - from);
    }

    /** Returns where in the array they go. */
    private int grow(int added) {
        if (length + added > bytes.length && length >= FULL_BYTES) {
            full = full.isEmpty() ? new ArrayList<>() : full;
            full.add(ByteBuffer.wrap(bytes, 0, length));
            fullLength += length;
            bytes = EMPTY;
            length = 0;
        }
        if (length + added > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(length + added, length + length / 2));
        }
        length += added;
        return length - added;
    }

    int length() {
        return fullLength + length;
    }

    /** Returns the body and empties the buffer. */
    byte[] take() {
        if (fullLength > 0) {
            ByteBuffer whole = ByteBuffer.allocate(length());
            full.forEach(whole::put);
            bytes = whole.put(bytes, 0, length).array();
            length = bytes.length;
            full = List.of();
            fullLength = 0;
        }
        byte[] body = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
        bytes = EMPTY;
        length = 0;
        return body;
    }
}
