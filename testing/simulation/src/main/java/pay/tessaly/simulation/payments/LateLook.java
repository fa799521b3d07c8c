package pay.tessaly.simulation.payments;

import static java.util.Objects.requireNonNull;

import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * The gateway is slow to answer the last read of a challenge. Meanwhile the checkout is canceled and goes into the history,
 * and then its shard moves away or its record is damaged. The answer must stop no node.
 */
public final class LateLook implements Scenario {
    private static final int SHARD = 1;
    private static final String PATH = "/v1/checkouts/slow";
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "%s", "legs": [{"seller": "a", "amount": 5}],
             "three_d_secure": {"return_url": "shop://back", "timeout_s": %d}}""";

    private final World world;
    private final Timeline time;
    private boolean isAsked;

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(4, 0)
                .withShards(1, 1)
                .withLogSegmentBytes(200)
                .withFaultyMs(1);
    }

    public LateLook(World world) {
        this.world = world;
        time = world.time();
    }

    @Override
    public void inspect() {
        setLatency(1);
        time.passMs(3000);
        Shard shard = world.placement().orElseThrow().shard(SHARD);
        Machine leader = world.machine(shard.node(shard.preferred()));
        world.client().await("PUT", "/v1/checkouts/patient?wait=5", ORDER.formatted("tok_3ds", 600));
        world.client().await("PUT", PATH + "?wait=5", ORDER.formatted("tok_3ds", 1));
        long deadlineMs = time.nowMs() + 900;
        world.gateway().onCall((_, request) -> {
            if (!isAsked && time.nowMs() > deadlineMs && request.target().startsWith("/v1/operations/")) {
                isAsked = true;
                setLatency(4800);
            }
        });
        Violation.unless(time.passUntil(() -> isAsked, 10_000), "the challenge was never read");
        time.passMs(20);
        setLatency(1);
        world.client().await("POST", PATH + "/cancel?wait=5", "");
        for (int sale = 0; sale < 40; sale++) {
            String path = "/v1/checkouts/later" + sale;
            time.afterMs(1 + 20L * sale, () -> world.client().insist("PUT", path, ORDER.formatted("tok", 1), _ -> {}));
        }
        time.passMs(900);
        if (time.chance(0.5)) {
            world.client().await("PUT", "/v1/cluster/nodes/" + leader.name() + "/drain", "");
        } else {
            ShardHistory.Item record = requireNonNull(
                    requireNonNull(leader.inspect(SHARD)).history().find("slow"));
            if (leader.disk().damage("shards/" + SHARD + "/history", record.position() + 8, new byte[] {1, 2, 3})) {
                time.count("damaged records", 1);
            }
        }
        time.passMs(8000);
        String status = world.client().get(PATH).path("status").asString();
        Violation.unless(status.equals("compensated"), "the checkout is %s", status);
    }

    private void setLatency(int ms) {
        world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": %d, \"p99\": %<d}}".formatted(ms)));
    }
}
