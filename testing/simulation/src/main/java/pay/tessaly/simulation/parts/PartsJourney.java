package pay.tessaly.simulation.parts;

import java.util.function.BooleanSupplier;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.backup.QuickRestore;
import pay.tessaly.simulation.fault.Upgrade;
import pay.tessaly.simulation.scale.Rest;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Takes a busy cluster of the last release through a split and an upgrade, and then through restarts, moves, another split
 * and a restore. A {@link Witness} compares every part at each of them.
 */
public final class PartsJourney implements Scenario {
    private static final long PATIENCE_MS = 60_000;

    private static final int MAX_RESTARTS = 5;

    private final World world;
    private final Passages passages;
    private final Witness witness;

    private PartsJourney(World world) {
        this.world = world;
        passages = new Passages(world);
        witness = new Witness(passages);
    }

    /** It lets time pass until the journey is over. The cluster must have three nodes and one checkout shard. */
    public static Scenario play(World world) {
        PartsJourney journey = new PartsJourney(world);
        world.machines().forEach(journey.witness::watch);
        world.machines().forEach(journey::restart);
        Traffic.start(world, journey.witness);

        journey.trade();
        journey.splitInto(2);
        journey.trade();
        Upgrade.inTurns(world, () -> journey.await(world::isReady, "the upgrade"));
        journey.restartFromFullImages();
        journey.moveAllFrom(world.anyMachine());
        journey.splitInto(4);
        QuickRestore.play(world);
        journey.trade();
        return journey;
    }

    /** A node starts from its last checkpoint, which may be from before a new part had anything in it. */
    private void restartFromFullImages() {
        for (int left = MAX_RESTARTS;
                left > 0 && !passages.emptyAt(Passages.Event.RESTART).isEmpty();
                left--) {
            trade();
            restart(world.anyMachine());
        }
    }

    private void trade() {
        world.time().passMs(world.time().between(6000, 8000));
    }

    private void restart(Machine machine) {
        machine.kill();
        machine.start();
        await(world::isReady, "a restart");
    }

    private void moveAllFrom(Machine old) {
        Machine fresh = world.addMachine();
        fresh.upgrade();
        witness.watch(fresh);
        fresh.start();
        Rest.await(world);
        String drain = "/v1/cluster/nodes/" + old.name() + "/drain";
        require("PUT", drain, "");
        await(() -> placement().shards().stream().noneMatch(shard -> shard.involves(old.name())), "a drain");
        require("DELETE", drain, "");
    }

    private void splitInto(int shards) {
        require("PUT", "/v1/cluster/checkout-shards", "{\"count\": " + shards + '}');
        await(
                () -> placement().shards(ShardKinds.CHECKOUT).size() == shards
                        && placement().splits().all().stream().allMatch(split -> split.stage() == Split.Stage.OWNING),
                "a split");
    }

    private Placement placement() {
        return world.placement().orElseThrow();
    }

    private void require(String method, String path, String json) {
        Reply reply = world.client().await(method, path, json);
        Violation.unless(reply.isSuccess(), "an operator's call failed: %s", reply);
    }

    private void await(BooleanSupplier isOver, String what) {
        Violation.unless(world.time().passUntil(isOver, PATIENCE_MS), "%s never ended: %s", what, world);
    }

    @Override
    public void inspect() {
        passages.requireAll();
    }
}
