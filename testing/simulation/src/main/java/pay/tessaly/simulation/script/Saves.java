package pay.tessaly.simulation.script;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** The checkouts that a script submits, of which each that was acknowledged must outlast it. */
final class Saves {
    private final World world;
    private final String idPrefix;
    private final List<String> saved = new ArrayList<>();
    private int attempts;

    Saves(World world, String idPrefix) {
        this.world = world;
        this.idPrefix = idPrefix;
    }

    /** Doesn't wait for the answer. */
    void submit(Machine at) {
        String path = "/v1/checkouts/" + idPrefix + attempts++;
        world.client().call(at, "PUT", path, Probe.CHECKOUT, reply -> {
            if (reply.isSuccess()) {
                saved.add(path);
            }
        });
    }

    /** The paths of those that were acknowledged. */
    List<String> paths() {
        return Collections.unmodifiableList(saved);
    }

    /** The shard must take one more checkout, and still have the others. */
    void requireKept() {
        Reply last = world.client().await("PUT", "/v1/checkouts/afterwards", Probe.CHECKOUT);
        Violation.unless(last.isSuccess(), "a checkout wasn't saved: %s", last);
        List.copyOf(saved).forEach(world.client()::get);
    }
}
