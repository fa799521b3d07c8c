package pay.tessaly.simulation.world;

import java.util.List;

/**
 * The cluster that a run starts with.
 *
 * @param zones nodes go to them in turn; 0 for none
 * @param checkoutShards 0 lets the cluster choose, as for {@code ledgerShards}
 * @param logSegmentBytes tiny, so that a short run has many checkpoints
 * @param faultyMs how long clients start new work and faults are drawn, before everything heals
 */
public record Shape(
        int nodes,
        int zones,
        int reactors,
        int checkoutShards,
        int ledgerShards,
        int logSegmentBytes,
        long keyTtlMs,
        long faultyMs,
        int replicas,
        int directoryReplicas) {
    /** With three replicas of everything. */
    public Shape(
            int nodes,
            int zones,
            int reactors,
            int checkoutShards,
            int ledgerShards,
            int logSegmentBytes,
            long keyTtlMs,
            long faultyMs) {
        this(nodes, zones, reactors, checkoutShards, ledgerShards, logSegmentBytes, keyTtlMs, faultyMs, 3, 3);
    }

    public static Shape small(Timeline time) {
        return new Shape(
                time.any(List.of(3, 3, 3, 4, 5)),
                0,
                time.any(List.of(1, 2)),
                time.any(List.of(1, 2)),
                time.any(List.of(1, 1, 2)),
                (int) time.between(200, 20_000),
                time.any(List.of(40_000L, 86_400_000L, 86_400_000L)),
                time.chance(0.03) ? 70_000 : time.between(5000, 20_000));
    }

    public Shape withNodes(int count, int zoneCount) {
        return new Shape(
                count,
                zoneCount,
                reactors,
                checkoutShards,
                ledgerShards,
                logSegmentBytes,
                keyTtlMs,
                faultyMs,
                replicas,
                directoryReplicas);
    }

    public Shape withShards(int checkout, int ledger) {
        return new Shape(
                nodes,
                zones,
                reactors,
                checkout,
                ledger,
                logSegmentBytes,
                keyTtlMs,
                faultyMs,
                replicas,
                directoryReplicas);
    }

    public Shape withLogSegmentBytes(int bytes) {
        return new Shape(
                nodes,
                zones,
                reactors,
                checkoutShards,
                ledgerShards,
                bytes,
                keyTtlMs,
                faultyMs,
                replicas,
                directoryReplicas);
    }

    public Shape withKeyTtlMs(long ttlMs) {
        return new Shape(
                nodes,
                zones,
                reactors,
                checkoutShards,
                ledgerShards,
                logSegmentBytes,
                ttlMs,
                faultyMs,
                replicas,
                directoryReplicas);
    }

    public Shape withFaultyMs(long durationMs) {
        return new Shape(
                nodes,
                zones,
                reactors,
                checkoutShards,
                ledgerShards,
                logSegmentBytes,
                keyTtlMs,
                durationMs,
                replicas,
                directoryReplicas);
    }

    public Shape withReplicas(int ofShards, int ofDirectory) {
        return new Shape(
                nodes,
                zones,
                reactors,
                checkoutShards,
                ledgerShards,
                logSegmentBytes,
                keyTtlMs,
                faultyMs,
                ofShards,
                ofDirectory);
    }
}
