package pay.tessaly.simulation.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * One node crashes, stops or restarts, while a minority have a fault that leaves them running. None of those may have been taken
 * out of the quorums or keep a peer from starting, so the nodes that are up must serve with no operator.
 */
public final class OneFailing implements Scenario {
    private static final long SERVING_MS = 8000;

    /** Twice what it takes to be taken out. */
    private static final long LASTING_MS = 25_000;

    private static final long HUNG_MS = 1_000_000;

    private final World world;
    private final Timeline time;
    private final Machine failing;
    private final List<Machine> ailing = new ArrayList<>();
    private final List<Machine> well;
    private final List<Runnable> cures = new ArrayList<>();

    private OneFailing(World world) {
        this.world = world;
        time = world.time();
        well = new ArrayList<>(world.machines());
        failing = well.remove(time.random().nextInt(well.size()));
        while (ailing.size() < world.shape().replicas() / 2) {
            ailing.add(well.remove(time.random().nextInt(well.size())));
        }
    }

    /** Plays the whole outage, while the traffic of other scenarios goes on. */
    public static OneFailing play(World world) {
        OneFailing outage = new OneFailing(world);
        OutageSteps.playAny(
                world.time(),
                outage::badLinksThenACrash,
                outage::returnOverOneLink,
                outage::stopBesideSlowDisks,
                outage::stopBesidePausedNodes,
                outage::restartBesideHungDisks);
        return outage;
    }

    private void badLinksThenACrash() {
        cutAilingFrom(List.of(failing));
        time.passMs(LASTING_MS);
        failing.cutPower();
        expectService("crashes after bad links");
    }

    /** They are cut off for long enough to be out, and then reach all but one node, which dies. */
    private void returnOverOneLink() {
        cutAilingFrom(List.of(failing));
        Runnable mend = cutAilingFrom(well);
        time.passMs(LASTING_MS);
        mend.run();
        time.passMs(SERVING_MS);
        failing.cutPower();
        expectService("returns over one link");
    }

    private void stopBesideSlowDisks() {
        ailing.forEach(machine -> machine.delayLogWrites(time.between(800, 3000)));
        time.passMs(time.between(1, LASTING_MS));
        stop();
        ailing.forEach(machine -> machine.delayLogWrites(0));
        time.passMs(3000);
        expectService("stops beside slow disks");
    }

    private void stopBesidePausedNodes() {
        long pauseMs = time.between(2000, 9000);
        ailing.forEach(machine -> time.afterMs(pauseMs, machine.freeze()));
        stop();
        time.passMs(pauseMs);
        expectService("stops beside paused nodes");
    }

    /** A full disk looks the same: its writes wait. */
    private void restartBesideHungDisks() {
        for (Machine machine : ailing) {
            machine.delayLogWrites(HUNG_MS);
            cures.add(() -> {
                machine.kill();
                machine.delayLogWrites(0);
            });
        }
        // Writes to each shard, and elections, give every replica something to sync.
        time.passMs(time.between(3000, LASTING_MS));
        if (time.chance(0.5)) {
            stop();
        } else {
            failing.cutPower();
        }
        failing.start();
        expectService("restarts beside hung disks");
    }

    private Runnable cutAilingFrom(List<Machine> others) {
        List<Runnable> mends = List.of(
                world.wires().add(new Wires.Trouble(Set.copyOf(ailing), Set.copyOf(others), 1, 0, false)),
                world.wires().add(new Wires.Trouble(Set.copyOf(others), Set.copyOf(ailing), 1, 0, false)));
        cures.addAll(mends);
        return () -> mends.forEach(Runnable::run);
    }

    private void stop() {
        OutageSteps.stopBy(world, failing, time.nowMs() + OutageSteps.OUT_AFTER_DEATH_MS);
    }

    /** A lease from before the fault has run out after a second. */
    private void expectService(String after) {
        time.passMs(1000);
        OutageSteps.expectService(world, after, SERVING_MS);
    }

    @Override
    public void heal() {
        cures.forEach(Runnable::run);
        world.machines().forEach(Machine::start);
    }

    @Override
    public String unfinished() {
        return world.isReady() ? "" : "a node that was failing isn't ready";
    }
}
