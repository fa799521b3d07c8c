package pay.tessaly.http;

import java.util.Arrays;

/** HPACK's Huffman code: RFC 7541, appendix B. It is canonical, so the codes follow from their lengths. */
final class Huffman {
    static final int MALFORMED = -1;

    private static final int END_OF_STRING = 256;
    private static final int BITS_MIN = 5;
    private static final int BITS_MAX = 30;
    private static final int[] BITS =
            Arrays.stream("""
            13 23 28 28 28 28 28 28 28 24 30 28 28 30 28 28 28 28 28 28 28 28 30 28 28 28 28 28 28 28 28 28
             6 10 10 12 13  6  8 11 10 10  8 11  8  6  6  6  5  5  5  6  6  6  6  6  6  6  7  8 15  6 12 10
            13  6  7  7  7  7  7  7  7  7  7  7  7  7  7  7  7  7  7  7  7  7  7  7  8  7  8 13 19 13 14  6
            15  5  6  5  6  5  6  6  6  5  7  7  6  6  6  5  6  7  6  5  5  6  7  7  7  7  7 15 11 14 13 28
            20 22 20 20 22 22 22 23 22 23 23 23 23 23 24 23 24 24 22 23 24 23 23 23 23 21 22 23 22 23 23 24
            22 21 20 22 22 23 23 21 23 22 22 24 21 22 23 23 21 21 22 21 23 22 23 23 20 22 22 22 23 22 22 23
            26 26 20 19 22 23 22 25 26 26 26 27 27 26 24 25 19 21 26 27 27 26 27 24 21 21 26 26 28 27 27 27
            20 24 20 21 22 21 21 23 22 22 25 25 24 24 26 23 26 27 26 26 27 27 27 27 27 28 27 27 27 27 27 26
            30""".split("\\s+")).mapToInt(Integer::parseInt).toArray();

    private static final int[] CODES = new int[BITS.length];
    private static final int[] SYMBOLS_IN_CODE_ORDER = new int[BITS.length];
    /** For each length, the first number that is no code of that length. */
    private static final int[] CODE_LIMITS = new int[BITS_MAX + 1];
    /** For each length, how many codes are that long or shorter. */
    private static final int[] CODE_COUNTS = new int[BITS_MAX + 1];
    /** By the next eight bits: the length of their first code above its symbol, or 0 if that code is longer. */
    private static final char[] SHORT_CODES = new char[256];

    static {
        int code = 0;
        int count = 0;
        for (int bits = BITS_MIN; bits <= BITS_MAX; bits++) {
            for (int symbol = 0; symbol < BITS.length; symbol++) {
                if (BITS[symbol] == bits) {
                    CODES[symbol] = code++;
                    SYMBOLS_IN_CODE_ORDER[count++] = symbol;
                    if (bits <= 8) {
                        Arrays.fill(
                                SHORT_CODES, (code - 1) << (8 - bits), code << (8 - bits), (char) (bits << 8 | symbol));
                    }
                }
            }
            CODE_LIMITS[bits] = code;
            CODE_COUNTS[bits] = count;
            code <<= 1;
        }
    }

    private Huffman() {}

    static int decodedBytesMax(int codedBytes) {
        return codedBytes * 8 / BITS_MIN;
    }

    /** Returns how many bytes it has put into {@code text}, or {@link #MALFORMED}. */
    static int decode(byte[] coded, int from, int to, byte[] text) {
        int length = 0;
        int at = from;
        // The bits that are yet to be decoded, from the highest down.
        long window = 0;
        int windowBits = 0;
        while (true) {
            if (windowBits < BITS_MAX) {
                for (; windowBits <= 56 && at < to; windowBits += 8) {
                    window |= (coded[at++] & 0xFFL) << (56 - windowBits);
                }
            }
            int entry = SHORT_CODES[(int) (window >>> 56)];
            int bits = entry == 0 ? longCodeBits(window) : entry >>> 8;
            if (bits > windowBits) {
                return windowBits < 8 && Long.bitCount(window) == windowBits ? length : MALFORMED;
            }
            int symbol = entry == 0 ? longSymbol(window, bits) : entry & 0xFF;
            if (symbol == END_OF_STRING) {
                return MALFORMED;
            }
            text[length++] = (byte) symbol;
            window <<= bits;
            windowBits -= bits;
        }
    }

    private static int longCodeBits(long window) {
        int bits = 9;
        while (window >>> (64 - bits) >= CODE_LIMITS[bits]) {
            bits++;
        }
        return bits;
    }

    private static int longSymbol(long window, int bits) {
        return SYMBOLS_IN_CODE_ORDER[CODE_COUNTS[bits] + (int) (window >>> (64 - bits)) - CODE_LIMITS[bits]];
    }

    static byte[] encode(byte[] text) {
        int bits = 0;
        for (byte symbol : text) {
            bits += BITS[symbol & 0xFF];
        }
        byte[] coded = new byte[Math.ceilDiv(bits, 8)];
        int at = 0;
        long window = 0;
        int windowBits = 0;
        for (byte symbol : text) {
            window = window << BITS[symbol & 0xFF] | CODES[symbol & 0xFF];
            for (windowBits += BITS[symbol & 0xFF]; windowBits >= 8; windowBits -= 8) {
                coded[at++] = (byte) (window >>> (windowBits - 8));
            }
        }
        if (windowBits > 0) {
            coded[at] = (byte) (window << (8 - windowBits) | 0xFF >>> windowBits);
        }
        return coded;
    }
}
