package pay.tessaly.simulation.finance;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Reads statements up to the present moment, while clocks differ and leaders change. None that was closed ever changes. */
public final class ClosedPeriods implements Scenario {
    private final World world;
    private final Map<String, JsonNode> closings = new TreeMap<>();

    public ClosedPeriods(World world, List<String> sellers) {
        this.world = world;
        Timeline time = world.time();
        time.repeat(300, world::isFaulty, () -> {
            String target = "/v1/sellers/" + time.any(sellers) + "/statement?currency=USD&limit=1&to="
                    + Instant.ofEpochMilli(Timeline.EPOCH_MS + time.nowMs());
            world.client().call("GET", target, "", reply -> {
                Violation.unless(reply.isSuccess() || reply.isRetriable(), "a statement was refused: %s", reply);
                if (reply.body().path("closed").asBoolean(false)) {
                    closings.put(target, reply.body().path("closing"));
                }
            });
        });
    }

    @Override
    public void inspect() {
        new TreeMap<>(closings).forEach((target, first) -> {
            JsonNode now = world.client().get(target).path("closing");
            Violation.unless(now.equals(first), "%s closed at %s, and now at %s", target, first, now);
        });
        world.time().count("closed statements", closings.size());
    }
}
