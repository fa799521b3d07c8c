package pay.tessaly.load.audit;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.Totals;

/** Debits and credits as step functions of time, known at a fixed set of moments. Any thread may add. */
final class Steps {
    private final long[] momentsUs;
    private final AtomicLongArray sums;

    Steps(LongStream momentsUs) {
        this.momentsUs = momentsUs.sorted().distinct().toArray();
        sums = new AtomicLongArray(2 * this.momentsUs.length);
    }

    LongStream momentsUs() {
        return Arrays.stream(momentsUs);
    }

    /** @param sign -1 to take the posting back */
    void add(long fromUs, Posting posting, int sign) {
        int found = Arrays.binarySearch(momentsUs, fromUs);
        int first = found < 0 ? -found - 1 : found;
        if (first < momentsUs.length) {
            sums.addAndGet(2 * first + (posting.debit() > 0 ? 0 : 1), sign * (posting.debit() + posting.credit()));
        }
    }

    /** Call it once, after the last {@link #add}. */
    void accumulate() {
        for (int index = 2; index < sums.length(); index++) {
            sums.addAndGet(index, sums.get(index - 2));
        }
    }

    Totals at(long momentUs) {
        int index = Arrays.binarySearch(momentsUs, momentUs);
        return new Totals(sums.get(2 * index), sums.get(2 * index + 1));
    }
}
