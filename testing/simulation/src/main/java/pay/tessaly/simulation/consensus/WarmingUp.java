package pay.tessaly.simulation.consensus;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.WarmUp;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A node restarts under a heavy load, and its rehearsal never ends by itself. It must leave the work to its peers, but only for a
 * while, and only while they can do it.
 */
public final class WarmingUp implements Scenario {
    private static final int SHARD = 1;

    /** Time to catch up, and for the latest hand-back. */
    private static final long RETURN_MS = 12_000;

    private static final long START_MS = 5000;

    /** Large and declined, since that fills the log with the least work. */
    private static final String ORDER = IntStream.range(0, 50)
            .mapToObj(leg -> "{\"seller\": \"%064d\", \"amount\": 100}".formatted(leg))
            .collect(Collectors.joining(
                    ",",
                    "{\"shopper\": \"u\", \"currency\": \"USD\", \"payment_method\": \"tok_decline\", \"legs\": [",
                    "]}"));

    private final World world;
    private final Timeline time;
    private boolean isSelling = true;
    private int orders;

    public WarmingUp(World world) {
        this.world = world;
        time = world.time();
    }

    @Override
    public void inspect() {
        world.gateway().setWeather(Weather.INSTANT);
        Shard shard = world.placement().orElseThrow().shard(SHARD);
        Machine cold = world.machine(shard.node(shard.preferred()));
        List<Machine> peers =
                world.machines().stream().filter(each -> each != cold).toList();
        cold.kill();
        sellAt(peers.getFirst());
        time.passMs(1000);
        WarmUp warmUp = start(cold);
        time.passMs(RETURN_MS);
        Violation.unless(!cold.leads(SHARD) && warmUp.isUnderWay(), "a cold node was given its leaders");
        Violation.unless(cold.node().whyNotReady().contains("warming"), "a cold node asks for clients");

        if (time.seed() % 2 == 0) {
            Violation.unless(
                    time.passUntil(() -> world.isReady() && !warmUp.isUnderWay(), WarmUp.MAX_HOLD_MS + START_MS),
                    "a node stays out for as long as it rehearses");
        } else {
            peers.forEach(Machine::kill);
            peers.forEach(WarmingUp::start);
            time.passMs(START_MS);
            Violation.unless(
                    world.machines().stream()
                            .anyMatch(each -> each.leads(SHARD)
                                    && each.node().whyNotReady().isEmpty()),
                    "nodes that are all cold wait for each other: %s",
                    world);
        }
        isSelling = false;
    }

    private static WarmUp start(Machine machine) {
        machine.start();
        return machine.node().beginWarmUp();
    }

    private void sellAt(Machine machine) {
        if (isSelling) {
            world.client().call(machine, "PUT", "/v1/checkouts/c" + orders++, ORDER, _ -> {});
            time.afterMs(3, () -> sellAt(machine));
        }
    }
}
