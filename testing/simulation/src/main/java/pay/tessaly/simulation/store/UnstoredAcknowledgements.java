package pay.tessaly.simulation.store;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A cluster is lost just after it has shown checkouts as completed, and before the ledger's acknowledgements are stored. Its
 * successor must show them as completed too. Posting again would repair them within milliseconds, so the posts are held back.
 */
public final class UnstoredAcknowledgements implements Scenario {
    private static final int ORDERS = 12;

    private final World world;

    public UnstoredAcknowledgements(World world) {
        this.world = world;
    }

    @Override
    public void inspect() {
        completeOrders();
        LostOrders.loseAllWithTheirUploads(world);

        var operator = new ArchiveOperator(world);
        ArchiveOperator.Restored restored = operator.takeOver(() -> {});
        List<Shard> ledgers = restored.copy().placement().shards(ShardKinds.LEDGER);
        world.wires().censorWith((_, _, packet) -> Censor.without(packet, message -> isWriteTo(ledgers, message)));
        operator.start(restored, 3);
        expectCompleted("before the promotion");

        world.wires().censorWith((_, _, packet) -> packet);
        operator.promote();
        expectCompleted("after the promotion");
    }

    private static boolean isWriteTo(List<Shard> shards, Message message) {
        return message.type() == Message.Type.WRITE && shards.stream().anyMatch(each -> each.id() == message.target());
    }

    private void completeOrders() {
        Enabling.atOnce(world);
        world.gateway().setWeather(Weather.INSTANT);
        world.store().delay(300, 300);
        List<Reply> shown = new ArrayList<>();
        for (int each = 0; each < ORDERS; each++) {
            world.client().insist("PUT", path(each) + "?wait=9", Probe.CHECKOUT, shown::add);
        }
        Violation.unless(
                world.time().passUntil(() -> shown.size() == ORDERS, 20_000)
                        && shown.stream().allMatch(UnstoredAcknowledgements::isCompleted),
                "a healthy cluster didn't complete the checkouts: %s",
                shown);
    }

    private void expectCompleted(String when) {
        for (int each = 0; each < ORDERS; each++) {
            Reply read = world.client().await("GET", path(each), "");
            Violation.unless(isCompleted(read), "a completed checkout is open again %s: %s", when, read);
        }
    }

    private static boolean isCompleted(Reply reply) {
        return reply.isSuccess() && reply.text("status").equals("completed");
    }

    private static String path(int number) {
        return "/v1/checkouts/c" + number;
    }
}
