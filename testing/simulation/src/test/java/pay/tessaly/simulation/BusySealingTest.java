package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.HashRange;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.NodeLogs;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** In a long sale, one replica compresses each segment and the others take its file. */
class BusySealingTest {
    private static final String SEGMENTS = "shards/1/segments";
    private static final String TAKEN = "log: {} is a peer's";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 2).withLogSegmentBytes(4000));
    private int sales;
    private String order = orderAt(0);

    @BeforeEach
    void sellUntilSealingCanWaitNoLonger() {
        ((Logger) LoggerFactory.getLogger("pay.tessaly.cluster.store.Sealer")).setLevel(Level.DEBUG);
        world.found();
        sell(44, 5);
        keepBusy();
        // This ledger shard's history then grows for a while with nothing old enough to seal.
        order = orderAt(1);
        sell(25, 100);
    }

    private static String orderAt(int ledgerShard) {
        String seller = Stream.iterate("s", id -> id + 's')
                .filter(id -> HashRange.of(id, 2) == ledgerShard)
                .findFirst()
                .orElseThrow();
        return """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "%s", "amount": 100}]}""".formatted(seller);
    }

    /** Every loop that has a replica then spends over a quarter of its time on Raft's messages. */
    private void keepBusy() {
        world.machines()
                .forEach(machine ->
                        machine.chargeForMessages(message -> message.type() == Message.Type.PEER ? 12_000 : 0));
    }

    private void sell(int seconds, int gapMs) {
        for (int atMs = 0; atMs < 1000 * seconds; atMs += gapMs) {
            String path = "/v1/checkouts/sale" + sales++;
            time.afterMs(atMs, () -> world.client().insist("PUT", path, order, _ -> {}));
        }
        NodeLogs.during(time, () -> time.passMs(1000L * seconds));
    }

    private static int sealedBy(Machine machine) {
        return IntStream.rangeClosed(1, 3)
                .map(shard ->
                        machine.disk().list("shards/" + shard + "/segments").size())
                .sum();
    }

    private int sealed() {
        return world.machines().stream().mapToInt(BusySealingTest::sealedBy).sum();
    }

    @Test
    void twoOfThreeReplicasTakeTheFile() {
        long takenBefore = time.counts().getOrDefault(TAKEN, 0L);
        int sealedBefore = sealed();

        sell(30, 100);

        int sealed = sealed() - sealedBefore;
        assertThat(sealed).isGreaterThan(90);
        assertThat(time.counts().getOrDefault(TAKEN, 0L) - takenBefore).isGreaterThan(sealed * 6L / 10);
        for (Machine machine : world.machines()) {
            for (int sale = 0; sale < sales - 50; sale++) {
                assertThat(machine.inspect(1).history().find("sale" + sale)).isNotNull();
            }
        }
    }

    @Test
    void aFileThatIsDamagedAtThePeerIsNotTaken() {
        Machine first = leader();
        List<String> earlier = first.disk().list(SEGMENTS);
        Map<String, byte[]> intact = new HashMap<>();
        Set<String> seenElsewhere = new HashSet<>();
        time.repeat(5, () -> true, () -> {
            for (String name : first.disk().list(SEGMENTS)) {
                if (!earlier.contains(name) && !name.endsWith(".new") && !intact.containsKey(name)) {
                    intact.put(name, first.disk().read(SEGMENTS + '/' + name));
                    first.disk().damage(SEGMENTS + '/' + name, 100, new byte[20]);
                }
            }
            // At once, since the others would soon find and mend a damaged file.
            for (Machine other : othersThan(first)) {
                intact.forEach((name, file) -> {
                    byte[] own = other.disk().read(SEGMENTS + '/' + name);
                    if (own != null && seenElsewhere.add(other.name() + name)) {
                        assertThat(own).isEqualTo(file);
                    }
                });
            }
        });

        sell(30, 100);

        assertThat(seenElsewhere).hasSizeGreaterThan(20);
    }

    private Machine leader() {
        return world.machines().stream().filter(each -> each.leads(1)).findAny().orElseThrow();
    }

    private List<Machine> othersThan(Machine one) {
        return world.machines().stream().filter(each -> !each.equals(one)).toList();
    }

    @Test
    void theOthersSealByThemselvesWhileThatReplicaIsDown() {
        Machine first = leader();
        List<Machine> others = othersThan(first);
        first.kill();
        sell(10, 100);
        List<Integer> before =
                others.stream().map(each -> each.disk().list(SEGMENTS).size()).toList();

        sell(30, 100);

        for (int each = 0; each < others.size(); each++) {
            assertThat(others.get(each).disk().list(SEGMENTS)).hasSizeGreaterThan(before.get(each) + 15);
        }
    }
}
