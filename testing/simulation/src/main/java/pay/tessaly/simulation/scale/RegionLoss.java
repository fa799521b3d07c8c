package pay.tessaly.simulation.scale;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Five replicas lie in three distant regions, and the one that leads loses power for longer than a single node is waited for.
 * Writes go on, the leaders gather in the second choice, and no replica is copied. The nodes return one by one.
 */
public final class RegionLoss implements Scenario {
    private static final long OUTAGE_MS = 70_000;
    private static final long RETURN_SPREAD_MS = 15_000;
    private static final long GATHER_MS = 30_000;
    private static final long SLOWEST_WRITE_MS = 5000;

    private final World world;
    private final Timeline time;
    private final List<String> regions = new ArrayList<>(List.of("zone0", "zone1", "zone2"));
    private final List<List<Shard.ReplicaAssignment>> assignedBefore;

    public RegionLoss(World world) {
        this.world = world;
        time = world.time();
        Collections.shuffle(regions, time.random());
        long oneWayMs = time.between(5, 35);
        world.wires().setDistance((from, to) -> isIn(from.member().zone(), to) ? 0 : oneWayMs);
        world.client()
                .await(
                        "PUT",
                        "/v1/cluster/leader-zone",
                        "{\"zone\": \"%s\", \"fallback_zones\": [\"%s\"]}".formatted(regions.get(0), regions.get(1)));
        Violation.unless(time.passUntil(() -> isLedFrom(regions.getFirst()), GATHER_MS), "the leaders stay spread");
        assignedBefore = assignments();

        new Probe(world, 500, SLOWEST_WRITE_MS);
        time.afterMs(time.between(500, 3000), this::cutPower);
    }

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(time.any(List.of(6, 9)), 3)
                .withShards(3, 2)
                .withReplicas(5, 5)
                .withFaultyMs(OUTAGE_MS + RETURN_SPREAD_MS + 5000);
    }

    private void cutPower() {
        for (Machine machine : world.machines()) {
            if (isIn(regions.getFirst(), machine)) {
                machine.cutPower();
                time.afterMs(OUTAGE_MS + time.random().nextLong(RETURN_SPREAD_MS), machine::start);
            }
        }
        time.afterMs(
                GATHER_MS,
                () -> Violation.unless(
                        isLedFrom(regions.get(1)), "some leaders are outside the second choice%s", world));
    }

    private boolean isLedFrom(String region) {
        return world.placement().orElseThrow().shards().stream()
                .allMatch(shard -> world.machines().stream()
                        .anyMatch(machine -> isIn(region, machine) && machine.leads(shard.id())));
    }

    private static boolean isIn(String region, Machine machine) {
        return machine.member().zone().equals(region);
    }

    private List<List<Shard.ReplicaAssignment>> assignments() {
        return world.placement().orElseThrow().shards().stream()
                .map(Shard::assignments)
                .toList();
    }

    @Override
    public String unfinished() {
        return isLedFrom(regions.getFirst()) ? "" : "the leaders have yet to return to " + regions.getFirst();
    }

    @Override
    public void inspect() {
        Violation.unless(assignments().equals(assignedBefore), "replicas were rebuilt, though their region came back");
    }
}
