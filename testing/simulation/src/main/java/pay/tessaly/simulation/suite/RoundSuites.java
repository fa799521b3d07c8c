package pay.tessaly.simulation.suite;

import static pay.tessaly.simulation.suite.Suites.payments;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.consensus.RoundTrips;
import pay.tessaly.simulation.fault.Ambush;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.script.RaftCloseCalls;
import pay.tessaly.simulation.script.RoundCloseCalls;
import pay.tessaly.simulation.suite.Suites.Listed;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** The suites about a leader's rounds: how long they take, and what happens while they overlap. */
final class RoundSuites {
    private RoundSuites() {}

    static Stream<Listed> all() {
        return Stream.of(
                new Listed(new Suite("far-rounds", RoundSuites::brief, world -> List.of(new RoundTrips(world, 0))), 2),
                new Listed(
                        new Suite("far-slow-leader", RoundSuites::brief, world -> List.of(new RoundTrips(world, 60))),
                        2),
                new Listed(
                        new Suite("far-faults", time -> oneShard(time).withFaultyMs(6000), RoundSuites::farFaults), 20),
                new Listed(
                        new Suite(
                                "round-close-calls",
                                RoundSuites::brief,
                                world -> List.of(new RoundCloseCalls(world), new ReplicasAgree(world))),
                        15),
                new Listed(
                        new Suite(
                                "raft-close-calls",
                                RoundSuites::brief,
                                world -> List.of(new RaftCloseCalls(world), new ReplicasAgree(world))),
                        15));
    }

    private static Shape oneShard(Timeline time) {
        return Shape.small(time).withNodes(3, 0).withShards(1, 1);
    }

    private static Shape brief(Timeline time) {
        return oneShard(time).withLogSegmentBytes(1 << 20).withFaultyMs(2000);
    }

    static List<Scenario> farFaults(World world) {
        Timeline time = world.time();
        if (time.chance(0.5)) {
            world.wires().keepOrder();
        }
        RoundTrips.moveApart(world, time.between(6, 40));
        return payments(world, 30, time.chance(0.5) ? new Faults(world) : new Ambush(world));
    }
}
