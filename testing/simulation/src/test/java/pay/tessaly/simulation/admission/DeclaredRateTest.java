package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/** A declared rate covers every kind of request, from every node. The gateway itself refuses nothing. */
class DeclaredRateTest {
    private static final int COUNTED_S = 30;

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, new Shape(5, 0, 1, 10, 1, 1 << 20, 86_400_000, 0));
    private final Shop shop = new Shop(world);
    private int requests;
    private int readsOfFeed;

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 10, 40})
    void readsOfTheFeedFitIntoIt(int perS) {
        fill(perS);
        count(perS);

        assertThat(requests).isBetween(perS * COUNTED_S * 4 / 5, perS * (COUNTED_S + 1));
        assertThat(readsOfFeed).isBetween(COUNTED_S / 3, requests / 4);
    }

    @Test
    void bothSidesOfAPartitionShareIt() {
        fill(40);
        Set<Machine> few = Set.copyOf(world.machines().subList(0, 2));
        Set<Machine> most = Set.copyOf(world.machines().subList(2, 5));
        var _ = world.wires().add(new Wires.Trouble(few, most, 1, 0, false));
        var _ = world.wires().add(new Wires.Trouble(most, few, 1, 0, false));
        shop.sell(100, 8000);
        count(100);

        assertThat(requests).isBetween(20 * COUNTED_S, 40 * (COUNTED_S + 1));
    }

    private void fill(int perS) {
        world.found();
        world.client().await("PUT", "/v1/gateways/gateway-1", "{\"rate\": %d}".formatted(perS));
        time.passMs(2000);
        shop.sell(perS, 10_000);
    }

    private void count(int checkoutsPerS) {
        world.gateway().intercept(request -> {
            requests++;
            readsOfFeed += request.target().startsWith("/v1/settlements") ? 1 : 0;
            return null;
        });
        shop.sell(checkoutsPerS, 1000L * COUNTED_S);
    }
}
