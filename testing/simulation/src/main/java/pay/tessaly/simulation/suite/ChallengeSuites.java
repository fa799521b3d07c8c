package pay.tessaly.simulation.suite;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.simulation.admission.WaitingCrowd;
import pay.tessaly.simulation.backup.RestoredChallenges;
import pay.tessaly.simulation.check.Fence;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.fault.Fault;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.payments.ChallengedShoppers;
import pay.tessaly.simulation.payments.LateLook;
import pay.tessaly.simulation.split.Splitter;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** 3-D Secure. */
final class ChallengeSuites {
    /** Who was late is judged by the true time, so no clock jumps. */
    private static final List<Fault> FAULTS = Arrays.stream(Fault.values())
            .filter(fault -> fault != Fault.CLOCK_JUMP)
            .toList();

    private ChallengeSuites() {}

    static Stream<Suites.Listed> all() {
        return Stream.of(
                new Suites.Listed(new Suite("challenges", Shape::small, ChallengeSuites::underFaults), 20),
                new Suites.Listed(new Suite("late-look", LateLook::shape, world -> List.of(new LateLook(world))), 8),
                new Suites.Listed(
                        new Suite(
                                "split-challenges",
                                Shape::small,
                                world -> Stream.concat(underFaults(world).stream(), Stream.of(Splitter.atRandom(world)))
                                        .toList()),
                        4),
                new Suites.Listed(
                        new Suite("waiting-crowd", ChallengeSuites::calm, world -> List.of(new WaitingCrowd(world))),
                        1),
                new Suites.Listed(
                        new Suite(
                                "restored-challenges",
                                ChallengeSuites::calm,
                                world -> List.of(new RestoredChallenges(world))),
                        2));
    }

    private static List<Scenario> underFaults(World world) {
        return List.of(
                new Faults(world, FAULTS), new ChallengedShoppers(world), new Fence(world), new ReplicasAgree(world));
    }

    private static Shape calm(Timeline time) {
        return Shape.small(time).withShards(1, 1).withLogSegmentBytes(200_000).withFaultyMs(1);
    }
}
