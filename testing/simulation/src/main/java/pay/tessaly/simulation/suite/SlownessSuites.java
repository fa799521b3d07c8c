package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.slow.NoSlowNode;
import pay.tessaly.simulation.slow.SlowFollower;
import pay.tessaly.simulation.slow.SlowNode;
import pay.tessaly.simulation.suite.Suites.Listed;

/** Slow nodes. */
public final class SlownessSuites {
    private SlownessSuites() {}

    public static Stream<Listed> all() {
        return Stream.of(
                new Listed(
                        new Suite(
                                "slow-node",
                                SlowNode::shape,
                                world -> List.of(new SlowNode(world), new ReplicasAgree(world))),
                        4),
                new Listed(
                        new Suite(
                                "slow-follower",
                                SlowFollower::shape,
                                world -> List.of(new SlowFollower(world), new ReplicasAgree(world))),
                        3),
                new Listed(new Suite("no-slow-node", NoSlowNode::shape, world -> List.of(new NoSlowNode(world))), 12));
    }
}
