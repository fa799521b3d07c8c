package pay.tessaly.load.history;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import pay.tessaly.load.workload.Pass.Window;

/** Every attempt at a write of any kind, folded by the second in which it was sent. Any thread may add to it. */
public final class WriteTimes {
    private final AtomicLongArray slowestUs;
    private final AtomicLongArray inDoubt;

    WriteTimes(double durationS) {
        slowestUs = new AtomicLongArray((int) Math.ceil(durationS));
        inDoubt = new AtomicLongArray(slowestUs.length());
    }

    public void add(long sentUs, long endedUs, boolean definite) {
        int second = Math.clamp(sentUs / 1_000_000, 0, slowestUs.length() - 1);
        if (endedUs - sentUs > slowestUs.get(second)) {
            slowestUs.accumulateAndGet(second, endedUs - sentUs, Math::max);
        }
        if (!definite) {
            inDoubt.incrementAndGet(second);
        }
    }

    /** The longest that one waited for its answer, or until it was given up. */
    public double slowestMs(Window window) {
        return during(window, slowestUs).max().orElse(0) / 1000.0;
    }

    /** How many ended with no answer, or one that left the write's fate open. */
    public long inDoubt(Window window) {
        return during(window, inDoubt).sum();
    }

    private static LongStream during(Window window, AtomicLongArray bySecond) {
        return IntStream.range((int) window.fromS(), (int) Math.min(bySecond.length(), Math.ceil(window.toS())))
                .mapToLong(bySecond::get);
    }
}
