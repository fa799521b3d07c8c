package pay.tessaly.simulation.fault;

import java.util.List;
import java.util.Set;
import pay.tessaly.cluster.Node;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * In some runs one node has a bad link, or a slow, full or hung disk, until everything heals. Another crashes or is stopped
 * meanwhile. {@link Faults} seldom last long enough to meet in that way.
 */
public final class Ailments implements Scenario {
    private static final double SHARE_OF_RUNS = 0.3;

    private final World world;
    private final Timeline time;
    private final Machine other;
    private List<Runnable> cures = List.of();

    public Ailments(World world) {
        this.world = world;
        time = world.time();
        other = world.anyMachine();
        if (time.chance(SHARE_OF_RUNS)) {
            cures = afflict(time.any(world.machines().stream()
                    .filter(machine -> machine != other)
                    .toList()));
            time.afterMs(time.between(1, world.shape().faultyMs()), this::takeDown);
        }
    }

    private List<Runnable> afflict(Machine ailing) {
        int kind = time.random().nextInt(3);
        time.trace(() ->
                "FAULT " + List.of("a bad link", "a slow disk", "a full disk").get(kind) + " at " + ailing);
        if (kind == 0) {
            return List.of(cut(ailing, other), cut(other, ailing));
        }
        if (kind == 1) {
            ailing.delayLogWrites(time.between(300, 1500));
            return List.of(() -> ailing.delayLogWrites(0));
        }
        MemoryDisk disk = ailing.disk();
        disk.setNearlyFull(time.chance(0.5));
        return List.of(ailing.stallDisk(), () -> disk.setNearlyFull(false));
    }

    private Runnable cut(Machine from, Machine to) {
        return world.wires().add(new Wires.Trouble(Set.of(from), Set.of(to), 1, 0, false));
    }

    private void takeDown() {
        if (!world.isFaulty() || !other.isUp()) {
            return;
        }
        time.count("crashes and stops beside an ailing node", 1);
        if (time.chance(0.5)) {
            restart();
        } else {
            stop(other.node());
        }
    }

    private void stop(Node leaving) {
        if (!other.isUp() || other.node() != leaving) {
            return;
        }
        if (leaving.leave()) {
            restart();
        } else {
            time.afterMs(100, () -> stop(leaving));
        }
    }

    private void restart() {
        time.trace(() -> "FAULT " + other + " goes down beside it");
        other.cutPower();
        time.afterMs(time.between(100, 4000), () -> {
            if (world.isFaulty()) {
                other.start();
            }
        });
    }

    /** A stop that is still under way ends here. */
    @Override
    public void heal() {
        if (!cures.isEmpty()) {
            cures.forEach(Runnable::run);
            other.kill();
            other.start();
        }
    }
}
