package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.DamageCounts;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.simulation.LedBy;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Every suite fails on such a command, so the way out of it is tested here. */
class UnenclosedCommandTest {
    @Test
    void replicasFetchAnEvictedCheckoutThatACommandDidNotBring() {
        Timeline time = new Timeline(1, null);
        World world = new World(time, EvictionStories.shape(time));
        world.found();
        List<Runnable> cancels = new ArrayList<>();
        for (Machine machine : world.machines()) {
            machine.kill();
            machine.wrapStateMachines(factory -> (reactor, shard, history) -> {
                StateMachine real = factory.create(reactor, shard, history);
                return new LedBy(real, leader -> {
                    if (shard.kind().equals(ShardKinds.CHECKOUT)) {
                        var cancel = new CheckoutCommand.Signal("old-0", CheckoutCommand.Action.CANCEL);
                        cancels.add(() -> reactor.loop().execute(() -> leader.ifLeading(() -> leader.propose(cancel))));
                    }
                    return real.lead(leader);
                });
            });
            machine.start();
        }
        Enabling.atOnce(world).keepNothingLocal();
        EvictedOrders orders = new EvictedOrders(world);
        orders.sellNew(40);
        orders.awaitEviction();
        orders.rest();

        cancels.forEach(Runnable::run);

        orders.await(
                () -> world.machines().stream()
                        .allMatch(machine -> machine.node().damage().repaired(DamageCounts.Part.HISTORY) > 0),
                "each replica's repair");
        assertThat(world.client().get("/v1/checkouts/old-0").path("status").asString())
                .isEqualTo("completed");
        orders.useAll();
        new ReplicasAgree(world).inspect();
    }
}
