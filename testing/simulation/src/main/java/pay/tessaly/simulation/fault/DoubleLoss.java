package pay.tessaly.simulation.fault;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Two of three nodes come back empty at once, while the third lags. Every shard must halt until the operator puts a
 * disk back, which loses nothing, or accepts the loss, after which new payments must work once they are resumed.
 */
public final class DoubleLoss implements Scenario {
    private final World world;
    private final Timeline time;
    private final boolean accepted;
    private final Machine survivor;
    private final List<Machine> victims;
    private final List<MemoryDisk> lostDisks = new ArrayList<>();
    private int probes;

    public DoubleLoss(World world, boolean accepted) {
        this.world = world;
        this.accepted = accepted;
        time = world.time();
        survivor = world.anyMachine();
        victims =
                world.machines().stream().filter(machine -> machine != survivor).toList();
        time.repeat(100, world::isFaulty, this::probe);
        time.afterMs(time.between(300, 1000), () -> {
            survivor.cutPower();
            time.afterMs(time.between(10, 2500), this::wipe);
        });
    }

    private void probe() {
        boolean halted = !lostDisks.isEmpty();
        world.client()
                .call(
                        "PUT",
                        nextProbe(),
                        Probe.CHECKOUT,
                        reply -> Violation.unless(
                                !halted || !world.isFaulty() || reply.isRetriable(),
                                "a halted shard answered: %s",
                                reply));
    }

    private String nextProbe() {
        return "/v1/checkouts/probe" + probes++;
    }

    private void wipe() {
        time.trace(() -> "FAULT " + victims + " are wiped");
        for (Machine victim : victims) {
            lostDisks.add(victim.disk());
            victim.wipe();
        }
        world.machines().forEach(Machine::start);
    }

    @Override
    public void heal() {
        for (Machine machine : world.machines()) {
            Collection<ReplicaStatus> replicas =
                    machine.node().view().replicas().values();
            Violation.unless(
                    !replicas.isEmpty()
                            && replicas.stream().allMatch(replica -> replica.state() == ReplicaStatus.State.HALTED),
                    "not every replica has halted: %s",
                    world);
        }
        if (accepted) {
            world.machines().forEach(machine -> machine.acceptDataLoss(true));
            world.machines().forEach(Machine::kill);
        } else {
            victims.getFirst().replaceDisk(lostDisks.getFirst());
        }
        world.machines().forEach(Machine::start);
    }

    @Override
    public String unfinished() {
        return !accepted || world.isReady() ? "" : "the shards have yet to go on";
    }

    @Override
    public void inspect() {
        if (accepted) {
            Reply intake = world.client().await("GET", "/v1/intake", "");
            Violation.unless(intake.text("payouts").equals("paused"), "the loss paused nothing: %s", intake);
            world.client().await("POST", "/v1/intake/checkouts/resume", "");
        }
        for (int left = 10; left > 0; left--) {
            Reply reply = world.client().await("PUT", nextProbe() + "?wait=9", Probe.CHECKOUT);
            Violation.unless(reply.text("status").equals("completed"), "a new checkout is stuck: %s", reply);
        }
    }
}
