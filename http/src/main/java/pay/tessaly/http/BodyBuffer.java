package pay.tessaly.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Collects a body. One that arrives in a single piece is copied once. */
final class BodyBuffer {
    static final byte[] EMPTY = new byte[0];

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

    /** Returns the length before. */
    private int grow(int added) {
        if (length + added > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(length + added, length + length / 2));
        }
        length += added;
        return length - added;
    }

    int length() {
        return length;
    }

    /** Returns the body and empties the buffer. */
    byte[] take() {
        byte[] body = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
        bytes = EMPTY;
        length = 0;
        return body;
    }
}
