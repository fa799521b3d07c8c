package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class StartingNodeTest {
    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));
    private final List<Integer> statuses = new ArrayList<>();

    @Test
    void neverCallsAGoodKeyWrong() {
        world.found();
        String key = world.client()
                .await("POST", "/v1/keys", "{\"name\": \"shop\", \"scope\": \"read-only\"}")
                .text("key");
        Machine replaced = world.machine("n2");
        replaced.wipe();
        replaced.start();
        for (int call = 0; call < 2000; call++) {
            world.client().callWithKey(key, replaced, "GET", "/v1/intake", "", reply -> statuses.add(reply.status()));
            time.passMs(2);
        }
        assertThat(statuses).containsOnly(503, 200);
    }

    @Test
    void refusesAWrongKeyForInitAtOnce() {
        Machine machine = world.addMachine();
        machine.start();
        world.client()
                .callWithKey("wrong", machine, "POST", "/v1/cluster/init", "{}", reply -> statuses.add(reply.status()));
        time.passMs(1000);
        assertThat(statuses).containsExactly(401);
    }
}
