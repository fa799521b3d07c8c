package pay.tessaly.cluster.archive.layout;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.RestorePoint;
import pay.tessaly.cluster.store.ShardFiles;

/**
 * A cluster, and those that it was restored from. A segment lies in the folder of whichever of them wrote it, in the archive and in
 * the spare store alike. This comes from the settings, so it is known whichever store or object is lost.
 */
public final class Ancestry {
    private static final Function<Placement, Ancestry> IN_SETTINGS = Ancestry::new;

    /** @param sharedUpTo beyond this, its history of the shard may differ from ours, even in a segment of the same name */
    public record Owner(Names names, long sharedUpTo) {
        public boolean shares(Segment.Name segment) {
            return segment.to() <= sharedUpTo;
        }
    }

    private final Names own;
    private final List<RestorePoint> newestFirst;

    private Ancestry(Placement placement) {
        own = new Names(placement.clusterId());
        newestFirst = RestorePoint.allIn(placement).reversed();
    }

    public static Ancestry of(Placement placement) {
        return placement.derive(IN_SETTINGS);
    }

    /** This cluster, and then each one's predecessor. */
    public List<Names> clusters() {
        List<Names> clusters = new ArrayList<>(List.of(own));
        newestFirst.forEach(point -> clusters.add(new Names(point.clusterId())));
        return clusters;
    }

    /** Those of the {@link #clusters} that have any of this shard's history. */
    public List<Owner> ownersOf(int shard) {
        List<Owner> owners = new ArrayList<>(List.of(new Owner(own, Long.MAX_VALUE)));
        for (RestorePoint point : newestFirst) {
            long shared =
                    Math.min(owners.getLast().sharedUpTo, point.historyEnds().getOrDefault(shard, 0L));
            if (shared <= ShardFiles.START) {
                break;
            }
            owners.add(new Owner(new Names(point.clusterId()), shared));
        }
        return owners;
    }
}
