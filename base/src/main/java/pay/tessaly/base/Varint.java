package pay.tessaly.base;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads an {@link Encoder#number} a word at a time, since a processor can't foresee where a loop over an amount's bytes ends. It
 * takes no {@link Decoder}, so the compiler needn't allocate one for a call that it doesn't inline.
 */
final class Varint {
    static final int MAX_BYTES = 10;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long GOES_ON = 0x8080808080808080L;

    private Varint() {}

    /** Where the number that starts here ends. */
    static int end(byte[] bytes, int from, int limit) {
        int end = from + (Long.numberOfTrailingZeros(~wordAt(bytes, from) & GOES_ON) >>> 3) + 1;
        if (end - from == MAX_BYTES - 1 && end <= limit && bytes[end - 1] < 0) {
            end++;
        }
        if (end > limit || bytes[end - 1] < 0) {
            throw new MalformedException("a number is cut short, or is longer than ten bytes");
        }
        return end;
    }

    /** Closes the gaps between the groups of seven bits: in pairs, then in fours, and then between the halves. */
    static long value(byte[] bytes, int from, int end) {
        long sevens = wordAt(bytes, from) & (~GOES_ON >>> Math.max(0, Long.SIZE - Byte.SIZE * (end - from)));
        long pairs = (sevens & 0x007F007F007F007FL) | ((sevens & 0x7F007F007F007F00L) >>> 1);
        long fours = (pairs & 0x00003FFF00003FFFL) | ((pairs & 0x3FFF00003FFF0000L) >>> 2);
        long value = (fours & 0xFFFFFFFL) | (fours >>> 32 << 28);
        return end - from > Long.BYTES ? value | value(bytes, from + Long.BYTES, end) << 56 : value;
    }

    /** With zeros beyond the array's end. */
    private static long wordAt(byte[] bytes, int at) {
        return at <= bytes.length - Long.BYTES ? (long) WORD.get(bytes, at) : lastWord(bytes, at);
    }

    private static long lastWord(byte[] bytes, int from) {
        long word = 0;
        for (int at = bytes.length - 1; at >= from; at--) {
            word = word << Byte.SIZE | (bytes[at] & 0xFF);
        }
        return word;
    }
}
