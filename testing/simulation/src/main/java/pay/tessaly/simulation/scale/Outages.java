package pay.tessaly.simulation.scale;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Whole parts of a cluster lose power, and checkouts must still be taken. */
public final class Outages implements Scenario {
    private final World world;
    private final List<Machine> off;

    private Outages(World world, long afterMs, List<Machine> victims) {
        this.world = world;
        off = victims;
        world.time().afterMs(afterMs, () -> victims.forEach(Machine::cutPower));
    }

    /** Nine nodes give the directory three to itself. */
    public static Shape directoryShape(Timeline time) {
        return Shape.small(time).withNodes(9, 0).withShards(1, 1).withFaultyMs(15_000);
    }

    public static Scenario ofDirectory(World world) {
        new Probe(world, 200, 1500);
        Shard directory = world.placement().orElseThrow().shard(Shard.DIRECTORY_ID);
        return new Outages(
                world,
                1000,
                directory
                        .peers(world.time().random().nextInt(directory.replicas()))
                        .mapToObj(replicaId -> world.machine(directory.node(replicaId)))
                        .toList());
    }

    public static Shape ledgerShape(Timeline time) {
        return Shape.small(time).withNodes(3, 0).withFaultyMs(65_000);
    }

    public static Scenario ofLedger(World world) {
        List<Machine> ledger = separateLedger(world);
        new Probe(world, 500, 1500);
        return new Outages(world, 3000, ledger);
    }

    /** Moves the cluster to machines that have one role each, and gives the ledger's. */
    public static List<Machine> separateLedger(World world) {
        List<Machine> first = world.machines();
        List<Machine> ledger = new ArrayList<>();
        for (int each = 0; each < Shard.MIN_REPLICAS; each++) {
            world.addMachine("", List.of(ShardKinds.CHECKOUT)).start();
            ledger.add(world.addMachine("", List.of(ShardKinds.LEDGER)));
            ledger.getLast().start();
        }
        Rest.await(world);
        first.forEach(machine -> world.client().await("PUT", "/v1/cluster/nodes/" + machine + "/drain", ""));
        world.time().passMs(1000);
        Rest.await(world);
        first.forEach(Machine::retire);
        world.time().passMs(3000);
        return ledger;
    }

    public static Scenario ofZone(World world, long afterMs) {
        new Probe(world, 10, 5000);
        Placement placement = world.placement().orElseThrow();
        String zone =
                requireNonNull(placement.member(world.anyMachine().name())).zone();
        return new Outages(
                world,
                afterMs,
                placement.members().stream()
                        .filter(node -> node.zone().equals(zone))
                        .map(node -> world.machine(node.name()))
                        .toList());
    }

    @Override
    public void heal() {
        off.forEach(Machine::start);
    }

    @Override
    public String unfinished() {
        return Rest.whyNot(world);
    }

    @Override
    public void inspect() {
        Rest.countMoves(world);
    }
}
