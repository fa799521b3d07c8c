package pay.tessaly.simulation.split;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * The gateway makes holds for keys that were given up, 20 and 40 minutes later, and tells nobody. Meanwhile the shard splits and
 * every node crashes. Each hold is voided, once, by the time that twice as long has passed.
 */
public record LateHolds(World world) implements Scenario {
    private static final long MINUTE_MS = 60_000;
    private static final int ORDERS = 8;
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s", "amount": 500}]}""";

    public static Shape shape(Timeline time) {
        return Shape.small(time).withNodes(3, 0).withShards(1, 1).withFaultyMs(1);
    }

    @Override
    public void inspect() {
        Timeline time = world.time();
        orderWithHoldsAfter(20);
        orderWithHoldsAfter(40);
        time.passMs(time.between(16, 28) * MINUTE_MS);
        Splitter splitter = Splitter.onDemand(world);
        splitter.askFor(2);
        Violation.unless(time.passUntil(() -> splitter.unfinished().isEmpty(), MINUTE_MS), "the shard didn't split");
        time.passMs(time.between(1, 20) * MINUTE_MS);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        time.passMs(64 * MINUTE_MS - time.nowMs());
    }

    private void orderWithHoldsAfter(int minutes) {
        world.gateway().control("PUT", "/sim/breaches", "{\"error_completes_ms\": " + minutes * MINUTE_MS + '}');
        for (int number = 0; number < ORDERS; number++) {
            world.gateway().setWeather(Weather.parse("{\"error_500_before\": 1}"));
            world.client().await("PUT", "/v1/checkouts/c" + minutes + '-' + number, ORDER);
            world.time().passMs(50);
            world.gateway().setWeather(Weather.INSTANT);
        }
    }

    @Override
    public void audit() {
        List<OperationRecord> all = world.gateway().operations();
        Set<String> captured = all.stream()
                .filter(each -> each.type() == OperationType.CAPTURE)
                .map(each -> String.valueOf(each.parent()))
                .collect(Collectors.toSet());
        List<String> spare = all.stream()
                .filter(each -> each.type() == OperationType.AUTHORIZATION && !captured.contains(each.id()))
                .map(OperationRecord::id)
                .sorted()
                .toList();
        List<String> voided = all.stream()
                .filter(each -> each.type() == OperationType.VOID)
                .map(each -> String.valueOf(each.parent()))
                .sorted()
                .toList();
        Violation.unless(spare.size() > ORDERS, "only %d holds came late", spare.size());
        Violation.unless(voided.equals(spare), "%d holds came late, and %d voids", spare.size(), voided.size());
    }
}
