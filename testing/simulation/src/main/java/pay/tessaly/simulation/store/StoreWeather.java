package pay.tessaly.simulation.store;

import java.util.List;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** A store that is by turns quick, slow, flaky, full, or out of one node's reach. */
public final class StoreWeather implements Scenario {
    private final World world;
    private final Timeline time;
    private final MemoryStore store;

    public StoreWeather(World world) {
        this.world = world;
        time = world.time();
        store = world.store();
        time.repeat(2500, world::isFaulty, this::change);
    }

    private void change() {
        store.delay(1, time.any(List.of(5, 5, 200, 1500)));
        store.fail(time.any(List.of(0.0, 0.0, 0.05, 0.3)));
        String unlucky = time.chance(0.2) ? world.anyMachine().name() : "";
        store.cutOff(unlucky::equals);
        boolean isFull = time.chance(0.1);
        store.refuseWrites(_ -> isFull);
    }

    @Override
    public void heal() {
        store.delay(1, 5);
        store.fail(0);
        store.cutOff(_ -> false);
        store.refuseWrites(_ -> false);
    }
}
