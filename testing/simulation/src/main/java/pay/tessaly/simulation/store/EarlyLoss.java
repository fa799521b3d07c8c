package pay.tessaly.simulation.store;

import java.util.List;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Turns the archive on under load and with an uneven store, and loses every node in the very moment that the store says
 * that it is on. What was confirmed before the gates shut must be there too.
 */
public final class EarlyLoss implements Scenario {
    private static final long PATIENCE_MS = 120_000;

    private final World world;
    private final Timeline time;
    private final MemoryStore store;

    private String onIn = "";

    public EarlyLoss(World world) {
        this.world = world;
        time = world.time();
        store = world.store();
    }

    /** Lets time pass until the restored cluster is promoted. */
    public EarlyLoss strike() {
        time.passMs(time.between(1000, 5000));
        world.client().await("PUT", Enabling.PATH, "{\"url\": \"" + MemoryStore.URL + "\"}");
        store.delay(1, time.any(List.of(50, 500, 1500)));
        long deadlineMs = time.nowMs() + PATIENCE_MS;
        while (!isStoredAsOn()) {
            if (time.nowMs() > deadlineMs) {
                throw new Violation("the archive isn't on: " + world.client().get(Enabling.PATH), null);
            }
            time.passMs(1);
        }
        world.machines().forEach(Machine::destroy);
        store.delay(1, 5);
        new ArchiveOperator(world).loseAllAndRestore();
        return this;
    }

    private boolean isStoredAsOn() {
        Placement placement = world.placement().orElseThrow();
        ArchiveSetting setting = ArchiveSetting.of(placement);
        if (setting == null || !setting.stage().isComplete()) {
            return false;
        }
        Names.Epoch epoch = new Names(setting.clusterId()).epoch(setting.epoch());
        onIn = onIn.isEmpty() ? epoch.placement(placement.version()) : onIn;
        String next = store.objects().ceilingKey(onIn);
        return next != null && next.startsWith(epoch.placements());
    }
}
