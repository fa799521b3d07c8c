package pay.tessaly.engine.json;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Passes over the bytes that stand for themselves in a JSON string, eight at a time. */
final class PlainBytes {
    /** What may follow a backslash, but for a {@code u}, and what each stands for. */
    static final String ESCAPES = "\"\\/bfnrt";

    static final String ESCAPED = "\"\\/\b\f\n\r\t";

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;

    private PlainBytes() {}

    /** The place of the first quote, backslash, control character or byte outside ASCII, or else the array's end. */
    static int end(byte[] bytes, int from) {
        int at = from;
        for (; at <= bytes.length - Long.BYTES; at += Long.BYTES) {
            long word = wordAt(bytes, at);
            // A subtraction sets the top bit of the first byte that is too small. Its borrow spoils only later ones.
            long marks = (word | (word - ONES * ' ') | ((word ^ (ONES * '"')) - ONES) | ((word ^ (ONES * '\\')) - ONES))
                    & (ONES << 7);
            if (marks != 0) {
                return at + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
            }
        }
        while (at < bytes.length && bytes[at] >= ' ' && bytes[at] != '"' && bytes[at] != '\\') {
            at++;
        }
        return at;
    }

    /** Eight bytes, of which the first is the lowest. */
    static long wordAt(byte[] bytes, int at) {
        return (long) WORD.get(bytes, at);
    }
}
