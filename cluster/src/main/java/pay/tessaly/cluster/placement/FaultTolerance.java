package pay.tessaly.cluster.placement;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * How many nodes, and how many whole zones, a cluster can lose at once with a majority left of every shard, whichever they are.
 * It is of the placement alone, so it takes every replica to be up.
 */
public record FaultTolerance(int nodes, int zones) {
    public static FaultTolerance of(Placement placement) {
        return new FaultTolerance(
                placement.shards().stream()
                        .mapToInt(shard -> Shard.minorityOf(shard.replicas()))
                        .min()
                        .orElseThrow(),
                placement.shards().stream()
                        .mapToInt(shard -> zonesSpared(placement, shard))
                        .min()
                        .orElseThrow());
    }

    /** A node without a zone may be in any, so it counts against the first that is lost. */
    private static int zonesSpared(Placement placement, Shard shard) {
        List<Long> fullestFirst = shard.assignments().stream()
                .map(assignment ->
                        requireNonNull(placement.member(assignment.node())).zone())
                .filter(zone -> !zone.isEmpty())
                .collect(Collectors.groupingBy(zone -> zone, Collectors.counting()))
                .values()
                .stream()
                .sorted(Comparator.reverseOrder())
                .toList();
        long left = fullestFirst.stream().mapToLong(Long::longValue).sum();
        int zones = 0;
        while (zones < fullestFirst.size() && left - fullestFirst.get(zones) >= shard.majority()) {
            left -= fullestFirst.get(zones++);
        }
        return zones;
    }
}
