package pay.tessaly.simulation.storage;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * One node starts on a folder from elsewhere: from a drill, which ran on plain copies of this cluster's folders and may
 * have replaced two nodes, or from another cluster. It may have lost its placement, and the other nodes may start at the
 * same moment. It must be refused, and the others must follow none of its placements and delete nothing.
 */
public final class WrongFolder implements Scenario {
    private final World world;
    private final Timeline time;
    private final Machine victim;
    private final boolean isDrill;
    private @Nullable MemoryDisk ownDisk;

    public WrongFolder(World world) {
        this.world = world;
        time = world.time();
        victim = world.anyMachine();
        isDrill = time.chance(0.8);
        MemoryDisk foreign = runElsewhere();
        world.client().await("PUT", "/v1/checkouts/real?wait=5", Probe.CHECKOUT);
        time.afterMs(time.between(1000, 3000), () -> mount(foreign));
    }

    private MemoryDisk runElsewhere() {
        World elsewhere = new World(time, world.shape());
        if (isDrill) {
            world.machines()
                    .forEach(machine ->
                            elsewhere.addMachine().replaceDisk(machine.disk().copy()));
            elsewhere.machines().forEach(Machine::start);
        } else {
            elsewhere.found();
        }
        for (long left = time.between(1, 20); left > 0; left--) {
            elsewhere.client().await("PUT", "/v1/checkouts/elsewhere" + left + "?wait=5", Probe.CHECKOUT);
        }
        if (isDrill && time.chance(0.5)) {
            replaceOthers(elsewhere);
        }
        elsewhere.machines().forEach(Machine::kill);
        MemoryDisk folder = elsewhere.machine(victim.name()).disk().copy();
        if (!isDrill || time.chance(0.2)) {
            folder.delete("node");
        }
        return folder;
    }

    private void replaceOthers(World drill) {
        List<Machine> leavers = drill.machines().stream()
                .filter(machine -> !machine.name().equals(victim.name()))
                .toList();
        leavers.forEach(_ -> drill.addMachine().start());
        // The stranger will call at their addresses.
        leavers.forEach(_ -> world.addMachine().retire());
        time.passUntil(drill::isReady, 30_000);
        leavers.forEach(leaver -> drill.client().await("DELETE", "/v1/cluster/nodes/" + leaver.name(), ""));
        Violation.unless(
                time.passUntil(
                        () -> leavers.stream()
                                .allMatch(leaver -> leaver.disk().list("shards").isEmpty()),
                        120_000),
                "nodes that were replaced still have copies: %s",
                drill);
    }

    private void mount(MemoryDisk foreign) {
        time.trace(() -> "FAULT " + victim + " gets the wrong folder");
        ownDisk = victim.disk();
        victim.replaceDisk(foreign);
        if (time.chance(0.3)) {
            world.machines().forEach(Machine::kill);
        }
        world.machines().forEach(Machine::start);
    }

    @Override
    public void heal() {
        String why = victim.node().whyNotReady();
        Violation.unless(why.contains(isDrill ? "another history" : "another cluster"), "the stranger says: %s", why);
        for (Machine machine : world.machines()) {
            Placement placement =
                    machine == victim ? null : machine.node().view().placement();
            Violation.unless(
                    placement == null
                            || (placement.members().size() == Shard.MIN_REPLICAS
                                    && machine.disk().list("shards").size()
                                            == placement.shards().size()),
                    "%s followed the stranger: %s",
                    machine,
                    world);
        }
        if (time.chance(0.5)) {
            victim.wipe();
        } else {
            victim.replaceDisk(requireNonNull(ownDisk));
        }
        victim.start();
    }

    /** Only now, since the stranger's replicas do differ. */
    @Override
    public void inspect() {
        new ReplicasAgree(world).inspect();
    }
}
