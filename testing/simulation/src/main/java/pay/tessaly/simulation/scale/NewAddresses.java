package pay.tessaly.simulation.scale;

import java.util.List;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** After a power cut, some nodes or all come back at new addresses, or at each other's. The cluster must serve again by itself. */
public final class NewAddresses implements Scenario {
    private final World world;

    public static Shape shape(Timeline time) {
        return Shape.small(time).withNodes(time.random().nextInt(3, 10), 0).withFaultyMs(8000);
    }

    public NewAddresses(World world) {
        this.world = world;
        Timeline time = world.time();
        time.afterMs(time.between(1000, 5000), () -> {
            List<Machine> all = world.machines();
            all.forEach(Machine::cutPower);
            double share = time.any(List.of(0.3, 1.0));
            all.stream().filter(_ -> time.chance(share)).forEach(world::giveNewAddress);
            if (time.chance(0.3)) {
                world.swapAddresses(time.any(all), time.any(all));
            }
            all.forEach(machine -> time.afterMs(time.between(10, 2000), machine::start));
        });
    }

    @Override
    public String unfinished() {
        return world.isReady() ? "" : "the nodes haven't found each other";
    }
}
