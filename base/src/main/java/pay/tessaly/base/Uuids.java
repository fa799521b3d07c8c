package pay.tessaly.base;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the text of a UUID, eight digits a step. It knows only the spelling that {@link UUID#toString} gives. {@link
 * UUID#fromString} also takes others, which are other ids.
 */
public final class Uuids {
    public static final int TEXT_BYTES = 36;

    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long SIGNS = EACH_BYTE << 7;
    private static final long DASHES = '-' * EACH_BYTE;

    private Uuids() {}

    /** Null unless the whole id is one. */
    public static @Nullable UUID of(Text id) {
        return id.length() == TEXT_BYTES ? at(id.bytes(), id.from()) : null;
    }

    /** Null unless the {@value #TEXT_BYTES} bytes from here on are one. */
    public static @Nullable UUID at(byte[] bytes, int at) {
        long first = hexOf(BigEndian.getLong(bytes, at));
        long second = hexOf(twoGroupsAt(bytes, at + 9));
        long third = hexOf(twoGroupsAt(bytes, at + 19));
        long fourth = hexOf(BigEndian.getLong(bytes, at + 28));
        boolean hasDashes =
                bytes[at + 8] == '-' && bytes[at + 13] == '-' && bytes[at + 18] == '-' && bytes[at + 23] == '-';
        return hasDashes && (first | second | third | fourth) >= 0
                ? new UUID(first << Integer.SIZE | second, third << Integer.SIZE | fourth)
                : null;
    }

    /** The first place from this one on at which one may start, by its first two dashes. It is {@code end} if there is none. */
    public static int nextPossible(byte[] bytes, int from, int end) {
        for (int at = from; at <= end - TEXT_BYTES; at += Long.BYTES) {
            long others = (BigEndian.getLong(bytes, at + 8) ^ DASHES) | (BigEndian.getLong(bytes, at + 13) ^ DASHES);
            long found = ~(((others & ~SIGNS) + ~SIGNS) | others) & SIGNS;
            if (found != 0) {
                int start = at + Long.numberOfLeadingZeros(found) / Byte.SIZE;
                return start <= end - TEXT_BYTES ? start : end;
            }
        }
        return end;
    }

    /** Writes {@value #TEXT_BYTES} bytes. */
    public static void spell(long high, long low, byte[] into, int at) {
        BigEndian.putLong(into, at, digitsOf(high >>> Integer.SIZE));
        putTwoGroups(digitsOf(high), into, at + 8);
        putTwoGroups(digitsOf(low >>> Integer.SIZE), into, at + 18);
        BigEndian.putLong(into, at + 28, digitsOf(low));
    }

    /** Each follows a dash. */
    private static void putTwoGroups(long characters, byte[] into, int at) {
        into[at] = '-';
        BigEndian.putInt(into, at + 1, (int) (characters >>> Integer.SIZE));
        into[at + 5] = '-';
        BigEndian.putInt(into, at + 6, (int) characters);
    }

    /** The eight digits of the lower half. */
    private static long digitsOf(long value) {
        long digits = Long.expand(value, 0x0F * EACH_BYTE);
        long letters = (digits + 6 * EACH_BYTE) >>> 4 & EACH_BYTE;
        return digits + '0' * EACH_BYTE + ('a' - '9' - 1) * letters;
    }

    /** Four characters from each side of a dash. */
    private static long twoGroupsAt(byte[] bytes, int at) {
        return (long) BigEndian.getInt(bytes, at) << Integer.SIZE
                | Integer.toUnsignedLong(BigEndian.getInt(bytes, at + Integer.BYTES + 1));
    }

    /** The value of eight digits in lower case, or -1. */
    private static long hexOf(long characters) {
        long letters = within(characters, 'a', 'f');
        if ((characters & SIGNS) != 0 || (letters | within(characters, '0', '9')) != SIGNS) {
            return -1;
        }
        long digits = (characters & (0x0F * EACH_BYTE)) + 9 * (letters >>> 7);
        long pairs = (digits | digits >>> 4) & 0x00FF00FF00FF00FFL;
        long fours = (pairs | pairs >>> 8) & 0x0000FFFF0000FFFFL;
        return (fours | fours >>> 16) & 0xFFFFFFFFL;
    }

    /** The top bit of each ASCII character that is in the range. */
    private static long within(long characters, char first, char last) {
        return (characters + (0x80 - first) * EACH_BYTE) & ~(characters + (0x7F - last) * EACH_BYTE) & SIGNS;
    }
}
