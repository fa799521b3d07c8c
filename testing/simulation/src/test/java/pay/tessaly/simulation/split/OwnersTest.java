package pay.tessaly.simulation.split;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.client.Owners;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class OwnersTest {
    @Test
    void aClientFindsEachCheckoutsLeaderAfterSplits() {
        var world =
                new World(new Timeline(1, null), new Shape(5, 0, 1, 2, 2, 20_000, 86_400_000, 0), FeatureLevel.LATEST);
        world.found();
        world.endFaultyTime();
        Splitter splitter = Splitter.onDemand(world);
        splitter.askFor(5);
        assertThat(world.time().passUntil(() -> splitter.unfinished().isEmpty(), 120_000))
                .isTrue();
        world.time().passMs(60_000);

        var owners = new Owners();
        List<Machine> machines = world.machines();
        for (Machine machine : machines) {
            owners.learn(
                    machines.indexOf(machine),
                    world.client().await(() -> machine, "GET", Owners.PATH, "").body());
        }

        for (int number = 0; number < 500; number++) {
            String id = "order-" + number;
            int shard = world.placement()
                    .orElseThrow()
                    .owner(ShardKinds.CHECKOUT, id)
                    .id();
            int node = owners.of(
                    "/v1/checkouts/" + id + List.of("", "?wait=1", "/refunds/r").get(number % 3));
            assertThat(machines.get(node).leads(shard)).as(id).isTrue();
        }
        assertThat(owners.of("/v1/sellers/a/payouts/p")).isEqualTo(Owners.UNKNOWN);
    }
}
