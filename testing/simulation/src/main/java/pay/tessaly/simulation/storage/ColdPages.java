package pay.tessaly.simulation.storage;

import java.util.List;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Keeps the indexes' pages out of the page cache. In some runs the file system never reads ahead, and new ids must be accepted all the same. */
public final class ColdPages implements Scenario {
    private static final int NEW_IDS = 20;

    private final World world;

    public ColdPages(World world) {
        this.world = world;
        double share = world.time().any(List.of(0.3, 0.9, 1.0));
        world.machines().forEach(machine -> machine.disk().setColdShare(share));
    }

    @Override
    public void inspect() {
        for (int number = 0; number < NEW_IDS; number++) {
            Reply reply = world.client().await("PUT", "/v1/checkouts/cold" + number + "?wait=9", Probe.CHECKOUT);
            Violation.unless(reply.isSuccess(), "a new id was refused: %s", reply);
        }
    }
}
