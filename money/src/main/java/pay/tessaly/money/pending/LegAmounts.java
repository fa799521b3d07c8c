package pay.tessaly.money.pending;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An amount for each of very many legs, in 12 bytes a slot. It is many small tables, so that none stops the event loop while it
 * grows. When they outgrow the memory allowed, the last is dropped, and its legs are left to a later pass.
 *
 * <p>It knows a leg by 74 bits of hash, and an amount by its remainder after a prime. So it misses only a difference that is a
 * multiple of 2,147,483,647.
 */
final class LegAmounts {
    private static final int TABLES = 1024;
    private static final int SLOT_BYTES = Long.BYTES + Integer.BYTES;
    private static final float LOAD = 0.75f;
    private static final long PRIME = Integer.MAX_VALUE;

    /** Two independent hashes of one leg. */
    record Key(long ofTable, long inTable) {
        private int table() {
            return (int) (ofTable & (TABLES - 1));
        }
    }

    private final long maxBytes;
    private final @Nullable Long2IntOpenHashMap[] tables = new Long2IntOpenHashMap[TABLES];

    /** The most that each table has taken in this pass. */
    private final long[] peakBytes = new long[TABLES];

    private long bytes;

    // This pass has the tables from the first to just before the end.
    private int first;
    private int end = TABLES;

    LegAmounts(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void add(Key leg, long change) {
        int number = leg.table();
        if (number < first || number >= end) {
            return;
        }
        Long2IntOpenHashMap table = tables[number];
        if (table == null) {
            table = new Long2IntOpenHashMap(0, LOAD);
            tables[number] = table;
        }
        int sum = (int) Math.floorMod(table.get(leg.inTable) + change % PRIME, PRIME);
        if (sum == 0) {
            table.remove(leg.inTable);
            return;
        }
        table.put(leg.inTable, sum);
        long grown = Math.max(0, (long) SLOT_BYTES * HashCommon.arraySize(table.size(), LOAD) - peakBytes[number]);
        peakBytes[number] += grown;
        bytes += grown;
        while (bytes > maxBytes && end > first + 1) {
            drop(--end);
        }
    }

    /** How much more the leg has than this amount, as far as a remainder can tell. It is 0 for a leg of another pass. */
    long excessOver(Key leg, long amount) {
        int number = leg.table();
        if (number < first || number >= end) {
            return 0;
        }
        Long2IntOpenHashMap table = tables[number];
        long excess = Math.floorMod((table == null ? 0 : table.get(leg.inTable)) - amount % PRIME, PRIME);
        return excess > PRIME / 2 ? excess - PRIME : excess;
    }

    /** Forgets all legs. Returns whether any were left to the pass that it starts. */
    boolean startNextPass() {
        for (; first < end; first++) {
            drop(first);
        }
        end = TABLES;
        return first < end;
    }

    private void drop(int number) {
        tables[number] = null;
        bytes -= peakBytes[number];
        peakBytes[number] = 0;
    }
}
