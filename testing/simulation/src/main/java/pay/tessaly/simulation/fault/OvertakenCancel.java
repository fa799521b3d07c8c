package pay.tessaly.simulation.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * A node forwards the cancel of a checkout that doesn't exist yet, and that packet is held up. The node sends it again, and the
 * leader turns that copy down. The first arrives once the checkout exists. The client must not have been told that it had no effect.
 */
public record OvertakenCancel(World world) implements Scenario {
    private static final int CHECKOUT_SHARD = 1;
    private static final String PATH = "/v1/checkouts/late";
    private static final String HOLD = """
            {"shopper": "ann", "currency": "GBP", "payment_method": "tok_ok", "capture": "manual",
             "legs": [{"seller": "s1", "amount": 100}]}""";

    @Override
    public void inspect() {
        Timeline time = world.time();
        Violation.unless(time.passUntil(world::areLeadersInPlace, 30_000), "the leaders don't settle");
        Machine leader = time.any(world.machines().stream()
                .filter(each -> each.leads(CHECKOUT_SHARD))
                .toList());
        Machine asked = time.any(
                world.machines().stream().filter(each -> each != leader).toList());

        List<byte[]> held = new ArrayList<>();
        List<Reply> answer = new ArrayList<>();
        world.wires().censorWith((from, to, packet) -> {
            if (from == asked && to == leader) {
                held.add(packet);
            }
            return packet;
        });
        Runnable mend = world.wires().add(new Wires.Trouble(Set.of(asked), Set.of(leader), 1, 0, false));
        world.client().call(asked, "POST", PATH + "/cancel", "", answer::add);
        time.passMs(time.between(30, 100));
        mend.run();
        world.wires().censorWith((_, _, packet) -> packet);
        Violation.unless(time.passUntil(() -> !answer.isEmpty(), 30_000), "the cancel got no answer");

        Reply saved = world.client().await("PUT", PATH, HOLD);
        Violation.unless(saved.isSuccess(), "the checkout was refused: %s", saved);
        held.forEach(packet -> leader.receive(asked, packet));
        time.passMs(10_000);

        if (world.client().get(PATH).has("reason")) {
            time.count("checkouts that a held-up cancel ended", 1);
            Violation.unless(answer.getFirst().isRetriable(), "a cancel took effect after %s", answer.getFirst());
        }
    }
}
