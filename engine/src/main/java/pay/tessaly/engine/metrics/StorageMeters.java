package pay.tessaly.engine.metrics;

import java.util.List;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.store.DamageCounts;
import pay.tessaly.engine.json.Json;

/** What a node's disk has done: how long its syncs took, and the damage that was found and repaired. */
public final class StorageMeters {
    private static final long US_PER_MS = 1000;

    private final DamageCounts damage;

    // Guarded by this, since every thread that writes to the disk reports here.
    private final Times syncs = new Times();
    private long syncedUs;

    public StorageMeters(Disk disk, DamageCounts damage) {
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
        return readings;
    }
}
