package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;

/** A new archive is on only when it is whole, and the one that it replaces never passes for complete. */
class ReplacedArchiveTest extends ArchivedShop {
    @BeforeEach
    void archiveSomeSales() {
        Enabling.atOnce(world);
        sell(200);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aNewArchiveTrustsNothingThatItsStoreHad(boolean isLost, boolean waits) {
        sell(400);
        spoilOldHistory(isLost);
        replaceBy(MemoryStore.URL, waits);
        awaitState(waits ? "on" : "trailing");
        shop.call("PUT", Enabling.PATH, Enabling.waiting(true));
        awaitState("on");
        assertRestoresAll();
    }

    @Test
    void norItsPredecessorsHistory() {
        restartAll();
        sell(1);
        List<String> inherited = objectsIn("/history/");
        operator.loseAllAndRestore();
        inherited.forEach(store.objects()::remove);
        replaceBy(MemoryStore.URL, true);
        awaitState("on");
        assertRestoresAll();
    }

    @Test
    void aStoreThatTakesNoSegmentsIsRefused() {
        world.storeAt(MemoryStore.OTHER_URL).limitUploads(2000);
        assertThat(replaceBy(MemoryStore.OTHER_URL, true).text("code")).isEqualTo("unusable_store");
    }

    @Test
    void itSaysWhyEvictedHistoryKeepsItFromComingOn() {
        Enabling.atOnce(world).keepNothingLocal();
        time.passMs(40_000);
        spoilOldest("/spare/1/", false);
        spoilOldHistory(false);
        replaceBy(MemoryStore.URL, true);
        time.passMs(20_000);
        assertThat(status().toString()).contains("copying", "evicted history can't be copied");
    }

    @Test
    void theOldOneRestoresWithARecoveryUntilTheNewOneIsOn() {
        world.storeAt(MemoryStore.OTHER_URL).refuseWrites(name -> name.contains("/history/"));
        replaceBy(MemoryStore.OTHER_URL, true);
        time.passMs(5000);
        world.machines().forEach(Machine::destroy);
        ArchiveOperator.Restored restored = operator.takeOver(() -> {});
        assertThat(restored.copy().source().isComplete()).isFalse();
        operator.start(restored, 3);
        assertThat(shop.payable("a")).isEqualTo(200_000);
        awaitState("on");
    }

    @Test
    void aStoreThatWasDownLearnsOfItWhenItIsBack() {
        Runnable mend = store.cutOff(_ -> true);
        replaceBy(MemoryStore.OTHER_URL, true);
        awaitState("on");
        restartAll();
        time.passMs(30_000);
        mend.run();
        time.passMs(5000);
        assertThatThrownBy(operator::drill).hasMessageContaining("was given up");
    }

    @Test
    void aSealedStoreIsRefused() {
        String seal = new Names(operator.liveClusterId()).sealed();
        var _ = world.storeAt(MemoryStore.OTHER_URL)
                .open("a rehearsal", Runnable::run)
                .put(seal, new Mark(1, 1).toBytes());
        time.passMs(100);
        assertThat(replaceBy(MemoryStore.OTHER_URL, true).text("detail")).contains("sealed");
        sell(1);
        assertRestoresAll();
    }

    @Test
    void soIsOneThatListsNothing() {
        world.storeAt(MemoryStore.OTHER_URL).hideFromListings(_ -> true);
        assertThat(replaceBy(MemoryStore.OTHER_URL, true).text("code")).isEqualTo("unusable_store");
    }

    /** Release 0.5 writes no setting that says that the archive is new. */
    @Test
    void anotherSpellingOfItsAddressIsTheSameArchive() {
        Enabling.atOnce(world);
        String again = "{\"url\": \"" + MemoryStore.URL + "/\"}";
        assertThat(shop.call("PUT", Enabling.PATH, again).text("state")).isEqualTo("on");

        replaceBy(MemoryStore.URL + '/', true);
        awaitState("on");
        assertThat(objectsIn("/elsewhere")).isEmpty();
    }

    @Test
    void aTrailingOneThatAnOldNodeStartsGetsTheEvictedHistory() {
        Enabling.atOnce(world).keepNothingLocal();
        trail("trailing");
        time.passMs(40_000);
        Placement placement = world.placement().orElseThrow();
        Node node = world.machines().getFirst().node();
        var start = new DirectoryCommand.Revise(
                1,
                ArchiveSetting.PREFIX,
                placement.settingsUnder(ArchiveSetting.PREFIX),
                Tiering.replacing(placement, node.archive().newEpoch(placement, MemoryStore.OTHER_URL, false)));
        Reactor reactor = node.reactors().getFirst();
        node.archive()
                .open(MemoryStore.OTHER_URL, null, _ -> reactor.router().write(Shard.DIRECTORY_ID, start, _ -> {}));
        time.passMs(1000);
        awaitState("trailing");
        assertThat(world.storeAt(MemoryStore.OTHER_URL).objects().keySet()).containsAll(objectsIn("/history/"));
    }
}
