package pay.tessaly.simulation.store;

import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * One node has an empty folder where the others have the archive. That keeps the archive from being turned on. If it
 * happens later, the node hands its shards over, and payments go on.
 */
public final class UnsharedFolder implements Scenario {
    private static final long HANDED_OVER_MS = 15_000;
    private static final int ORDERS = 10;

    private final World world;

    public UnsharedFolder(World world) {
        this.world = world;
    }

    @Override
    public void inspect() {
        Machine odd = world.anyMachine();
        Runnable mount = world.store().unmount(odd.name()::equals);
        Reply refused = world.client().await("PUT", Enabling.PATH, "{\"url\": \"" + MemoryStore.URL + "\"}");
        Violation.unless(
                refused.status() == 422
                        && refused.text("detail").startsWith("the node " + odd)
                        && refused.text("detail").contains("don't share that folder"),
                "a folder that %s lacks got %s",
                odd,
                refused);
        mount.run();
        Enabling.atOnce(world);

        world.store().unmount(odd.name()::equals);
        world.time().passMs(HANDED_OVER_MS);
        for (Shard shard : world.placement().orElseThrow().shards()) {
            Violation.unless(!odd.leads(shard.id()), "%s leads shard %d without the archive", odd, shard.id());
        }
        for (int each = 0; each < ORDERS; each++) {
            Reply reply = world.client().await("PUT", "/v1/checkouts/c" + each + "?wait=5", GateStories.order("tok"));
            Violation.unless(reply.text("status").equals("completed"), "an order got %s", reply);
        }
    }
}
