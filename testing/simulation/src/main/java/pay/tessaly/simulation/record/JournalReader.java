package pay.tessaly.simulation.record;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Follows the journal's cursor. */
public final class JournalReader {
    private final World world;
    private final List<JsonNode> entries = new ArrayList<>();
    private String cursor = "";
    private boolean reading;

    public JournalReader(World world) {
        this.world = world;
    }

    /** Asks for a small page, unless it is waiting for one. */
    public void readOn() {
        if (!reading) {
            reading = true;
            world.client().call("GET", target(world.time().between(1, 50)), "", reply -> {
                reading = false;
                Violation.unless(reply.isSuccess() || reply.isRetriable(), "the journal can't be followed: %s", reply);
                if (reply.isSuccess()) {
                    take(reply.body());
                }
            });
        }
    }

    public List<JsonNode> readToEnd() {
        world.time().passUntil(() -> !reading, 60_000);
        boolean more = true;
        while (more) {
            more = take(world.client().get(target(1000)));
        }
        return entries;
    }

    private String target(long limit) {
        return "/v1/journal?limit=" + limit + "&after=" + cursor;
    }

    private boolean take(JsonNode page) {
        page.path("entries").forEach(entries::add);
        cursor = page.path("next").asString();
        return page.path("more").asBoolean();
    }
}
