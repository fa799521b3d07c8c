package pay.tessaly.simulation.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;

/** Evicted history is stored twice. */
class EvictedCopiesTest extends ArchivedShop {
    private static final long SCRUBBED_MS = 6 * 60_000;
    private static final String SECOND_STORE = ", \"spare_url\": \"" + MemoryStore.OTHER_URL + '"';

    @BeforeEach
    void archiveSales() {
        Enabling.atOnce(world);
        sell(150);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOrderOutlivesTheLossOfEitherCopyInTurn(boolean isLost) {
        evict("");
        for (String folder : List.of("/history/1/", "/spare/1/", "/history/1/")) {
            time.passMs(SCRUBBED_MS);
            spoilOldest(folder, isLost);
            assertReadsTheOldest();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoreTakesTheSecondCopy(boolean isLost) {
        evict("");
        restartAll();
        sell(1);
        spoilOldHistory(isLost);
        assertRestoresAll();
        assertReadsTheOldest();
    }

    @Test
    void theLossOfBothIsReported() {
        evict("");
        spoilOldHistory(true);
        spoilOldest("/spare/1/", true);
        restartAll();
        time.passMs(SCRUBBED_MS);
        assertThat(status().path("problems").toString()).contains("the store has lost or damaged");
    }

    @Test
    void nothingLeavesWithoutItsSecondCopy() {
        store.refuseWrites(name -> name.contains("/spare/"));
        evict("");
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

    @Test
    @ExpectedToFail(value = "evicted-history-has-one-copy", withExceptions = AssertionError.class)
    void andWithoutOne() {
        evict("");

        store.objects().clear();
        replaceBy(MemoryStore.URL, true);
        time.passMs(60_000);

        assertThat(once("GET", "/v1/checkouts/c0").status()).isEqualTo(200);
    }

    @Test
    void aSecondStoreThatIsNamedLaterIsFilledAtOnceAndReportedUntilThen() {
        evict("");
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
    void aLeaderThatHasNotHeardOfTheEvictionCostsNoRepair() {
        Machine stale = leaderOfCheckouts();
        Machine other = world.machines().stream()
                .filter(machine -> machine != stale)
                .findFirst()
                .orElseThrow();
        world.wires().censorWith(onlyCheckoutsReach(stale));
        time.passMs(10_000);
        world.client().call(other, "PUT", Enabling.PATH + "/keep-local", "{\"bytes\": 0}", _ -> {});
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
