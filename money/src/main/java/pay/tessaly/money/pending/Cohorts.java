package pay.tessaly.money.pending;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** Counts a shard's pending legs by when they were sold. A list of them can then stop at the oldest, and needn't go through every sale. */
final class Cohorts implements Encodable {
    static final int LEGS = 4096;

    /** By the time of its first sale, how many of a cohort's legs are pending. Only the newest may have none. */
    private final NavigableMap<Long, long[]> pending = new TreeMap<>();

    private int soldInNewest;
    private long lastSoldAtMs;

    /** @param legs those that are pending already, whose times aren't known */
    Cohorts(long legs) {
        pending.put(0L, new long[] {legs});
    }

    /** The times never go back. */
    void add(long soldAtMs) {
        if (soldInNewest >= LEGS && soldAtMs > lastSoldAtMs) {
            if (pending.lastEntry().getValue()[0] == 0) {
                pending.pollLastEntry();
            }
            pending.put(soldAtMs, new long[1]);
            soldInNewest = 0;
        }
        pending.lastEntry().getValue()[0]++;
        soldInNewest++;
        lastSoldAtMs = soldAtMs;
    }

    void remove(long soldAtMs) {
        Map.Entry<Long, long[]> cohort = requireNonNull(pending.floorEntry(soldAtMs));
        if (--cohort.getValue()[0] == 0 && cohort.getKey() < pending.lastKey()) {
            pending.remove(cohort.getKey());
        }
    }

    /** No pending leg was sold before this time. */
    long oldestMs() {
        return pending.firstKey();
    }

    @Override
    public void write(Encoder out) {
        out.number(soldInNewest)
                .number(lastSoldAtMs)
                .list(pending.entrySet(), (each, to) -> to.number(each.getKey()).number(each.getValue()[0]));
    }

    void load(Decoder in) {
        soldInNewest = in.count();
        lastSoldAtMs = in.number();
        pending.clear();
        for (int left = in.count(); left > 0; left--) {
            pending.put(in.number(), new long[] {in.number()});
        }
    }
}
