package pay.tessaly.simulation.suite;

import static pay.tessaly.simulation.suite.Suites.payments;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.consensus.AgedCalls;
import pay.tessaly.simulation.consensus.DeadPeer;
import pay.tessaly.simulation.consensus.FalseAlarms;
import pay.tessaly.simulation.consensus.OneFailing;
import pay.tessaly.simulation.consensus.Overload;
import pay.tessaly.simulation.consensus.ProofAfterLease;
import pay.tessaly.simulation.consensus.SlowDisks;
import pay.tessaly.simulation.consensus.TwoLost;
import pay.tessaly.simulation.consensus.WarmingUp;
import pay.tessaly.simulation.fault.LeaderBugs;
import pay.tessaly.simulation.fault.Namesakes;
import pay.tessaly.simulation.script.Absences;
import pay.tessaly.simulation.script.CloseCalls;
import pay.tessaly.simulation.script.CopiedFolders;
import pay.tessaly.simulation.script.CutMoves;
import pay.tessaly.simulation.script.MovedOldDisks;
import pay.tessaly.simulation.script.OldDisks;
import pay.tessaly.simulation.split.SplitInALease;
import pay.tessaly.simulation.suite.Suites.Listed;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** The suites of this package. */
public final class ConsensusSuites {
    private ConsensusSuites() {}

    public static Stream<Listed> all() {
        return Stream.of(
                new Listed(
                        new Suite(
                                "slow-disks",
                                time -> Shape.small(time)
                                        .withLogSegmentBytes(1 << 20)
                                        .withFaultyMs(5000),
                                world -> payments(world, 300, new SlowDisks(world))),
                        15),
                new Listed(
                        new Suite("overload", Overload::shape, world -> payments(world, 50, new Overload(world))), 3),
                new Listed(
                        new Suite("leader-bugs", Shape::small, world -> payments(world, 150, new LeaderBugs(world))),
                        20),
                new Listed(
                        new Suite(
                                "false-alarms",
                                FalseAlarms::shape,
                                world -> payments(world, 400, new FalseAlarms(world))),
                        12),
                new Listed(
                        new Suite(
                                "close-calls-0.4",
                                time -> oneShard(threeNodes(time)),
                                world -> List.of(new CloseCalls(world), new ReplicasAgree(world)),
                                FeatureLevel.V0_4),
                        20),
                new Listed(
                        new Suite("aged-calls", AgedCalls::shape, world -> payments(world, 150, new AgedCalls(world))),
                        4),
                onThreeNodes("proof-after-lease", ProofAfterLease::new, 4),
                onThreeNodes("warming-up", WarmingUp::new, 2),
                onThreeNodes("split-in-a-lease", SplitInALease::new, 6),
                new Listed(
                        new Suite(
                                "namesakes",
                                time -> Shape.small(time).withFaultyMs(20_000),
                                world -> payments(world, 300, new Namesakes(world))),
                        30),
                new Listed(new Suite("dead-peer", ConsensusSuites::threeNodes, ConsensusSuites::deadPeer), 20),
                new Listed(
                        new Suite(
                                "forced-loss",
                                ConsensusSuites::threeNodes,
                                world -> List.of(DeadPeer.playWithLoss(world), new ReplicasAgree(world))),
                        5),
                new Listed(
                        new Suite(
                                "absences",
                                time -> oneShard(threeNodes(time)),
                                world -> List.of(new Absences(world), new ReplicasAgree(world))),
                        30),
                onThreeNodes("old-disks", OldDisks::new, 10),
                onThreeNodes("moved-old-disks", MovedOldDisks::new, 3),
                new Listed(
                        new Suite(
                                "five-old-disks",
                                time -> oneShard(TwoLost.shape(time)),
                                world -> List.of(new OldDisks(world))),
                        5),
                onThreeNodes("copies", CopiedFolders::new, 12),
                new Listed(
                        new Suite(
                                "five-copies",
                                time -> oneShard(TwoLost.shape(time)),
                                world -> List.of(new CopiedFolders(world))),
                        6),
                new Listed(new Suite("one-failing", ConsensusSuites::threeNodes, ConsensusSuites::oneFailing), 20),
                new Listed(new Suite("five-one-failing", TwoLost::shape, ConsensusSuites::oneFailing), 10),
                new Listed(new Suite("cut-moves", time -> oneShard(threeNodes(time)), ConsensusSuites::cutMoves), 20),
                new Listed(
                        new Suite("five-cut-moves", time -> oneShard(TwoLost.shape(time)), ConsensusSuites::cutMoves),
                        10));
    }

    private static Listed onThreeNodes(String name, Function<World, Scenario> story, int quickSeeds) {
        return new Listed(
                new Suite(name, time -> oneShard(threeNodes(time)), world -> List.of(story.apply(world))), quickSeeds);
    }

    private static Shape threeNodes(Timeline time) {
        return Shape.small(time).withNodes(3, 0).withKeyTtlMs(86_400_000).withFaultyMs(1000);
    }

    private static Shape oneShard(Shape shape) {
        return shape.withShards(1, 1).withLogSegmentBytes(1 << 20);
    }

    private static List<Scenario> oneFailing(World world) {
        List<Scenario> parts = payments(world, 400);
        parts.addFirst(OneFailing.play(world));
        return parts;
    }

    private static List<Scenario> cutMoves(World world) {
        return List.of(new CutMoves(world), new ReplicasAgree(world));
    }

    private static List<Scenario> deadPeer(World world) {
        List<Scenario> parts = payments(world, 400);
        parts.addFirst(DeadPeer.play(world));
        return parts;
    }
}
