package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.script.EarlyCaptureCalls;
import pay.tessaly.simulation.script.FarApart;
import pay.tessaly.simulation.script.HandedOverAtUpgrade;
import pay.tessaly.simulation.script.LostAcknowledgement;
import pay.tessaly.simulation.script.UnacknowledgedAtUpgrade;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;

/** Close calls in the steps of a checkout that run ahead of a commit. */
final class OverlapSuites {
    private OverlapSuites() {}

    static Stream<Suites.Listed> all() {
        return Stream.of(
                new Suites.Listed(
                        new Suite(
                                "early-captures",
                                OverlapSuites::shape,
                                world -> List.of(new EarlyCaptureCalls(world), new ReplicasAgree(world))),
                        24),
                new Suites.Listed(
                        new Suite(
                                "inherited-outbox",
                                LostAcknowledgement::shape,
                                world -> List.of(new UnacknowledgedAtUpgrade(world)),
                                FeatureLevel.V0_3),
                        4),
                new Suites.Listed(
                        new Suite(
                                "inherited-handover",
                                LostAcknowledgement::shape,
                                world -> List.of(new HandedOverAtUpgrade(world)),
                                FeatureLevel.V0_3),
                        3),
                new Suites.Listed(
                        new Suite(
                                "lost-acknowledgement",
                                LostAcknowledgement::shape,
                                world -> List.of(new LostAcknowledgement(world))),
                        4),
                new Suites.Listed(
                        new Suite(
                                "far-apart",
                                time -> shape(time).withShards(3, 3).withLogSegmentBytes(1 << 20),
                                world -> List.of(new FarApart(world))),
                        1));
    }

    private static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(3, 0)
                .withShards(1, 2)
                .withKeyTtlMs(86_400_000)
                .withFaultyMs(1);
    }
}
