package pay.tessaly.simulation.scale;

import java.util.Set;
import java.util.function.Predicate;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/** A removed node is away until the directory forgets it. It stays out when it is back or restarted, and joins on an empty folder. */
public final class RemovedNodes implements Scenario {
    private final World world;
    private final Timeline time;
    private final Machine leaver;

    public static Shape shape(Timeline time) {
        return Shape.small(time).withNodes(time.random().nextInt(4, 7), 0).withFaultyMs(1000);
    }

    public RemovedNodes(World world) {
        this.world = world;
        time = world.time();
        leaver = world.anyMachine();
        time.passMs(2000);
        Runnable cure;
        if (time.chance(0.5)) {
            remove();
            await(placement -> placement.shards().stream().noneMatch(shard -> shard.involves(leaver.name())));
            cure = goAway();
        } else {
            cure = goAway();
            remove();
        }
        await(placement -> placement.member(leaver.name()) == null);
        time.passMs(time.between(1, 500));
        cure.run();
        requireOut();
        for (int restart = 0; restart < 2; restart++) {
            leaver.kill();
            leaver.start();
            requireOut();
        }

        leaver.wipe();
        leaver.start();
        await(placement -> placement.member(leaver.name()) != null);
    }

    private void requireOut() {
        Violation.unless(
                !time.passUntil(() -> world.placement().orElseThrow().member(leaver.name()) != null, 15_000),
                "%s joined again by itself",
                leaver);
        Violation.unless(leaver.node().whyNotReady().contains("removed"), "%s doesn't say why it is out", leaver);
    }

    private void remove() {
        Violation.unless(
                world.client()
                        .await("DELETE", "/v1/cluster/nodes/" + leaver.name(), "")
                        .isSuccess(),
                "the removal was refused");
    }

    private Runnable goAway() {
        if (time.chance(0.4)) {
            return leaver.freeze();
        }
        Set<Machine> all = Set.copyOf(world.machines());
        boolean restarts = time.chance(0.3);
        boolean holds = !restarts && time.chance(0.5);
        Runnable out = world.wires().add(new Wires.Trouble(Set.of(leaver), all, holds ? 0 : 1, 0, holds));
        Runnable in = world.wires().add(new Wires.Trouble(all, Set.of(leaver), holds ? 0 : 1, 0, holds));
        if (restarts) {
            leaver.kill();
            time.passMs(100);
            leaver.start();
            time.passMs(12_000);
        }
        return () -> {
            out.run();
            in.run();
        };
    }

    private void await(Predicate<Placement> done) {
        Violation.unless(
                time.passUntil(() -> done.test(world.placement().orElseThrow()), 120_000),
                "the members didn't change: %s",
                world);
    }

    @Override
    public String unfinished() {
        return world.isReady() ? "" : "some node is unready";
    }
}
