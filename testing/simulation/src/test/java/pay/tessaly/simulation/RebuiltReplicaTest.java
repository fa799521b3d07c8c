package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.NodeLogs;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** An empty node takes its peers' sealed segments and index as files. */
class RebuiltReplicaTest {
    private static final String SALE = "/v1/checkouts/sale";
    private static final String SEGMENTS = "shards/1/segments/";
    private static final int SALES = 200;

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1).withLogSegmentBytes(4000));
    private List<String> sealed = List.of();

    @BeforeEach
    void sell() {
        world.found();
        for (int sale = 0; sale < SALES; sale++) {
            world.client().await("PUT", SALE + sale + "?wait=9", Probe.CHECKOUT);
        }
        time.passMs(10_000);
        sealed = world.machine("n1").disk().list("shards/1/segments");
        assertThat(sealed).hasSizeGreaterThan(10);
    }

    @Test
    void itHasTheSameFilesAndKnowsEveryId() {
        Machine empty = rebuild();

        assertThat(sealed)
                .allSatisfy(name -> assertThat(empty.disk().read(SEGMENTS + name))
                        .isEqualTo(world.machine("n1").disk().read(SEGMENTS + name)));
        assertThat(time.counts()).containsKey("log: {} is a peer's as far as byte {}");
        assertThat(time.counts().keySet()).noneMatch(event -> event.contains("fetched from a peer"));
        assertThat(empty.disk().list("shards/1")).doesNotContain("index-copy");
        assertKnowsEveryId(empty);
    }

    @Test
    void damageThatThePeersHaveNotFoundIsNotCopied() {
        Map<String, byte[]> intact = new HashMap<>();
        sealed.forEach(name -> intact.put(name, world.machine("n1").disk().read(SEGMENTS + name)));
        // A replica seals only as far as its own checkpoint, so this one may hold the newest of those records unsealed.
        List<String> sealedByOther = world.machine("n2").disk().list("shards/1/segments").stream()
                .filter(intact::containsKey)
                .toList();
        assertThat(sealedByOther).hasSizeGreaterThan(10);
        for (int peer = 1; peer <= 2; peer++) {
            Machine damaged = world.machine("n" + peer);
            assertThat(damaged.disk().damage(SEGMENTS + sealed.get(3 * peer), 100, new byte[20]))
                    .isTrue();
            damaged.disk()
                    .list("shards/1/index")
                    .forEach(run -> damaged.disk().damage("shards/1/index/" + run, 70, new byte[] {1, 2, 3}));
        }

        Machine empty = rebuild();
        time.passMs(20_000);

        assertHolds(empty, sealed, intact);
        assertHolds(world.machine("n1"), sealed, intact);
        assertHolds(world.machine("n2"), sealedByOther, intact);
        world.machines().forEach(this::assertKnowsEveryId);
    }

    private static void assertHolds(Machine machine, List<String> names, Map<String, byte[]> intact) {
        assertThat(names)
                .allSatisfy(
                        name -> assertThat(machine.disk().read(SEGMENTS + name)).isEqualTo(intact.get(name)));
    }

    private Machine rebuild() {
        Machine empty = world.machine("n0");
        empty.wipe();
        if (!empty.isUp()) {
            empty.start();
        }
        NodeLogs.during(
                time,
                () -> assertThat(time.passUntil(() -> world.isReady() && hasAll(empty), 60_000))
                        .as("rebuilt: %s", world)
                        .isTrue());
        return empty;
    }

    private boolean hasAll(Machine machine) {
        var replica = machine.inspect(1);
        return replica != null && replica.applied().index() > SALES;
    }

    private void assertKnowsEveryId(Machine machine) {
        for (int sale = 0; sale < SALES; sale++) {
            assertThat(machine.inspect(1).history().find("sale" + sale))
                    .as("sale %d", sale)
                    .isNotNull();
        }
    }
}
