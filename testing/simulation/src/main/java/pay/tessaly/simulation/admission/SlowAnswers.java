package pay.tessaly.simulation.admission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** A gateway suddenly gets slow, and loses nothing. Checkouts take its time and no more, and it gets hardly a request more than before. */
public final class SlowAnswers implements Scenario, CardGateway.Exchanges {
    private static final int CHECKOUTS_PER_S = 100;
    private static final long MOST_ADDED_MS = 150;

    private final World world;
    private final Timeline time;
    private final IdentityHashMap<Request, Long> firstCopiesMs = new IdentityHashMap<>();
    private final Map<String, Integer> copiesByKey = new HashMap<>();
    private final Map<String, Long> gatewayMsByCheckout = new HashMap<>();
    private final Map<String, Long> tookMsByCheckout = new HashMap<>();
    private long requests;

    public SlowAnswers(World world) {
        this.world = world;
        time = world.time();
    }

    @Override
    public void inspect() {
        setLatency(450, 2000);
        new Shop(world).sell(CHECKOUTS_PER_S, 10_000);
        time.passMs(10_000);
        world.gateway().onExchange(this);
        int times = time.any(List.of(1, 2));
        setLatency(1500L * times, 5000L * times);
        int count = CHECKOUTS_PER_S * time.any(List.of(5, 40));
        for (int i = 0; i < count; i++) {
            buy("slow" + i, time.nowMs());
            time.passMs(1000 / CHECKOUTS_PER_S);
        }
        time.passMs(60_000);

        List<Long> addedMs = new ArrayList<>();
        tookMsByCheckout.forEach((id, tookMs) -> addedMs.add(tookMs - gatewayMsByCheckout.getOrDefault(id, 0L)));
        addedMs.sort(null);
        Violation.unless(addedMs.size() == count, "only %s of %s checkouts completed", addedMs.size(), count);
        long p99Ms = addedMs.get(addedMs.size() * 99 / 100);
        time.count("ms added at p99", p99Ms);
        Violation.unless(p99Ms <= MOST_ADDED_MS, "the cluster added %s ms at p99", p99Ms);
        double repeats = (double) requests / copiesByKey.size() - 1;
        time.count("repeats in 10,000 calls", Math.round(10_000 * repeats));
        // In the first seconds, no answer has yet shown how slow the slowest are.
        boolean isOnlyOnset = count < 10 * CHECKOUTS_PER_S;
        Violation.unless(repeats <= (isOnlyOnset ? 0.1 : 0.01), "%s of the calls were repeated", repeats);
    }

    private void setLatency(long medianMs, long p99Ms) {
        world.gateway()
                .setWeather(Weather.parse("{\"lose_callback\": 1, \"latency_ms\": {\"p50\": %d, \"p99\": %d}}"
                        .formatted(medianMs, p99Ms)));
    }

    private void buy(String id, long sentMs) {
        world.client().call("PUT", "/v1/checkouts/" + id + "?wait=5", Shop.order(0, 1, ""), reply -> {
            if (reply.isSuccess() && reply.text("status").equals("completed")) {
                tookMsByCheckout.put(id, time.nowMs() - sentMs);
            } else if (reply.isSuccess()) {
                buy(id, sentMs);
            }
        });
    }

    @Override
    public void asked(Machine caller, Request request) {
        String key = request.headers().get("idempotency-key");
        requests += key != null || request.target().startsWith("/v1/operations") ? 1 : 0;
        if (key != null && copiesByKey.merge(key, 1, Integer::sum) == 1) {
            firstCopiesMs.put(request, time.nowMs());
        }
    }

    @Override
    public void answered(Machine caller, Request request, Response response) {
        Long askedMs = firstCopiesMs.remove(request);
        String key = request.headers().get("idempotency-key");
        if (askedMs != null && key != null && response.status() == 200) {
            gatewayMsByCheckout.merge(key.split(":", -1)[2], time.nowMs() - askedMs, Long::sum);
        }
    }
}
