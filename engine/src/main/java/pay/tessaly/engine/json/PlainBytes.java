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
            long marks = marksIn(wordAt(bytes, at));
            if (marks != 0) {
                return at + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
            }
        }
        while (at < bytes.length && bytes[at] >= ' ' && bytes[at] != '"' && bytes[at] != '\\') {
            at++;
        }
        return at;
    }

    /** Like {@link #wordAt}, with zeros from {@code to} on. */
    static long wordUpTo(byte[] bytes, int at, int to) {
        int count = to - at;
        if (count <= 0) {
            return 0;
        }
        if (count >= Long.BYTES) {
            return wordAt(bytes, at);
        }
        return to >= Long.BYTES
                ? wordAt(bytes, to - Long.BYTES) >>> (Long.SIZE - count * Byte.SIZE)
                : shortWord(bytes, at, to);
    }

    private static long shortWord(byte[] bytes, int from, int to) {
        long word = 0;
        for (int at = to - 1; at >= from; at--) {
            word = word << Byte.SIZE | (bytes[at] & 0xFF);
        }
        return word;
    }

    /** A subtraction sets the top bit of the first byte that is too small. Its borrow spoils only later ones. */
    private static long marksIn(long word) {
        return (word | (word - ONES * ' ') | ((word ^ (ONES * '"')) - ONES) | ((word ^ (ONES * '\\')) - ONES))
                & (ONES << 7);
    }

    /** Copies them and returns true if all are plain. It may write a word more than that. */
    static boolean copy(byte[] source, int from, int length, byte[] into, int to) {
        long marks = 0;
        int done = 0;
        for (; length - done >= Long.BYTES; done += Long.BYTES) {
            long word = wordAt(source, from + done);
            marks |= marksIn(word);
            putWord(into, to + done, word);
        }
        long last = 0;
        if (from + done <= source.length - Long.BYTES) {
            last = wordAt(source, from + done);
        } else {
            for (int at = length - 1; at >= done; at--) {
                last = (last << Byte.SIZE) | (source[from + at] & 0xFF);
            }
        }
        putWord(into, to + done, last);
        return (marks | (marksIn(last) & ((1L << (Byte.SIZE * (length - done))) - 1))) == 0;
    }

    static void putWord(byte[] bytes, int at, long word) {
        WORD.set(bytes, at, word);
    }

    /** Eight bytes, of which the first is the lowest. */
    static long wordAt(byte[] bytes, int at) {
        return (long) WORD.get(bytes, at);
    }
}
