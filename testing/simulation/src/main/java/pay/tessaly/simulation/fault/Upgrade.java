package pay.tessaly.simulation.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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

    /** Upgrades now: a node at a time, where the old release allows that. */
    public static void inTurns(World world, Runnable afterEach) {
        boolean rolls = world.placement().orElseThrow().featureLevel().atLeast(FeatureLevel.FLOOR);
        List<List<Machine>> turns =
                rolls ? world.machines().stream().map(List::of).toList() : List.of(world.machines());
        for (List<Machine> together : turns) {
            together.forEach(Machine::kill);
            together.forEach(Machine::upgrade);
            together.forEach(Machine::start);
            afterEach.run();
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
        return levelsByShard(world).flatMap(List::stream).toList();
    }

    /** Whether each shard has a running replica at this level, and so has committed it. */
    public static boolean hasReached(World world, FeatureLevel level) {
        return world.placement()
                        .filter(now -> now.featureLevel().atLeast(level))
                        .isPresent()
                && levelsByShard(world).allMatch(levels -> levels.stream().anyMatch(each -> each.atLeast(level)));
    }

    private static Stream<List<FeatureLevel>> levelsByShard(World world) {
        return world.placement().stream()
                .flatMap(now -> now.shards().stream())
                .filter(shard -> shard.id() != Shard.DIRECTORY_ID)
                .map(shard -> levelsOf(world, shard));
    }

    private static List<FeatureLevel> levelsOf(World world, Shard shard) {
        List<FeatureLevel> levels = new ArrayList<>();
        for (Machine machine : world.machines()) {
            Inspection replica = machine.inspect(shard.id());
            if (replica != null && shard.replicaIdOf(machine.name()) != Shard.NO_REPLICA_ID) {
                levels.add(FeatureLevel.readMark(new Decoder(replica.machine().toBytes())));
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
