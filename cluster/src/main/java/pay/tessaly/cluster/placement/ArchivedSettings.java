package pay.tessaly.cluster.placement;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of the settings that a restore would bring back. A change acts as soon as it commits, but an archive that payments
 * wait for must have it before any read shows it. One loop changes this, and any may read it.
 */
public final class ArchivedSettings {
    private volatile @Nullable Placement stored;
    private volatile long liveUntilMs = Long.MIN_VALUE;

    /** @param untilMs no restore can have taken the cluster over before then */
    public void learn(@Nullable Placement placement, long untilMs) {
        stored = placement;
        liveUntilMs = untilMs;
    }

    public boolean mayShow(Placement placement, long nowMs) {
        return !isPromised(placement) || (nowMs < liveUntilMs && covers(stored, placement));
    }

    /** For a view that must answer while the store is down: this placement, or else the last that is stored. */
    public Placement lastToShow(Placement placement) {
        Placement last = stored;
        return last == null || !isPromised(placement) || covers(last, placement) ? placement : last;
    }

    /** Whether a restore would bring back some part of this placement. */
    public boolean keeps(Placement placement, Predicate<Placement> hasIt) {
        Placement last = stored;
        return (last != null && hasIt.test(last)) || !isPromised(placement);
    }

    public static boolean covers(@Nullable Placement stored, Placement placement) {
        return stored != null
                && (stored.version() >= placement.version() || stored.settings().equals(placement.settings()));
    }

    private static boolean isPromised(Placement placement) {
        ArchiveSetting archive = ArchiveSetting.of(placement);
        return archive != null && archive.stage().isComplete();
    }
}
