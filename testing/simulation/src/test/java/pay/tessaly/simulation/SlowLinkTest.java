package pay.tessaly.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Each link between nodes carries its packets in turn, and is as much slower than a real one as the pages are shorter. */
class SlowLinkTest {
    private static final long BYTES_PER_MS = 100;
    private static final int SHARDS = 5;

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(2, 2).withLogSegmentBytes(1 << 20));
    private final Map<List<Machine>, Long> freeAtUs = new HashMap<>();
    private final Set<Integer> statuses = new HashSet<>();

    @Test
    void theLinksAloneCauseNoElection() {
        assertThat(leadersBeside(0)).hasSize(SHARDS);
    }

    @Test
    void readersOfTheJournalCauseNoElection() {
        assertThat(leadersBeside(64)).hasSize(SHARDS);
        assertThat(statuses).containsOnly(200, 429);
    }

    /** Every shard and leader that was seen. */
    private Set<String> leadersBeside(int readers) {
        world.found();
        String order = IntStream.range(0, 50)
                .mapToObj("{\"seller\": \"s%d\", \"amount\": 500}"::formatted)
                .collect(joining(
                        ",",
                        "{\"shopper\": \"u\", \"currency\": \"USD\", \"payment_method\": \"tok\", \"legs\": [",
                        "]}"));
        IntStream.range(0, 20).forEach(number -> world.client().await("PUT", "/v1/checkouts/c" + number, order));
        time.passMs(30_000);
        world.wires()
                .watch((from, to, bytes) -> freeAtUs.merge(
                        List.of(from, to),
                        time.nowUs(),
                        (free, now) -> Math.max(free, now) + bytes * 1000 / BYTES_PER_MS));
        world.wires().setDistance((from, to) -> (freeAtUs.get(List.of(from, to)) - time.nowUs()) / 1000);
        IntStream.range(0, readers).forEach(_ -> readOn());
        Set<String> leaders = new HashSet<>();
        for (int look = 0; look < 100; look++) {
            time.passMs(100);
            for (Machine machine : world.machines()) {
                IntStream.range(0, SHARDS).filter(machine::leads).forEach(shard -> leaders.add(shard + " " + machine));
            }
        }
        return leaders;
    }

    private void readOn() {
        world.client().call("GET", "/v1/journal?limit=10000", "", reply -> {
            statuses.add(reply.status());
            time.afterMs(100, this::readOn);
        });
    }
}
