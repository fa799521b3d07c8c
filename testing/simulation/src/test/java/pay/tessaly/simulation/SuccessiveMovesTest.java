package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.scale.Rest;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Two replicas of a shard that move one after the other must not pass for a majority that has restarted. */
class SuccessiveMovesTest {
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s", "amount": 5}]}""";

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theyHoldNoPaymentUntilTheFeedIsCompared(long seed) {
        Timeline time = new Timeline(seed, null);
        World world = new World(time, Shape.small(time).withNodes(3, 0).withShards(8, 1));
        world.found();
        world.endFaultyTime();
        List<Machine> first = world.machines();
        sell(world, "before");
        first.forEach(_ -> world.addMachine().start());
        world.gateway()
                .intercept(request -> request.target().startsWith("/v1/settlements") ? Response.NO_ANSWER : null);
        first.forEach(machine -> world.client().await("PUT", "/v1/cluster/nodes/" + machine + "/drain", ""));
        time.passMs(1000);
        Rest.await(world);

        sell(world, "after");
    }

    private static void sell(World world, String prefix) {
        for (int order = 0; order < 40; order++) {
            Reply reply = world.client().await("PUT", "/v1/checkouts/" + prefix + order, ORDER);
            assertThat(reply.isSuccess()).isTrue();
        }
    }
}
