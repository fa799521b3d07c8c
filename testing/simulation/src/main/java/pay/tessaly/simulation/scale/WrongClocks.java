package pay.tessaly.simulation.scale;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Several clocks go wrong in the same way: just under half for long, or most for a short while. No shard's leader may
 * ever go by their time. Only a step of most clocks that lasts is followed, and then by every node.
 */
public final class WrongClocks implements Scenario {
    private static final long MAX_TIME_ERROR_MS = 2500;
    private static final long YEAR_MS = 365L * 86_400_000;

    private enum Story {
        MINORITY,
        MINORITY_BESIDE_FROZEN_NODES,
        MINORITY_STARTS_FIRST,
        SHORT_JUMP,
        CORRECTION
    }

    private final World world;
    private final Timeline time;
    private final List<Machine> machines;
    private final long errorMs;

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(time.any(List.of(3, 5, 5, 7, 9, 11)), 0)
                .withShards(3, 2)
                .withFaultyMs(1000);
    }

    public WrongClocks(World world) {
        this.world = world;
        time = world.time();
        machines = new ArrayList<>(world.machines());
        Collections.shuffle(machines, time.random());
        errorMs = time.between(10_000, YEAR_MS) * (time.chance(0.7) ? 1 : -1);
        Story story = time.any(List.of(Story.values()));
        time.count("story: " + story, 1);
        int minority = machines.size() / 2;
        int wrong = story == Story.SHORT_JUMP || story == Story.CORRECTION
                ? time.random().nextInt(minority + 1, machines.size() + 1)
                : minority;
        time.trace(() -> "FAULT " + story + " by " + errorMs + " ms at " + machines.subList(0, wrong));
        machines.subList(0, wrong).forEach(machine -> machine.setWallErrorMs(errorMs));
        if (story == Story.CORRECTION) {
            time.passMs(ClusterClock.LASTING_MS + 5000);
            machines.forEach(machine -> expectTime(machine, errorMs));
            machines.forEach(machine -> machine.setWallErrorMs(errorMs));
            return;
        }
        time.repeat(50, world::isFaulty, this::expectRightLeaders);
        List<Machine> right = machines.subList(wrong, machines.size());
        switch (story) {
            case MINORITY_BESIDE_FROZEN_NODES -> freeze(right.subList(1, right.size()));
            case MINORITY_STARTS_FIRST -> startLate(right);
            case SHORT_JUMP -> time.passMs(time.between(1000, ClusterClock.LASTING_MS - 5000));
            default -> time.passMs(ClusterClock.LASTING_MS + 5000);
        }
        machines.forEach(machine -> machine.setWallErrorMs(0));
    }

    private void freeze(List<Machine> frozen) {
        List<Runnable> cures = frozen.stream().map(Machine::freeze).toList();
        time.passMs(ClusterClock.LASTING_MS + 8000);
        cures.forEach(Runnable::run);
        time.passMs(3000);
    }

    private void startLate(List<Machine> late) {
        machines.forEach(Machine::kill);
        machines.stream().filter(machine -> !late.contains(machine)).forEach(Machine::start);
        for (Machine machine : late) {
            time.passMs(time.between(100, 6000));
            machine.start();
        }
        time.passMs(8000);
    }

    private void expectRightLeaders() {
        for (Machine machine : machines) {
            if (machine.isUp()
                    && machine.node().view().replicas().values().stream()
                            .anyMatch(replica -> replica.leading() && replica.shard() != Shard.DIRECTORY_ID)) {
                expectTime(machine, 0);
            }
        }
    }

    private void expectTime(Machine machine, long aheadMs) {
        long offMs = machine.node().reactors().getFirst().loop().wallMs() - Timeline.EPOCH_MS - time.nowMs() - aheadMs;
        Violation.unless(Math.abs(offMs) < MAX_TIME_ERROR_MS, "%s goes by a time that is %d ms off", machine, offMs);
    }

    @Override
    public String unfinished() {
        return world.isReady() ? "" : "some node is unready";
    }
}
