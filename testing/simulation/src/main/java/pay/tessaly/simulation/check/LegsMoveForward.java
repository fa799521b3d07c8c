package pay.tessaly.simulation.check;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Keeps reading the checkouts that the gateway last did something for. Whatever late facts do to one, its version never
 * falls, each version has one content, and no leg's status goes back.
 */
public final class LegsMoveForward implements Scenario {
    private static final int RECENT = 6;
    private static final Map<String, Set<String>> MAY_BECOME =
            Map.of("pending", Set.of("captured", "declined", "canceled", "reversed"), "captured", Set.of("reversed"));

    private final World world;
    private final Timeline time;

    /** By checkout and version, the first answer that showed it. */
    private final Map<String, TreeMap<Long, Reply>> seen = new TreeMap<>();

    public LegsMoveForward(World world) {
        this.world = world;
        time = world.time();
        time.repeat(100, world::isFaulty, this::read);
    }

    private void read() {
        List<String> recent = world.gateway().operations().reversed().stream()
                .map(OperationRecord::checkout)
                .filter(Objects::nonNull)
                .limit(RECENT)
                .toList();
        if (!recent.isEmpty()) {
            world.client().call("GET", "/v1/checkouts/" + time.any(recent), "", reply -> {
                if (reply.isSuccess()) {
                    check(reply);
                }
            });
        }
    }

    private void check(Reply now) {
        TreeMap<Long, Reply> versions = seen.computeIfAbsent(now.text("id"), _ -> new TreeMap<>());
        long version = now.number("version");
        versions.putIfAbsent(version, now);
        versions.forEach((its, other) -> Violation.unless(
                its == version
                        ? other.body().equals(now.body())
                        : its < version
                                ? follows(other, now)
                                : follows(now, other) && now.sentUs() <= other.receivedUs(),
                "a checkout went back: %s, after %s",
                now,
                other));
    }

    private static boolean follows(Reply earlier, Reply later) {
        JsonNode legs = earlier.body().path("legs");
        return IntStream.range(0, legs.size()).allMatch(leg -> {
            String from = legs.path(leg).path("status").asString();
            String to = later.body().path("legs").path(leg).path("status").asString();
            return from.equals(to) || MAY_BECOME.getOrDefault(from, Set.of()).contains(to);
        });
    }
}
