package pay.tessaly.simulation.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * One node gets more orders for one shard at once than it has room for. What it refuses is never saved, reads are still
 * answered, and an order that was accepted before stays so, whatever its repeat is told.
 */
public record Flood(World world) implements Scenario {
    private static final int ORDERS = 900;

    /** A shard's leader gives it a whole reactor's pace once clients call it directly, and so has room for 2,100. */
    private static final int ORDERS_AT_THE_LEADER = 2400;

    private static final String ORDER = """
            {"shopper": "u1", "currency": "USD", "payment_method": "tok_1", "legs": [{"seller": "s1", "amount": 100}]}""";

    @Override
    public void inspect() {
        var placement = world.placement().orElseThrow();
        int shard = placement.owner(ShardKinds.CHECKOUT, "c0").id();
        String earlier = "/v1/checkouts/c0";
        String createdAt = world.client().await("PUT", earlier, ORDER).text("created_at");

        Machine machine = world.anyMachine();
        List<String> targets = IntStream.iterate(0, number -> number + 1)
                .filter(number ->
                        placement.owner(ShardKinds.CHECKOUT, "c" + number).id() == shard)
                .limit(machine.leads(shard) ? ORDERS_AT_THE_LEADER : ORDERS)
                .mapToObj(number -> "/v1/checkouts/c" + number)
                .toList();
        List<Reply> writes = new ArrayList<>();
        List<Reply> reads = new ArrayList<>();
        for (String target : targets.reversed()) {
            world.client().call(machine, "PUT", target, ORDER, writes::add);
            world.client().call(machine, "GET", earlier, "", reads::add);
        }
        Violation.unless(
                world.time().passUntil(() -> writes.size() + reads.size() == 2 * targets.size(), 60_000),
                "answers are missing");
        reads.forEach(read -> Violation.unless(read.isSuccess(), "a read failed in the flood: %s", read));
        List<Reply> refused =
                writes.stream().filter(reply -> reply.status() == 429).toList();
        Violation.unless(!refused.isEmpty(), "the flood was too small");
        world.time().count("orders refused in a flood", refused.size());

        world.time().passMs(5000);
        for (Reply refusal : refused) {
            String target = refusal.request().target();
            Reply found = world.client().await("GET", target, "");
            Violation.unless(target.equals(earlier) || found.status() == 404, "refused, yet saved: %s", found);
        }
        Reply repeat = world.client().await("PUT", earlier, ORDER);
        Violation.unless(
                repeat.isSuccess() && repeat.text("created_at").equals(createdAt), "not the first order: %s", repeat);
    }
}
