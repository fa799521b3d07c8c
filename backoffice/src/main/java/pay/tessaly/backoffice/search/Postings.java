package pay.tessaly.backoffice.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * The terms of one stretch of history, while they are still in the leader's memory. A posting is one number: 28 bits of a
 * term's hash, and below them its record's offset in the stretch. So sorting brings a term's records together, in order.
 */
final class Postings {
    static final int MAX_STRETCH_BYTES = 1 << 24;

    /** By the top of the hash. Sorting one takes a reactor under a millisecond, where all would take twenty. */
    static final int BUCKETS = 32;

    private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(MAX_STRETCH_BYTES);
    private static final int HASH_BITS = 28;
    private static final int BUCKET_SHIFT = HASH_BITS + OFFSET_BITS - Integer.numberOfTrailingZeros(BUCKETS);

    /** The postings of a term that lie before some position: from {@code first}, and below {@code end}. */
    record Range(long first, long end) {
        static Range of(long hash, long start, long before) {
            long first = posting(hash, 0);
            return new Range(first, first + Math.clamp(before - start, 0, MAX_STRETCH_BYTES));
        }

        boolean contains(long posting) {
            return first <= posting && posting < end;
        }
    }

    final long start;
    long end;

    /** When the newest of its refunds was made, or 0. */
    long latestRefundMs;

    private final LongArrayList[] buckets = new LongArrayList[BUCKETS];

    Postings(long start) {
        this.start = start;
        end = start;
        Arrays.setAll(buckets, _ -> new LongArrayList());
    }

    private static long posting(long hash, long offset) {
        return (hash >>> (Long.SIZE - HASH_BITS) << OFFSET_BITS) | offset;
    }

    void add(long hash, long position) {
        long posting = posting(hash, position - start);
        buckets[(int) (posting >>> BUCKET_SHIFT)].add(posting);
    }

    long[] sorted(int bucket) {
        long[] postings = buckets[bucket].toLongArray();
        Arrays.sort(postings);
        return postings;
    }

    /** Gives the positions that may have the term, last first. Returns false if the visitor did. */
    boolean visit(long hash, long before, LongPredicate visitor) {
        Range range = Range.of(hash, start, before);
        LongArrayList found = new LongArrayList();
        buckets[(int) (range.first >>> BUCKET_SHIFT)].forEach(posting -> {
            if (range.contains(posting)) {
                found.add(start + posting - range.first);
            }
        });
        found.sort(LongComparators.OPPOSITE_COMPARATOR);
        return found.longStream().allMatch(visitor);
    }
}
