package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Nodes that start wait for nothing that can't come. */
class StartingTest {
    private static final String INIT = "/v1/cluster/init";
    private static final String THREE = "{\"nodes\": 3}";

    private final Timeline time = new Timeline(1, null);

    @Test
    void initNamesANodeOfAnOlderReleaseAndWorksOnceThatIsUpgraded() {
        World world = new World(time, Shape.small(time), FeatureLevel.V0_3);
        IntStream.range(0, 3).forEach(_ -> world.addMachine());
        world.machines().subList(0, 2).forEach(Machine::upgrade);
        world.machines().forEach(Machine::start);
        List<Reply> replies = new ArrayList<>();
        for (int attempt = 0; attempt < 3; attempt++) {
            time.passMs(3000);
            world.client().call(world.machine("n0"), "POST", INIT, THREE, replies::add);
        }
        time.passMs(10_000);
        assertThat(replies.getLast().text("detail")).contains("n2 runs an older release");

        Machine old = world.machine("n2");
        old.kill();
        old.upgrade();
        old.start();
        assertThat(world.client().await("POST", INIT, THREE).isSuccess()).isTrue();
        assertThat(time.passUntil(world::isReady, 20_000)).isTrue();
    }

    @Test
    void aRestartBesideNodesThatGuessTheTimeTakesNoMinute() {
        World world = new World(time, Shape.small(time).withNodes(7, 0).withShards(1, 1));
        world.found();
        Shard shard = world.placement().orElseThrow().shard(1);
        List<Machine> left = IntStream.range(0, 3)
                .mapToObj(replicaId -> world.machine(shard.node(replicaId)))
                .toList();
        world.machines().forEach(Machine::kill);
        left.forEach(Machine::start);
        assertThat(time.passUntil(() -> left.stream().anyMatch(machine -> machine.leads(1)), 70_000))
                .isTrue();

        for (Machine machine : left.subList(0, 2)) {
            machine.kill();
            machine.start();
        }
        time.passMs(2000);
        assertThat(time.passUntil(() -> left.stream().anyMatch(machine -> machine.leads(1)), 10_000))
                .isTrue();
    }
}
