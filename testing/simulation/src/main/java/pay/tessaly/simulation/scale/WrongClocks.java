package pay.tessaly.simulation.scale;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.cluster.health.TimeWitnesses;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Several clocks go wrong in the same way: just under half, or most, or all while the nodes are down. No shard's leader may
 * ever go by their time. Only a step of most clocks that lasts and has a witness is followed, and then by every node.
 */
public final class WrongClocks implements Scenario {
    private static final long MAX_TIME_ERROR_MS = 2500;
    private static final long YEAR_MS = 365L * 86_400_000;

    private enum Story {
        MINORITY,
        MINORITY_BESIDE_FROZEN_NODES,
        MINORITY_STARTS_FIRST,
        MINORITY_STARTS_ALONE,
        SHORT_JUMP,
        LONG_JUMP,
        COLD_START,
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
        Story story = time.any(List.of(Story.values()));
        boolean isLarge = story == Story.LONG_JUMP || story == Story.COLD_START;
        // An error of a few minutes fits the nodes' last run.
        errorMs = story == Story.MINORITY_STARTS_ALONE
                ? time.between(10_000, TimeWitnesses.LARGE_STEP_MS - 60_000)
                : time.between(isLarge ? 2 * TimeWitnesses.LARGE_STEP_MS : 10_000, YEAR_MS)
                        * (time.chance(0.7) ? 1 : -1);
        time.count("story: " + story, 1);
        int minority = machines.size() / 2;
        int wrong = story == Story.SHORT_JUMP || story == Story.CORRECTION || isLarge
                ? time.random().nextInt(minority + 1, machines.size() + 1)
                : minority;
        time.trace(() -> "FAULT " + story + " by " + errorMs + " ms at " + machines.subList(0, wrong));
        if (story == Story.COLD_START) {
            // By then each node has saved the time once.
            time.passMs(3000);
            machines.forEach(Machine::kill);
        }
        machines.subList(0, wrong).forEach(machine -> machine.setWallErrorMs(errorMs));
        if (story == Story.CORRECTION) {
            vouch();
            time.passMs(ClusterClock.LASTING_MS + 5000);
            machines.forEach(machine -> expectTime(machine, errorMs));
            machines.forEach(machine -> machine.setWallErrorMs(errorMs));
            return;
        }
        // In a short jump the adapter may be on one of the machines that go wrong.
        world.gateway().setDateErrorMs(story == Story.SHORT_JUMP ? errorMs : 0);
        time.repeat(50, world::isFaulty, this::expectRightLeaders);
        List<Machine> right = machines.subList(wrong, machines.size());
        switch (story) {
            case MINORITY_BESIDE_FROZEN_NODES -> freeze(right.subList(1, right.size()));
            case MINORITY_STARTS_FIRST -> startLate(right);
            case MINORITY_STARTS_ALONE -> startAlone(right);
            case SHORT_JUMP -> time.passMs(time.between(1000, ClusterClock.LASTING_MS - 5000));
            case COLD_START -> startLate(List.of());
            default -> time.passMs(ClusterClock.LASTING_MS + 5000);
        }
        machines.forEach(machine -> machine.setWallErrorMs(0));
    }

    private void vouch() {
        if (time.chance(0.5)) {
            world.gateway().setDateErrorMs(errorMs);
        } else {
            String now = Instant.ofEpochMilli(Timeline.EPOCH_MS + time.nowMs() + errorMs)
                    .toString();
            Reply reply =
                    world.client().await(machines::getFirst, "PUT", "/v1/cluster/time", "{\"now\":\"" + now + "\"}");
            Violation.unless(reply.isSuccess(), "the operator's time got %s", reply);
        }
    }

    private void freeze(List<Machine> frozen) {
        List<Runnable> cures = frozen.stream().map(Machine::freeze).toList();
        time.passMs(ClusterClock.LASTING_MS + 8000);
        cures.forEach(Runnable::run);
        time.passMs(3000);
    }

    private void startAlone(List<Machine> absent) {
        machines.forEach(Machine::kill);
        List<Machine> alone =
                machines.stream().filter(machine -> !absent.contains(machine)).toList();
        alone.forEach(Machine::start);
        time.passMs(ClusterClock.MAX_UNDECIDED_MS + 15_000);
        alone.stream().filter(machine -> machine.node().clock().isChecked()).forEach(machine -> expectTime(machine, 0));
        absent.forEach(Machine::start);
        time.passMs(8000);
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
