package pay.tessaly.simulation.split;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** One node hears nothing of a split. It may refuse, but mustn't answer as if the parent still had everything. */
public final class StaleNode implements Scenario {
    private static final int CHECKOUTS = 8;

    private final World world;

    public StaleNode(World world) {
        this.world = world;
    }

    @Override
    public void inspect() {
        Machine stale = world.addMachine("", List.of(ShardKinds.LEDGER));
        stale.start();
        Violation.unless(world.time().passUntil(world::isReady, 30_000), "a node never joined: %s", world);
        world.wires()
                .censorWith((_, to, packet) -> to == stale
                        ? Censor.without(packet, message -> message.type() == Message.Type.GOSSIP)
                        : packet);
        Splitter splitter = Splitter.onDemand(world);
        splitter.askFor(2);
        splitter.await();
        Violation.unless(stale.node().view().placement().splits().all().isEmpty(), "the node has heard of the split");
        Machine informed = world.machines().getFirst();
        for (int each = 0; each < CHECKOUTS; each++) {
            String path = "/v1/checkouts/c" + each;
            Reply made = ask(informed, "PUT", path + "?wait=9", OldCheckouts.order(1000, "automatic"));
            Reply read = ask(stale, "GET", path, "");
            Violation.unless(read.isRefusal() || read.body().equals(made.body()), "%s followed %s", read, made);
        }
        Reply events = ask(stale, "GET", "/v1/events", "");
        Violation.unless(events.body().path("more").asBoolean(), "the child's events were passed over: %s", events);
        Reply search = ask(stale, "GET", "/v1/search/checkouts?shopper=u", "");
        Violation.unless(search.isRefusal(), "a search left the child out: %s", search);
        for (String path : List.of("/v1/reconciliation", "/v1/reconciliation/breaks")) {
            Reply breaks = ask(stale, "GET", path, "");
            Violation.unless(breaks.isRefusal(), "the child's breaks were left out: %s", breaks);
        }
        Reply backup = ask(stale, "POST", "/v1/backup", "");
        Violation.unless(backup.isRefusal(), "a backup left the child out: %s", backup);
    }

    private Reply ask(Machine machine, String method, String target, String body) {
        List<Reply> replies = new ArrayList<>();
        world.client().call(machine, method, target, body, replies::add);
        world.time().passUntil(() -> !replies.isEmpty(), 20_000);
        return replies.getFirst();
    }
}
