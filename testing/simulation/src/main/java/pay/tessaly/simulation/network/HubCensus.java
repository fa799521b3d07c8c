package pay.tessaly.simulation.network;

import java.util.Set;
import java.util.stream.Collectors;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Many nodes each have a few batches for the ledger, which come to thousands at its two leaders. On a network whose packets queue,
 * those must get and send far fewer packets than batches.
 */
public final class HubCensus implements Scenario {
    private static final long GAP_MS = 20;
    private static final long WARM_MS = 2500;
    private static final long QUEUED_MS = 12;

    private long checkouts;
    private long packets;
    private boolean selling = true;

    public static Shape shape() {
        return PacketCensus.shape(36).withShards(36, 2);
    }

    public HubCensus(World world) {
        Timeline time = world.time();
        world.wires().keepOrder();
        world.awaitLeadersInPlace();
        Set<Machine> hubs = ledgerLeaders(world);
        world.machines().forEach(_ -> time.repeat(GAP_MS, () -> selling, () -> checkOut(world)));
        time.passMs(1000);
        world.wires().setDistance((_, _) -> QUEUED_MS);
        time.passMs(WARM_MS);

        long before = checkouts;
        world.wires().watch((from, to, _) -> packets += hubs.contains(from) || hubs.contains(to) ? 1 : 0);
        time.passMs(1000);
        world.wires().watch((_, _, _) -> {});
        selling = false;
        long sold = checkouts - before;
        time.count("packets to and from the ledger's leaders, for 100 checkouts", 100 * packets / sold);
        Violation.unless(packets <= 2 * sold, "%s checkouts cost the ledger's leaders %s packets", sold, packets);
        time.passMs(1000);
    }

    static Set<Machine> ledgerLeaders(World world) {
        return world.placement().orElseThrow().shards(ShardKinds.LEDGER).stream()
                .map(shard -> world.machine(shard.node(shard.preferred())))
                .collect(Collectors.toSet());
    }

    private void checkOut(World world) {
        world.client()
                .call(
                        "PUT",
                        "/v1/checkouts/c" + checkouts++,
                        PacketCensus.order(world.time()),
                        reply -> Violation.unless(reply.isSuccess(), "a checkout wasn't accepted: %s", reply));
    }
}
