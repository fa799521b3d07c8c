package pay.tessaly.simulation.script;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A checkout's leader is cut off, in some runs before it can commit that the ledger has the sales. Its successor can't
 * reach the ledger. It must answer all the same, and with {@code completed} if a client has seen that.
 */
public final class LostAcknowledgement implements Scenario {
    private static final String PATH = "/v1/checkouts/c";

    private final World world;
    private final Stage stage;

    public static Shape shape(Timeline time) {
        return Shape.small(time).withNodes(3, 0).withShards(1, 1).withFaultyMs(1);
    }

    public LostAcknowledgement(World world) {
        this.world = world;
        stage = new Stage(world);
    }

    @Override
    public void inspect() {
        stage.settle();
        Machine leader = stage.leader();
        boolean[] hasPosted = {false};
        boolean cutEarly = world.time().chance(0.7);
        world.machines()
                .forEach(machine -> machine.chargeForMessages(message -> {
                    hasPosted[0] |= message.type() == Message.Type.WRITE && message.target() > Stage.SHARD;
                    if (hasPosted[0] && cutEarly) {
                        stage.letThrough(each -> !each.involves(leader));
                    }
                    return 0;
                }));
        List<Reply> first = new ArrayList<>();
        world.client().call(leader, "PUT", PATH + "?wait=9", EarlyCaptureCalls.ORDER.formatted("tok", 900), first::add);
        stage.await(() -> hasPosted[0], "the sales to leave");
        stage.passMs(200);
        boolean wasShown = first.stream().anyMatch(reply -> reply.text("status").equals("completed"));
        Violation.unless(wasShown || cutEarly, "a healthy cluster didn't complete the checkout");

        stage.silenceOtherShards();
        stage.letThrough(each -> !each.involves(leader));
        stage.passMs(4000);
        List<Reply> later = new ArrayList<>();
        world.client().call(stage.leader(), "GET", PATH, "", later::add);
        stage.await(() -> !later.isEmpty(), "the successor's answer");
        Reply read = later.getFirst();
        Violation.unless(
                read.isSuccess() && (!wasShown || read.text("status").equals("completed")),
                "%s followed %s",
                read,
                first);
    }
}
