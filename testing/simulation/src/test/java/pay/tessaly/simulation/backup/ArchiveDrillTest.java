package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.restore.RestoreException;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.World;

/** Reading an archive, whole or not, without taking its cluster over. */
class ArchiveDrillTest {
    private static final int SALES = 400;

    private final Shop shop = new Shop(3, 1, 3);
    private final World world = shop.world;
    private final NavigableMap<String, byte[]> objects = world.store().objects();
    private final ArchiveOperator operator = new ArchiveOperator(world);

    /** The first sales are in segments and a base, and the rest in the log. */
    @BeforeEach
    void trade() {
        IntStream.range(0, SALES).forEach(number -> shop.sell("c" + number, "a"));
        Enabling.atOnce(world);
        IntStream.range(0, 20).forEach(number -> shop.sell("d" + number, "a"));
    }

    @Test
    void aDrillCallsNobodyWritesNothingAndCannotBePromoted() {
        shop.call(
                "PUT",
                "/v1/webhooks/shop",
                "{\"url\": \"http://shop/hooks\", \"secret\": \"whsec_c3Vic2NyaWJlcnNzdWJzY3JpYmVyczI0\"}");
        shop.sell("undelivered", "b");
        shop.refuse("/v1/payouts", 503);
        shop.payOut("a", "open", 0);
        ArchiveOperator.Restored drill = operator.drill();
        world.machines().forEach(Machine::destroy);
        world.time().passMs(1000);
        Set<String> stored = Set.copyOf(objects.keySet());
        List<String> calls = new ArrayList<>();
        world.receiveWebhooks((request, _) -> calls.add(request.target()));
        world.gateway().onCall((_, request) -> {
            if (!request.method().equals("GET")) {
                calls.add(request.target());
            }
        });
        operator.start(drill, 3);

        assertThat(shop.payable("a")).isEqualTo((SALES + 19) * 1000);
        assertThat(operator.tryToPromote().text("code")).isEqualTo("drill");
        assertThat(shop.call("PUT", "/v1/cluster/archive", "{\"url\": \"/archive\", \"replace\": true}")
                        .status())
                .isEqualTo(409);
        world.time().passMs(120_000);
        assertThat(shop.steps.verify()).isEqualTo("passed");
        assertThat(calls).isEmpty();
        assertThat(objects.keySet()).isEqualTo(stored).noneMatch(name -> name.endsWith("sealed"));
    }

    @Test
    void aSecondRunNeedsNothingThatTheFirstHasFetched() {
        List<String> fetched = namesWith("/history/", "/base/");
        var _ = operator.drill();
        shop.sell("new", "a");
        world.machines().forEach(Machine::destroy);
        fetched.forEach(name -> objects.put(name, new byte[0]));
        // A log's newest object is compared with its head's copy, so only the others are never read again.
        List<String> firstOfLogs = namesWith("/log/").stream()
                .filter(name -> name.endsWith("00000001") && objects.containsKey(name.replaceAll("1$", "2")))
                .toList();
        assertThat(firstOfLogs).isNotEmpty();
        firstOfLogs.forEach(name -> objects.put(name, new byte[0]));
        operator.start(operator.drill(), 3);

        assertThat(shop.payable("a")).isEqualTo((SALES + 21) * 1000);
    }

    @Test
    void aSuccessorUploadsNoneOfTheOldHistory() {
        List<String> old = namesWith("/history/1/");
        operator.loseAllAndRestore();
        String successor = new Names(world.placement().orElseThrow().clusterId()).history(1) + '/';
        assertThat(old).hasSizeGreaterThan(1);
        assertThat(namesWith(successor).getFirst())
                .endsWith(old.getLast().substring(old.getLast().lastIndexOf('-')));

        shop.sell("new", "a");
        new ArchiveOperator(world).loseAllAndRestore();
        assertThat(shop.payable("a")).isEqualTo((SALES + 21) * 1000);
        assertThat(shop.steps.verify()).isEqualTo("passed");
        assertThat(shop.refund("c0", "a", 100).text("status")).isEqualTo("succeeded");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/history/1/", "/base/1/", "/log/"})
    void aDamagedOrMissingObjectIsNamedAndTheClusterIsNotSealed(String kind) {
        String name = kind.equals("/log/")
                ? namesWith(logOf(1)).get(5)
                : namesWith(kind).getFirst();
        String folder = name.substring(0, name.lastIndexOf('/'));
        objects.get(name)[60] ^= 1;
        assertThatThrownBy(() -> operator.takeOver(() -> {}))
                .isInstanceOf(RestoreException.class)
                .hasMessageContaining(name + " is damaged");
        objects.remove(name);
        assertThatThrownBy(() -> operator.takeOver(() -> {}))
                .isInstanceOf(RestoreException.class)
                .hasMessageContainingAll(folder, "is missing");

        assertThat(namesWith("sealed")).isEmpty();
        shop.sell("afterwards", "a");
    }

    @Test
    void aLedgerThatLacksItsLastObjectsIsFoundOutByTheOutboxes() {
        Map<String, byte[]> oldHeads = new HashMap<>(objects);
        oldHeads.keySet().retainAll(namesWith("/head/"));
        IntStream.range(0, 40).forEach(number -> shop.sell("e" + number, "s" + number));
        int ledger = IntStream.of(2, 3, 4)
                .filter(shard -> world.machines().stream().noneMatch(each -> each.leads(shard) && each.leads(1)))
                .findFirst()
                .orElseThrow();
        world.machines().forEach(Machine::destroy);
        world.time().passMs(1000);
        List<String> log = namesWith(logOf(ledger));
        log.subList(log.size() - 5, log.size()).forEach(objects::remove);
        objects.putAll(oldHeads);

        assertThatThrownBy(operator::drill).hasMessageContaining("the archive lacks its last objects");
    }

    @Test
    void anArchiveWithoutItsLogsIsRefused() {
        world.machines().forEach(Machine::destroy);
        world.time().passMs(1000);
        namesWith("/log/").forEach(objects::remove);

        assertThatThrownBy(operator::drill).hasMessageContainingAll("/log/", "is missing");
    }

    @Test
    void soIsOneWithoutItsNewestSettings() {
        shop.call("POST", "/v1/intake/payouts/pause", "");
        world.time().passMs(1000);
        world.machines().forEach(Machine::destroy);
        String newest = namesWith("/placement/").getLast();
        objects.remove(newest);

        assertThatThrownBy(operator::drill).hasMessageContaining(newest + " is missing");
    }

    private String logOf(int shard) {
        String base = namesWith("/base/" + shard + '/').getLast();
        return "/log/" + base.substring(base.lastIndexOf('-') + 1);
    }

    private List<String> namesWith(String... parts) {
        return objects.keySet().stream()
                .filter(name -> List.of(parts).stream().anyMatch(name::contains))
                .toList();
    }
}
