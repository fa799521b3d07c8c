package pay.tessaly.simulation.script;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Measures the time that a healthy cluster adds to a checkout, with a round trip of 30 ms between its nodes. */
public final class FarApart implements Scenario {
    private static final long ONE_WAY_MS = 15;
    private static final long GATEWAY_MS = 200;
    private static final int CHECKOUTS = 1500;
    private static final int CHECKOUTS_PER_S = 300;

    private final World world;
    private final Timeline time;
    private final List<Long> addedMs = new ArrayList<>();

    public FarApart(World world) {
        this.world = world;
        time = world.time();
    }

    @Override
    public void inspect() {
        world.wires().setDistance((from, to) -> from == to ? 0 : ONE_WAY_MS);
        world.gateway()
                .setWeather(Weather.parse("{\"latency_ms\": {\"p50\": %d, \"p99\": %<d}}".formatted(GATEWAY_MS)));
        time.passMs(10_000);
        for (int number = 0; number < CHECKOUTS; number++) {
            String path = "/v1/checkouts/far-" + number + "?wait=5";
            time.afterUs(time.random().nextLong(1_000_000L * CHECKOUTS / CHECKOUTS_PER_S), () -> submit(path));
        }
        Violation.unless(time.passUntil(() -> addedMs.size() == CHECKOUTS, 20_000), "some checkouts got no answer");
        addedMs.sort(null);
        time.count("ms added at p50, summed over the seeds", addedMs.get(CHECKOUTS / 2));
        time.count("ms added at p99, summed over the seeds", addedMs.get(CHECKOUTS * 99 / 100));
    }

    private void submit(String path) {
        world.client().call("PUT", path, EarlyCaptureCalls.ORDER.formatted("tok", 900), reply -> {
            Violation.unless(reply.text("status").equals("completed"), "a checkout didn't complete: %s", reply);
            addedMs.add((reply.receivedUs() - reply.sentUs()) / 1000 - 2 * GATEWAY_MS);
        });
    }
}
