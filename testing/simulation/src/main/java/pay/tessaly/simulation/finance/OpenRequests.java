package pay.tessaly.simulation.finance;

import java.util.function.Consumer;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Repeats each request until its answer is final, and counts those that have none yet. */
final class OpenRequests {
    private final World world;
    private int count;

    OpenRequests(World world) {
        this.world = world;
    }

    /** Single quotes stand for double ones. */
    void finish(String path, String json) {
        count++;
        Consumer<Reply> then = reply -> {
            Violation.unless(reply.isSuccess(), "a call failed: %s", reply);
            world.time().afterMs(300, () -> {
                count--;
                if (reply.status() != 200) {
                    finish(path, json);
                }
            });
        };
        world.client().insist("PUT", path, json.replace('\'', '"'), then);
    }

    int count() {
        return count;
    }
}
