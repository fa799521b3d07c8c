package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.simulation.check.Fence;

class FenceTest extends DoubtWorld {
    @Test
    void theLeaderOfAnotherShardMayNotSearchForJustAnySettledOperation() {
        world.client().await("PUT", "/v1/cluster/checkout-shards", "{\"count\": 4}");
        time.passMs(60_000);
        new Fence(world);
        Placement placement = world.placement().orElseThrow();
        int owner = placement.owner(ShardKinds.CHECKOUT, "sale").id();
        Machine stranger = world.machines().stream()
                .filter(machine -> !machine.leads(owner)
                        && placement.shards(ShardKinds.CHECKOUT).stream().anyMatch(shard -> machine.leads(shard.id())))
                .findFirst()
                .orElseThrow();
        String cluster = placement.clusterName();
        Request search = Request.get("/v1/operations?reference=" + cluster + ":c:sale:a:1", Headers.NONE);

        assertThatThrownBy(() -> {
                    world.gateway().watchingStarts(stranger, (_, _, _) -> {}).send(search, 1000, _ -> {});
                    time.passMs(1);
                })
                .hasMessageContaining("after it was deposed");
    }
}
