package pay.tessaly.simulation.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A job sends one node more writes of one kind for one shard than it has room for. The node refuses the excess itself, and takes a
 * checkout and a cancel for that shard which come behind them.
 */
public record JobFloods(World world) implements Scenario {
    private static final int WRITES = 2500;
    private static final String SOLD = "/v1/checkouts/c0";

    @Override
    public void inspect() {
        var placement = world.placement().orElseThrow();
        int shard = placement.owner(ShardKinds.CHECKOUT, "c0").id();
        var neighbours = IntStream.iterate(1, number -> number + 1)
                .filter(number ->
                        placement.owner(ShardKinds.CHECKOUT, "c" + number).id() == shard)
                .mapToObj(number -> "/v1/checkouts/c" + number)
                .iterator();
        world.client().await("PUT", SOLD + "?wait=10", Shop.order(0, 1, ""));
        List<IntFunction<Shop.Call>> jobs = List.of(
                i -> new Shop.Call("PUT", SOLD + "/refunds/r" + i, "{\"seller\": \"s0\", \"amount\": 5000}"),
                i -> new Shop.Call("PUT", SOLD + "/full-refunds/f" + i, "{\"seller\": \"s1\"}"),
                i -> new Shop.Call("PUT", "/v1/sellers/s0/payouts/p" + i, "{\"currency\": \"USD\", \"amount\": 5000}"),
                _ -> new Shop.Call("POST", SOLD + "/legs/s0/cancel", ""),
                _ -> new Shop.Call("POST", SOLD + "/resume", ""));
        for (IntFunction<Shop.Call> job : jobs) {
            String hold = neighbours.next();
            world.client()
                    .await("PUT", hold + "?wait=10&until=authorized", Shop.order(0, 1, "\"capture\": \"manual\","));
            flood(
                    job,
                    List.of(
                            new Shop.Call("PUT", neighbours.next(), Shop.order(0, 1, "")),
                            new Shop.Call("POST", hold + "/cancel", "")));
            world.time().passMs(10_000);
        }
    }

    private void flood(IntFunction<Shop.Call> job, List<Shop.Call> behind) {
        // A leader that is called directly gives its shard a whole reactor's pace, and so has room for the flood.
        var placement = world.placement().orElseThrow();
        Machine machine = world.machines().stream()
                .filter(each ->
                        !each.leads(placement.owner(ShardKinds.LEDGER, "s0").id()))
                .findFirst()
                .orElseThrow();
        List<Reply> ofJob = new ArrayList<>();
        List<Reply> ofOthers = new ArrayList<>();
        IntStream.range(0, WRITES).mapToObj(job).forEach(call -> send(machine, call, ofJob));
        behind.forEach(call -> send(machine, call, ofOthers));
        Violation.unless(
                world.time().passUntil(() -> ofJob.size() + ofOthers.size() == WRITES + behind.size(), 60_000),
                "answers are missing");
        Violation.unless(
                ofJob.stream()
                        .anyMatch(reply ->
                                reply.status() == 429 && reply.body().toString().contains(Answer.AT_CAPACITY)),
                "the node passed on the whole flood of %s",
                job.apply(0));
        ofOthers.forEach(reply -> Violation.unless(reply.isSuccess(), "behind a flood of %s: %s", job.apply(0), reply));
    }

    private void send(Machine machine, Shop.Call call, List<Reply> replies) {
        world.client().call(machine, call.method(), call.target(), call.json(), replies::add);
    }
}
