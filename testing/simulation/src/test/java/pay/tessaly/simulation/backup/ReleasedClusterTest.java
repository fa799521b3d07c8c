package pay.tessaly.simulation.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.simulation.StoredFiles;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Brings back each release's {@link ClusterRecording} in three ways, and requires the answers that it gave. The gateways are new
 * ones, so what is then done to old orders needs no card.
 */
class ReleasedClusterTest {
    private static final Path RELEASES = Path.of("src/test/resources/clusters");

    /** A file is named by where it starts, and a history's header has 14 bytes. */
    private static final String FIRST_SEGMENT = "14-";

    private final World world = newWorld(2);

    private static World newWorld(long seed) {
        World made = new World(new Timeline(seed, null), new Shape(3, 0, 1, 2, 2, 6000, 86_400_000, 0));
        made.addSpareGateway();
        return made;
    }

    static List<Path> releases() throws IOException {
        return StoredFiles.releasesIn(RELEASES);
    }

    static List<Path> before07() throws IOException {
        return releases().stream().filter(release -> !isSince07(release)).toList();
    }

    static List<Path> since07() throws IOException {
        return releases().stream().filter(ReleasedClusterTest::isSince07).toList();
    }

    private static boolean isSince07(Path release) {
        return !Set.of("0.5.0.zip", "0.6.0.zip").contains(release.getFileName().toString());
    }

    @ParameterizedTest
    @MethodSource("since07")
    void hasBothSealedAndEvictedHistoryIn(Path release) throws IOException {
        StoredFiles stored = StoredFiles.read(release);

        assertThat(stored.in("n0/shards/1/segments")).isNotEmpty();
        assertThat(stored.in("n0/shards/1/outlines").keySet()).anyMatch(name -> name.startsWith(FIRST_SEGMENT));
        assertThat(stored.in("n0/shards/1/segments").keySet()).noneMatch(name -> name.startsWith(FIRST_SEGMENT));
        assertThat(stored.in("backup/shards/1/segments").keySet()).anyMatch(name -> name.startsWith(FIRST_SEGMENT));
    }

    @ParameterizedTest
    @MethodSource("releases")
    void startsOnTheDataFoldersOf(Path release) throws IOException {
        StoredFiles stored = open(release);
        world.store().objects().putAll(stored.in("archive"));
        stored.startOnDataFolders(world);

        assertSameAnswers(stored);
        assertKeysAndEvictionAreKept();
        assertThat(world.store().rangesRead()).isPositive();
        assertGoesOn(release);
    }

    /** Each node loses its power again and again, at a drawn step of its disk, until its last outline has the new form. */
    @ParameterizedTest
    @MethodSource("before07")
    void convertsThroughPowerCutsTheOutlinesOf(Path release) throws IOException {
        StoredFiles stored = open(release);
        world.store().objects().putAll(stored.in("archive"));
        stored.startOnDataFolders(world);
        Map<Machine, Map<String, byte[]>> old = new LinkedHashMap<>();
        world.machines().forEach(machine -> old.put(machine, outlinesOf(machine)));
        assertThat(old.values()).noneMatch(Map::isEmpty);

        int cuts = 0;
        for (Machine machine : world.machines()) {
            for (int rounds = 0; countUnchanged(machine, old) > 0; rounds++) {
                assertThat(rounds).as("%s converts", machine).isLessThan(40);
                long before = countUnchanged(machine, old);
                assertThat(world.time().passUntil(() -> countUnchanged(machine, old) < before, 120_000))
                        .isTrue();
                machine.disk().cutPowerAtStep((int) world.time().between(1, 12));
                world.time().passUntil(() -> !machine.isUp(), 20_000);
                machine.cutPower();
                machine.start();
                cuts++;
            }
        }

        assertThat(cuts).isGreaterThan(2);
        assertThat(world.time().passUntil(world::isReady, 60_000)).isTrue();
        assertSameAnswers(stored);
        assertGoesOn(release);
    }

    private static Map<String, byte[]> outlinesOf(Machine machine) {
        Disk disk = machine.disk();
        return disk.list("shards").stream()
                .map(shard -> "shards/" + shard + "/outlines")
                .flatMap(folder -> disk.list(folder).stream().map(name -> folder + '/' + name))
                .collect(Collectors.toMap(name -> name, name -> requireNonNull(disk.read(name))));
    }

    private static long countUnchanged(Machine machine, Map<Machine, Map<String, byte[]>> old) {
        return requireNonNull(old.get(machine)).entrySet().stream()
                .filter(file -> Arrays.equals(machine.disk().read(file.getKey()), file.getValue()))
                .count();
    }

    @ParameterizedTest
    @MethodSource("releases")
    void takesOverTheArchiveOf(Path release) throws IOException {
        StoredFiles stored = open(release);
        world.store().objects().putAll(stored.in("archive"));
        new ArchiveOperator(world).loseAllAndRestore();

        assertSameAnswers(stored);
        assertKeysAndEvictionAreKept();
        // Without a second store, or with room in the budget, the restore puts all history back on the disks.
        assertThat(world.store().rangesRead() > 0)
                .isEqualTo(archive().has("spare_url")
                        && archive().path("keep_local_bytes").asLong() == 0);
        assertGoesOn(release);
    }

    @ParameterizedTest
    @MethodSource("before07")
    void butAsksWhetherItIsOfASnapshot(Path release) throws IOException {
        world.store().objects().putAll(open(release).in("archive"));
        var operator = new ArchiveOperator(world);
        operator.start(operator.takeOver(() -> {}), 3);

        assertThat(operator.tryToPromote().text("code")).isEqualTo("end_unconfirmed");
    }

    /** The store is empty, since a backup has the evicted history too. */
    @ParameterizedTest
    @MethodSource("releases")
    void restoresTheBackupOf(Path release) throws IOException {
        StoredFiles stored = open(release);
        ReleasedBackupTest.restore(world, stored.disk("backup", world.time()));
        assertSameAnswers(stored);

        RestoreSteps steps = new RestoreSteps(world);
        steps.promote();
        steps.nameGateways("gateway-1", "b");
        steps.resume("{}");
        call("POST", "checkouts/cardless/confirm", "");
        if (isSince07(release)) {
            // A restore suspends the keys, and the request of a suspended key can't be approved.
            call("POST", "keys/clerk/reinstate", "");
        }
        assertGoesOn(release);
    }

    @Test
    @EnabledIfSystemProperty(named = "release", matches = ".+")
    void write() throws IOException {
        ClusterRecording.of(newWorld(1)).writeInto(RELEASES);
    }

    /** It also moves the clocks past the recording's end. */
    private StoredFiles open(Path release) throws IOException {
        world.acceptNewAccounts();
        world.time().passMs(240_000);
        return StoredFiles.read(release);
    }

    private void assertSameAnswers(StoredFiles stored) {
        JsonNode answers =
                JsonMapper.shared().readTree(requireNonNull(stored.in("api").get("answers.json")));
        assertThat(answers).isNotEmpty();
        assertThat(answers.valueStream().flatMap(answer -> {
                    String path = answer.path("path").asString();
                    JsonNode now = world.client().get(path);
                    // The backup's and the restore's own steps are new events, which fall among the other shards' old
                    // ones.
                    now.path("events")
                            .asArrayOpt()
                            .ifPresent(events -> events.removeIf(event ->
                                    event.at("/data/record/type").asString("").matches("(backup|restore)\\..*")));
                    return differences(path + ' ', answer.path("body"), now);
                }))
                .isEmpty();
    }

    /** A later release may add fields and empty accounts, and a feed may go on. */
    private static Stream<String> differences(String where, JsonNode old, JsonNode now) {
        if (old.isObject()) {
            return old.propertyNames().stream()
                    .filter(name -> !name.equals("next") && !name.equals("more"))
                    .flatMap(name -> differences(where + '/' + name, old.path(name), now.path(name)));
        }
        if (old.isArray()
                && now.isArray()
                && old.size() <= now.size()
                && now.valueStream().skip(old.size()).allMatch(ReleasedClusterTest::isEmptyAccount)) {
            return IntStream.range(0, old.size())
                    .boxed()
                    .flatMap(index -> differences(where + '/' + index, old.path(index), now.path(index)));
        }
        return old.equals(now) ? Stream.empty() : Stream.of(where + " was " + old + ", and is " + now);
    }

    private static boolean isEmptyAccount(JsonNode row) {
        return row.has("account")
                && row.has("debits")
                && row.valueStream().filter(JsonNode::isNumber).allMatch(amount -> amount.asLong() == 0);
    }

    private void assertKeysAndEvictionAreKept() {
        assertThat(world.client()
                        .get("/v1/keys")
                        .findPath("max_amount")
                        .path("USD")
                        .asLong())
                .isEqualTo(500);
        assertThat(archive().has("keep_local_bytes")).isTrue();
    }

    private JsonNode archive() {
        return world.client().get("/v1/cluster/archive");
    }

    private void assertGoesOn(Path release) {
        assertThat(call("PUT", "checkouts/evicted-cart", ClusterRecording.CART).text("status"))
                .isEqualTo("completed");
        assertThat(call("POST", "checkouts/cardless/legs/hal/capture?wait=5", "")
                        .status())
                .isEqualTo(200);
        call("PUT", "checkouts/cardless/refunds/r?wait=5", "{'seller': 'gus', 'amount': 50}");
        call("POST", "checkouts/evicted-cart/legs/flo/release", "");

        assertThat(Stream.of("hal", "gus", "flo"))
                .map(seller -> balance("seller:" + seller + ":payable"))
                .containsExactly(200L, 250L, 700L);
        assertThat(world.gateways()).allMatch(gateway -> gateway.operations().isEmpty());
        assertThat(call("PUT", "checkouts/new?wait=5", ClusterRecording.CART))
                .extracting(reply -> reply.text("status"), reply -> reply.text("gateway"))
                .containsExactly("completed", "b");
        if (isSince07(release)) {
            assertReserveAndApprovalGoOn();
        }
        assertThat(new RestoreSteps(world).verify()).isEqualTo("passed");
    }

    private void assertReserveAndApprovalGoOn() {
        call("PUT", "checkouts/reserved-again?wait=5", ClusterRecording.RESERVED);
        assertThat(balance("seller:ivy:reserve")).isEqualTo(2 * 200);

        String waiting =
                world.client().get("/v1/approvals").at("/approvals/0/id").asString();
        assertThat(call("POST", "approvals/" + waiting + "/approve", "").text("status"))
                .isEqualTo("completed");
        assertThat(balance("seller:max:payable")).isEqualTo(2 * 700);
    }

    private long balance(String account) {
        return call("GET", "accounts/" + account + "?currency=USD", "").number("balance");
    }

    private Reply call(String method, String path, String json) {
        return ClusterRecording.require(world, method, path, json);
    }
}
