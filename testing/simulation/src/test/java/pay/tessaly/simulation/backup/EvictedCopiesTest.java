package pay.tessaly.simulation.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.NodeLogs;

/** Evicted history is stored twice. */
class EvictedCopiesTest extends ArchivedShop {
    private static final long SCRUBBED_MS = 6 * 60_000;
    private static final String SECOND_STORE = spareAt(MemoryStore.OTHER_URL);
    private static final String NEAR_STORE = spareAt(MemoryStore.SPARE_URL);

    @BeforeEach
    void archiveSales() {
        Enabling.atOnce(world);
        // A checkout that meets a hand-over is watched for a second hold, and that would keep its page fetched.
        world.awaitLeadersInPlace();
        sell(150);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOrderOutlivesTheLossOfEitherCopyInTurn(boolean isLost) {
        evict(NEAR_STORE);
        for (String folder : List.of("/history/1/", "/spare/1/", "/history/1/")) {
            time.passMs(SCRUBBED_MS);
            spoilOldest(folder, isLost);
            assertReadsTheOldest();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoreTakesTheSecondCopy(boolean isLost) {
        evict(NEAR_STORE);
        restartAll();
        sell(1);
        spoilOldHistory(isLost);
        assertRestoresAll();
        assertReadsTheOldest();
    }

    @Test
    void theLossOfBothIsReported() {
        evict(NEAR_STORE);
        spoilOldHistory(true);
        spoilOldest("/spare/1/", true);
        restartAll();
        time.passMs(SCRUBBED_MS);
        assertThat(status().path("problems").toString()).contains("the store has lost or damaged");
    }

    @Test
    void nothingLeavesWithoutItsSecondCopy() {
        store.refuseWrites(name -> name.contains("/spare/"));
        evict(NEAR_STORE);
        assertThat(status().required("evicted_bytes").asLong()).isZero();
    }

    @Test
    void withASecondStoreItOutlivesTheFirst() {
        evict(SECOND_STORE);
        store.objects().clear();
        replaceBy(MemoryStore.URL, true);
        awaitState("on");
        assertRestoresAll();
        assertReadsTheOldest();
    }

    @ParameterizedTest
    @CsvSource({"'', no_spare", "/archive/, no_spare", "/archive/spare, no_spare", "/link-to-archive, unusable_store"})
    void withoutOneNothingMayLeave(String spare, String code) {
        String body = "{\"bytes\": 0" + (spare.isEmpty() ? "" : spareAt(spare)) + '}';

        assertThat(shop.call("PUT", Enabling.PATH + "/keep-local", body).text("code"))
                .isEqualTo(code);

        assertKeepsAll();
    }

    @Test
    void aClusterThatWasUpgradedWithoutOneEvictsNoMoreUntilItHasOne() {
        Placement placement = world.placement().orElseThrow();
        var asBefore = new DirectoryCommand.Revise(
                1, ArchiveSetting.PREFIX, placement.settingsUnder(ArchiveSetting.PREFIX), Tiering.KEEP_LOCAL.to(0L));
        world.anyMachine().node().reactors().getFirst().router().write(Shard.DIRECTORY_ID, asBefore, _ -> {});
        assertKeepsAll();
        assertThat(status().required("needs_spare").asBoolean()).isTrue();

        evict(SECOND_STORE);

        assertThat(status().required("needs_spare").asBoolean()).isFalse();
        assertThat(status().required("evicted_bytes").asLong()).isPositive();
    }

    @Test
    void anArchiveThatMovesIntoTheSecondStoreNeedsAnother() {
        evict(SECOND_STORE);

        assertThat(replaceBy(MemoryStore.OTHER_URL, true).isSuccess()).isTrue();

        assertThat(status().required("needs_spare").asBoolean()).isTrue();
    }

    private void assertKeepsAll() {
        time.passMs(40_000);
        assertThat(status().required("evicted_bytes").asLong()).isZero();
    }

    private static String spareAt(String url) {
        return ", \"spare_url\": \"" + url + '"';
    }

    @Test
    void aSecondStoreThatIsNamedLaterIsFilledAtOnceAndReportedUntilThen() {
        evict(NEAR_STORE);
        Runnable mend = world.storeAt(MemoryStore.OTHER_URL).refuseWrites(name -> name.contains("/spare/"));
        shop.call("PUT", Enabling.PATH + "/keep-local", "{\"bytes\": 0" + SECOND_STORE + '}');
        time.passMs(1000);
        assertThat(status().path("problems").toString()).contains("no second copy yet");
        mend.run();
        time.passMs(10_000);
        assertThat(status().path("problems")).isEmpty();

        store.objects().clear();
        replaceBy(MemoryStore.URL, true);
        awaitState("on");

        assertReadsTheOldest();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoreReadsTheSecondStore(boolean isLost) {
        evict(SECOND_STORE);
        restartAll();
        sell(1);

        spoilOldHistory(isLost);

        assertRestoresAll();
        assertReadsTheOldest();
    }

    @Test
    void butNeedsItOnlyThen() {
        evict(SECOND_STORE);

        world.storeAt(MemoryStore.OTHER_URL).cutOff(_ -> true);

        assertRestoresAll();
    }

    @Test
    void aTakeOverKeepsTheSecondCopiesAndWarnsOnlyOfARealLoss() {
        String warning = "log: {} is missing from its store or damaged, so it is written";
        evict(NEAR_STORE);
        restartAll();
        sell(1);
        List<String> inherited = objectsIn("/spare/1/");

        NodeLogs.during(time, () -> {
            assertRestoresAll();
            time.passMs(SCRUBBED_MS);
        });

        assertThat(objectsIn("/spare/1/"))
                .containsAll(inherited)
                .map(name -> name.substring(name.lastIndexOf('/')))
                .doesNotHaveDuplicates();
        assertThat(status().path("problems")).isEmpty();
        assertThat(time.counts()).doesNotContainKey(warning);

        objectsIn("/spare/1/").forEach(store.objects()::remove);
        NodeLogs.during(time, () -> time.passMs(SCRUBBED_MS));

        assertThat(time.counts()).containsKey(warning);
        assertThat(objectsIn("/spare/1/")).hasSizeGreaterThanOrEqualTo(inherited.size());
    }

    @Test
    void aLeaderThatHasNotHeardOfTheEvictionCostsNoRepair() {
        Machine stale = leaderOfCheckouts();
        Machine other = world.machines().stream()
                .filter(machine -> machine != stale)
                .findFirst()
                .orElseThrow();
        world.wires().censorWith(onlyCheckoutsReach(stale));
        time.passMs(10_000);
        world.client().call(other, "PUT", Enabling.PATH + "/keep-local", "{\"bytes\": 0" + NEAR_STORE + '}', _ -> {});
        time.passMs(40_000);
        makeItLeadAgain(stale);
        time.passMs(500);

        orderAt(stale, "c0");
        time.passMs(3000);
        assertThat(world.machines())
                .filteredOn(Machine::isUp)
                .allMatch(machine ->
                        requireNonNull(machine.node().view().replicas().get(1)).state() == ReplicaStatus.State.CURRENT);
    }

    private void evict(String moreFields) {
        assertThat(shop.call("PUT", Enabling.PATH + "/keep-local", "{\"bytes\": 0" + moreFields + '}')
                        .status())
                .isEqualTo(200);
        time.passMs(40_000);
    }

    private void assertReadsTheOldest() {
        time.passMs(15_000);
        long before = store.rangesRead();
        assertThat(once("GET", "/v1/checkouts/c0").status()).isEqualTo(200);
        assertThat(store.rangesRead()).isGreaterThan(before);
    }
}
