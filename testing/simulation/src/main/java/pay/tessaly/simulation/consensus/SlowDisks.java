package pay.tessaly.simulation.consensus;

import java.util.List;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Every log write is slow, and stays so. One node stalls or restarts, and every shard must get a leader again. */
public final class SlowDisks implements Scenario {
    private final World world;

    public SlowDisks(World world) {
        this.world = world;
        Timeline time = world.time();
        long delayMs = time.between(100, 1200);
        time.trace(() -> "FAULT every log write takes " + delayMs + " ms longer");
        world.machines().forEach(machine -> machine.delayLogWrites(delayMs));
        Machine victim = world.anyMachine();
        time.afterMs(time.between(500, 2000), () -> {
            if (time.chance(0.5)) {
                time.afterMs(2000, victim.freeze());
            } else {
                victim.kill();
                time.afterMs(2000, victim::start);
            }
        });
    }

    @Override
    public String unfinished() {
        List<Integer> leaderless = Leaders.lacking(world);
        return leaderless.isEmpty() ? "" : "the shards " + leaderless + " have no leader";
    }
}
