package pay.tessaly.simulation.fault;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Restarts the nodes of an old cluster with the newest build: one by one, or all at once if the old release is below the
 * floor. No level may rise before the last.
 */
public final class Upgrade implements Scenario {
    private final World world;
    private final List<Machine> old;

    public Upgrade(World world) {
        this.world = world;
        old = new ArrayList<>(world.machines());
        if (world.build().atLeast(FeatureLevel.FLOOR)) {
            upgradeSoon();
        } else {
            world.time().afterMs(world.time().between(1, world.shape().faultyMs()), this::stopAndStart);
        }
    }

    private void stopAndStart() {
        List<Machine> running = world.machines().stream().filter(Machine::isUp).toList();
        old.clear();
        running.forEach(Machine::kill);
        world.machines().forEach(Machine::upgrade);
        running.forEach(Machine::start);
    }

    private void upgradeSoon() {
        world.time()
                .afterMs(
                        world.time()
                                .between(
                                        1,
                                        world.shape().faultyMs() / world.shape().nodes()),
                        () -> {
                            if (!old.isEmpty()) {
                                upgrade(world.time().any(old));
                                upgradeSoon();
                            }
                        });
    }

    private void upgrade(Machine machine) {
        Violation.unless(
                shardLevels().stream().allMatch(world.build()::atLeast)
                        && world.placement().stream()
                                .allMatch(now -> now.level().required() == world.build()),
                "a feature level rose while %s ran the old build",
                machine);
        old.remove(machine);
        machine.upgrade();
        if (machine.isUp()) {
            machine.kill();
            machine.start();
        }
    }

    private List<FeatureLevel> shardLevels() {
        List<FeatureLevel> levels = new ArrayList<>();
        for (Shard shard :
                world.placement().stream().flatMap(now -> now.shards().stream()).toList()) {
            for (Machine machine : world.machines()) {
                Inspection replica = shard.id() == Shard.DIRECTORY_ID ? null : machine.inspect(shard.id());
                if (replica != null && shard.replicaIdOf(machine.name()) != Shard.NO_REPLICA_ID) {
                    levels.add(
                            FeatureLevel.readMark(new Decoder(replica.machine().toBytes())));
                }
            }
        }
        return levels;
    }

    @Override
    public String unfinished() {
        return old.isEmpty() && shardLevels().stream().allMatch(FeatureLevel.LATEST::equals)
                ? ""
                : "a shard is still at the old level";
    }
}
