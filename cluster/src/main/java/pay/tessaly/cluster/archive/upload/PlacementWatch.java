package pay.tessaly.cluster.archive.upload;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.StoredPlacement;
import pay.tessaly.cluster.placement.ArchivedSettings;
import pay.tessaly.cluster.placement.Placement;

/** Follows the newest placement in the store, for one node. It asks only while the node knows of settings that it hasn't seen there. */
final class PlacementWatch {
    private final StoreCalls calls;
    private final Names.Epoch epoch;
    private volatile @Nullable Placement newest;
    private boolean isAsking;

    PlacementWatch(StoreCalls calls, Names.Epoch epoch) {
        this.calls = calls;
        this.epoch = epoch;
    }

    void tick(Placement known) {
        Placement last = newest;
        if (isAsking || ArchivedSettings.covers(last, known)) {
            return;
        }
        isAsking = true;
        calls.list(epoch.placements(), listing -> {
            List<Long> versions = Names.numbersIn(listing);
            if (versions.isEmpty() || (last != null && versions.getLast() <= last.version())) {
                isAsking = false;
            } else {
                calls.get(epoch.placement(versions.getLast()), this::take);
            }
        });
    }

    private void take(Optional<byte[]> found) {
        found.ifPresent(
                bytes -> newest = StoredPlacement.read(new Decoder(bytes)).placement());
        isAsking = false;
    }

    /** On any reactor. */
    @Nullable
    Placement newest() {
        return newest;
    }
}
