package pay.tessaly.engine.metrics;

import java.util.List;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.store.DamageCounts;
import pay.tessaly.cluster.store.DiskBudget;
import pay.tessaly.cluster.store.FilterMemory;
import pay.tessaly.engine.json.Json;

/** What a node's disk has done: how long its syncs took, the damage that was found and repaired, and the reads that its filters didn't save. */
public final class StorageMeters {
    private static final long US_PER_MS = 1000;

    private final DamageCounts damage;
    private final FilterMemory filters;
    private final DiskBudget budget;

    // Guarded by this, since every thread that writes to the disk reports here.
    private final Times syncs = new Times();
    private long syncedUs;

    public StorageMeters(Disk disk, DamageCounts damage, FilterMemory filters, DiskBudget budget) {
        this.budget = budget;
        this.filters = filters;
        this.damage = damage;
        disk.timeSyncs(this::onSync);
    }

    /** Most take under a millisecond, so their sum is kept apart from the rounded times. */
    private synchronized void onSync(long tookUs) {
        syncs.add(Math.ceilDiv(tookUs, US_PER_MS));
        syncedUs += tookUs;
        syncs.cells[Times.BUCKETS] = syncedUs / US_PER_MS;
    }

    public synchronized Readings addTo(Readings readings) {
        readings.add(Metric.FSYNC_DURATION, List.of(), syncs.cells);
        for (DamageCounts.Part part : DamageCounts.Part.values()) {
            readings.add(Metric.STORAGE_DAMAGE, damage.found(part), Json.name(part));
            readings.add(Metric.STORAGE_REPAIRS, damage.repaired(part), Json.name(part));
        }
        readings.add(Metric.HISTORY_UNSEALED_BYTES, budget.unsealedBytes());
        readings.add(Metric.DISK_USED_BYTES, budget.usedBytes());
        if (budget.allowedBytes() != Tiering.KEEP_ALL) {
            readings.add(Metric.DISK_BUDGET_BYTES, budget.allowedBytes());
        }
        readings.add(Metric.FILTER_BYTES, filters.bytes());
        readings.add(Metric.PADDED_INDEX_KEYS, filters.paddedKeys());
        readings.add(Metric.FILTER_ROOM_BYTES, filters.roomBytes());
        for (FilterMemory.Miss miss : FilterMemory.Miss.values()) {
            readings.add(Metric.FILTER_MISSES, filters.misses(miss), Json.name(miss));
        }
        return readings;
    }
}
