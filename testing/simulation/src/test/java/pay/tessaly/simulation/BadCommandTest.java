package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** The directory is sent a setting that no placement can hold. */
class BadCommandTest {
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_ok", "legs": [{"seller": "s", "amount": 5}]}""";

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    @BeforeEach
    void sendIt() {
        world.found();
        Reactor reactor = world.machine("n0").node().reactors().getFirst();
        var command = new DirectoryCommand.Configure(1, "split/1", "nonsense");
        reactor.loop().execute(() -> reactor.router().write(Shard.DIRECTORY_ID, command, _ -> {}));
        time.passMs(10_000);
    }

    @Test
    void theOtherShardsGoOn() {
        assertThat(sell("before")).isEqualTo("completed");

        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        time.passMs(10_000);
        assertThat(sell("after")).isEqualTo("completed");
    }

    @Test
    void theShardGoesOn() {
        assertThat(world.machines()).noneMatch(BadCommandTest::hasHalted);
        assertThat(world.machines()).anyMatch(machine -> machine.leads(Shard.DIRECTORY_ID));
    }

    private static boolean hasHalted(Machine machine) {
        return machine.node().view().replicas().get(Shard.DIRECTORY_ID).state() == ReplicaStatus.State.HALTED;
    }

    private String sell(String id) {
        return world.client()
                .await("PUT", "/v1/checkouts/" + id + "?wait=9", ORDER)
                .text("status");
    }
}
