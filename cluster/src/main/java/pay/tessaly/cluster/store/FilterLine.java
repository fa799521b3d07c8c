package pay.tessaly.cluster.store;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import pay.tessaly.base.BigEndian;
import pay.tessaly.base.Encoder;

/**
 * One cache line of a run's blocked Bloom filter. Each of its hashes sets one bit in each of seven words. The eighth has the page on which
 * its entries start, and a checksum. Every look-up checks that, since one lost bit would make an old id look new.
 */
final class FilterLine {
    static final int BYTES = 64;

    /** On average, for which about one new key in 400 passes. */
    static final int KEYS = 32;

    enum Verdict {
        ABSENT,
        PERHAPS,
        DAMAGED
    }

    private static final int WORDS = 7;
    private static final int BITS_PER_CHOICE = 6;
    private static final long ODD = 0xD6E8FEB86659FD93L;

    private final long[] words = new long[WORDS];

    void add(long hash) {
        for (int word = 0; word < WORDS; word++) {
            words[word] |= bit(hash, word);
        }
    }

    /** It is empty again afterwards. */
    void write(int firstPage, long salt, Encoder out) {
        long sum = salt;
        for (long word : words) {
            out.fixed64(word);
            sum = mix(sum, word);
        }
        out.fixed32(firstPage).fixed32((int) mix(sum, firstPage));
        Arrays.fill(words, 0);
    }

    static Verdict ask(MemorySegment filter, long line, long salt, long hash) {
        long sum = salt;
        long lacking = 0;
        byte[] bytes = copy(filter, line);
        for (int each = 0; each < WORDS; each++) {
            long word = word(bytes, each);
            lacking |= bit(hash, each) & ~word;
            sum = mix(sum, word);
        }
        long last = word(bytes, WORDS);
        if ((int) last != (int) mix(sum, last >> Integer.SIZE)) {
            return Verdict.DAMAGED;
        }
        return lacking == 0 ? Verdict.PERHAPS : Verdict.ABSENT;
    }

    static int firstPage(MemorySegment filter, long line) {
        return (int) (word(copy(filter, line), WORDS) >> Integer.SIZE);
    }

    /** In one access, since each costs several virtual calls in a process that has segments of several kinds. */
    private static byte[] copy(MemorySegment filter, long line) {
        byte[] bytes = new byte[BYTES];
        MemorySegment.copy(filter, ValueLayout.JAVA_BYTE, line * BYTES, bytes, 0, BYTES);
        return bytes;
    }

    private static long word(byte[] line, int word) {
        return BigEndian.getLong(line, word * Long.BYTES);
    }

    /** The hash's low bits choose, since its high ones have chosen the line. */
    private static long bit(long hash, int word) {
        return 1L << (hash >>> (word * BITS_PER_CHOICE));
    }

    private static long mix(long sum, long word) {
        long product = (sum ^ word) * ODD;
        return product ^ (product >>> Integer.SIZE);
    }
}
