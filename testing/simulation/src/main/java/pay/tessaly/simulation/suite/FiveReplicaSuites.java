package pay.tessaly.simulation.suite;

import static pay.tessaly.simulation.suite.Suites.payments;
import static pay.tessaly.simulation.suite.Suites.standard;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.simulation.backup.Restores;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.consensus.TwoLost;
import pay.tessaly.simulation.fault.Ambush;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.fault.Namesakes;
import pay.tessaly.simulation.scale.Operator;
import pay.tessaly.simulation.scale.RegionLoss;
import pay.tessaly.simulation.script.FiveCloseCalls;
import pay.tessaly.simulation.split.Splitter;
import pay.tessaly.simulation.suite.Suites.Listed;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Groups of five. Faults may damage two disks at once here. */
final class FiveReplicaSuites {
    private FiveReplicaSuites() {}

    static Stream<Listed> all() {
        return Stream.of(
                new Listed(new Suite("five-faults", FiveReplicaSuites::five, Suites::withAilments), 20),
                new Listed(
                        new Suite(
                                "five-namesakes",
                                time -> five(time).withFaultyMs(20_000),
                                world -> payments(world, 300, new Namesakes(world))),
                        15),
                new Listed(
                        new Suite("five-moves", FiveReplicaSuites::five, world -> standard(world, new Operator(world))),
                        8),
                new Listed(
                        new Suite(
                                "five-directory",
                                time -> five(time).withReplicas(3, 5),
                                world -> standard(world, new Operator(world))),
                        4),
                new Listed(
                        new Suite(
                                "five-elections",
                                time -> oneShard(time).withFaultyMs(15_000),
                                world -> payments(world, 150, new Ambush(world))),
                        10),
                new Listed(new Suite("five-far", time -> oneShard(time).withFaultyMs(6000), RoundSuites::farFaults), 3),
                new Listed(
                        new Suite("five-histories", FiveReplicaSuites::tinyLogs, StorageSuites::damagedHistories), 3),
                new Listed(
                        new Suite(
                                "five-splits",
                                FiveReplicaSuites::five,
                                world -> standard(world, Splitter.atRandom(world), new Operator(world))),
                        2),
                new Listed(
                        new Suite(
                                "five-restore",
                                time -> five(time).withShards(2, 2).withKeyTtlMs(40_000),
                                world -> List.of(new Faults(world), new Restores(world))),
                        1),
                new Listed(
                        new Suite("regions", RegionLoss::shape, world -> payments(world, 1000, new RegionLoss(world))),
                        4),
                new Listed(new Suite("five-two-lost", TwoLost::shape, FiveReplicaSuites::twoLost), 10),
                new Listed(
                        new Suite(
                                "five-close-calls",
                                time -> oneShard(time)
                                        .withLogSegmentBytes(1 << 20)
                                        .withFaultyMs(1000),
                                world -> List.of(new FiveCloseCalls(world), new ReplicasAgree(world))),
                        20));
    }

    private static Shape tinyLogs(Timeline time) {
        return five(time).withNodes(5, 0).withLogSegmentBytes((int) time.between(200, 2000));
    }

    private static List<Scenario> twoLost(World world) {
        List<Scenario> parts = payments(world, 400);
        parts.addFirst(TwoLost.play(world));
        return parts;
    }

    private static Shape five(Timeline time) {
        return Shape.small(time).withNodes(time.any(List.of(5, 5, 6)), 0).withReplicas(5, 5);
    }

    private static Shape oneShard(Timeline time) {
        return five(time).withNodes(5, 0).withShards(1, 1);
    }
}
