package pay.tessaly.simulation.script;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A cluster of 0.3 stops when the ledger has a checkout's sales and its own shard doesn't know. That release may have
 * shown it as completed. So after the upgrade it must never read as anything else, however slow the ledger is.
 */
public final class UnacknowledgedAtUpgrade implements Scenario {
    private static final String PATH = "/v1/checkouts/c";
    private static final long POST_TAKES_US = 300_000;

    private final World world;
    private final Stage stage;

    public UnacknowledgedAtUpgrade(World world) {
        this.world = world;
        stage = new Stage(world);
    }

    @Override
    public void inspect() {
        stopBeforeAcknowledgement();
        world.machines().forEach(Machine::upgrade);
        world.machines().forEach(Machine::start);
        world.machines().forEach(machine -> machine.chargeForMessages(message -> isPost(message) ? POST_TAKES_US : 0));
        List<Reply> reads = new ArrayList<>();
        stage.await(
                () -> {
                    world.client().call("GET", PATH, "", reads::add);
                    stage.passMs(10);
                    return reads.stream().anyMatch(Reply::isSuccess);
                },
                "the upgraded shard to answer");
        for (Reply read : reads) {
            Violation.unless(
                    read.isRetriable() || read.text("status").equals("completed"), "after the upgrade: %s", read);
        }
    }

    private void stopBeforeAcknowledgement() {
        stage.settle();
        Machine leader = stage.leader();
        boolean[] hasPosted = {false};
        world.machines()
                .forEach(machine -> machine.chargeForMessages(message -> {
                    if (isPost(message)) {
                        hasPosted[0] = true;
                        stage.letThrough(_ -> false);
                    }
                    return 0;
                }));
        world.client().call(leader, "PUT", PATH, EarlyCaptureCalls.ORDER.formatted("tok", 900), _ -> {});
        stage.await(() -> hasPosted[0], "the sales to leave");
        world.machines().forEach(Machine::kill);
        stage.letThrough(_ -> true);
    }

    private static boolean isPost(Message message) {
        return message.type() == Message.Type.WRITE && message.target() > Stage.SHARD;
    }
}
