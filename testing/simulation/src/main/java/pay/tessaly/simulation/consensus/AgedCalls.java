package pay.tessaly.simulation.consensus;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/**
 * The gateway runs some calls, and then answers nothing until it has forgotten their keys. Meanwhile the shard stays busy, or every node stands still. Just as the
 * gateway is back, the leader crashes. A successor that took those calls for young would make them twice.
 */
public final class AgedCalls implements Scenario {
    private static final int SHARD = 1;
    private static final long KEY_TTL_MS = 40_000;
    private static final long CALM_MS = 3000;

    private final World world;
    private final List<Runnable> thaws = new ArrayList<>();

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withShards(1, 1)
                .withLogSegmentBytes(1 << 20)
                .withKeyTtlMs(KEY_TTL_MS)
                .withFaultyMs(KEY_TTL_MS + 3 * CALM_MS);
    }

    public AgedCalls(World world) {
        this.world = world;
        Timeline time = world.time();
        setWeather("{\"latency_ms\": {\"p50\": 400, \"p99\": 800}}");
        time.afterMs(CALM_MS, () -> setWeather("{\"drop_response\": 1, \"lose_callback\": 1}"));
        time.afterMs(CALM_MS + 500, () -> setWeather("{\"silent\": true, \"lose_callback\": 1}"));
        if (time.chance(0.5)) {
            time.afterMs(CALM_MS + 500, () -> world.machines().forEach(machine -> thaws.add(machine.freeze())));
        }
        time.repeat(
                100, world::isFaulty, () -> world.client().call("PUT", "/v1/checkouts/busy", Probe.CHECKOUT, _ -> {}));
    }

    private void setWeather(String json) {
        world.gateway().setWeather(Weather.parse(json));
    }

    @Override
    public void heal() {
        thaws.forEach(Runnable::run);
        for (Machine machine : world.machines()) {
            if (machine.leads(SHARD)) {
                machine.kill();
                world.time().afterMs(CALM_MS, machine::start);
            }
        }
        setWeather("{}");
    }

    @Override
    public String unfinished() {
        return world.isReady() ? "" : "the crashed leader isn't back";
    }
}
