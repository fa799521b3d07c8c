package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Reply;

/** The archive alone is enough, and so is the spare store for evicted history, whatever restores have gone before. */
class EitherStoreTest {
    @Nested
    class OfThisRelease extends Cases {
        OfThisRelease() {
            super(FeatureLevel.LATEST);
        }

        @Test
        void whatWasEvictedNeedsNoRoomThoughTheSpareIsLost() {
            evict();
            storeNewBase();
            spare.cutOff(_ -> true);

            assertRestoresAll();

            assertThat(evictedBytes()).isPositive();
        }

        @Test
        void aDrillsNodesReadTheSpare() {
            evict();
            storeNewBase();
            spoilOldHistory(true);
            ArchiveOperator.Restored drill = operator.drill();
            world.machines().forEach(Machine::kill);

            operator.start(drill, 3);

            assertReadsTheOldestFromTheSpare();
        }

        @Test
        void aSecondTakeOverFindsTheCopyThatTheFirstHeirMade() {
            storeNewBase();
            String oldest = objectsIn("/history/1/").getFirst();
            assertRestoresAll();
            evict();
            storeNewBase();
            store.objects().put(oldest, new byte[100]);

            assertRestoresAll();

            assertReadsTheOldestFromTheSpare();
        }

        @Test
        void norDoesItNeedTheObjectThatStandsForTheInheritedHistory() {
            storeNewBase();
            assertRestoresAll();
            String heir = ownFolder();

            spoilOldest(heir + "/history/1/", true);

            assertRestoresAll();
        }

        @Test
        void aGapAmongTheLastUploadsNeedsNoSpare() {
            keepLocal(Long.MAX_VALUE >> 20);
            int stored = objectsIn("/history/1/").size();
            String end = objectsIn("/history/1/").getLast().replaceFirst(".*-", "");
            String slow = ownFolder() + "/history/1/" + end + '-';
            store.holdWrites(name -> name.startsWith(slow));
            while (objectsIn("/history/1/").size() == stored) {
                sell(1);
            }
            spare.cutOff(_ -> true);

            assertRestoresAll();

            storeNewBase();
            assertRestoresAll();
        }

        @Test
        void aNewArchiveComesOnWhileTheSpareIsDown() {
            evict();
            spare.cutOff(_ -> true);
            Runnable finishCopy = store.holdWrites(name -> name.contains("/base/2/"));
            replaceBy(MemoryStore.URL, true);
            time.passMs(40_000);

            finishCopy.run();

            awaitState("on");
            assertThat(status().path("problems").toString()).contains("in the spare store");
        }

        @Test
        void anEmptyMountPointTakesNoSecondCopies() {
            evict();
            long evicted = evictedBytes();

            spare.objects().clear();
            sell(150);
            time.passMs(6 * 60_000);

            assertThat(spare.objects()).isEmpty();
            assertThat(evictedBytes()).isEqualTo(evicted);
            assertThat(status().path("problems").toString()).contains("is it mounted?");

            evict();

            assertThat(status().path("problems")).isEmpty();
            assertThat(evictedBytes()).isGreaterThan(evicted);
        }

        @Test
        void aDamagedCacheIsFoundBeforeTheSeal() {
            storeNewBase();
            operator.drill();
            Disk.File cached = operator.work().open("shards/1/history");
            cached.write(900, new byte[20], 20);
            cached.close();

            assertThatThrownBy(() -> operator.takeOver(() -> fail("it was sealed")))
                    .isInstanceOf(CorruptException.class);
        }

        /** Release 0.7 left no file {@code outlined}. */
        @Test
        void aCacheThatIsFetchedAnewSurvivesAnInterruption() {
            evict();
            storeNewBase();
            world.machines().forEach(Machine::kill);
            operator.drill();
            operator.work().delete("shards/1/outlined");
            String oldest = objectsIn("/history/1/").getFirst();
            byte[] withheld = store.objects().remove(oldest);
            Runnable reconnect = spare.cutOff(_ -> true);
            assertThatThrownBy(() -> operator.takeOver(() -> fail("it was sealed")))
                    .isInstanceOf(RuntimeException.class);
            store.objects().put(oldest, withheld);
            reconnect.run();

            assertRestoresAll();
        }

        @Test
        void aRestoredBackupMakesSecondCopiesOfItsOwn() {
            evict();
            restoreABackup();

            evict();

            String oldest = store.objects().ceilingKey(ownFolder() + "/history/1/");
            assertThat(spare.objects()).containsKey(oldest.replace("/history/", "/spare/"));
        }

        private void restoreABackup() {
            Copier copier = new Copier(world);
            copier.start();
            time.passUntil(() -> copier.count() > 0, 60_000);
            Runnable restore = copier.pick();
            world.machines().forEach(Machine::kill);
            restore.run();
            Enabling.atOnce(world);
        }

        @Test
        void aBackupsRestoreForgetsTheSpare() {
            evict();
            restoreABackup();

            Reply reply = shop.call("PUT", Enabling.PATH + "/keep-local", "{\"bytes\": 0}");

            assertThat(reply.text("code")).isEqualTo("no_spare");
        }
    }

    /** Its bases don't say what was evicted. */
    @Nested
    class OfRelease07 extends Cases {
        OfRelease07() {
            super(FeatureLevel.V0_7);
        }

        @Test
        void aLostSpareHoldsUpNoRestore() {
            evict();
            storeNewBase();
            spare.cutOff(_ -> true);

            assertRestoresAll();

            assertThat(evictedBytes()).isZero();
        }
    }

    abstract static class Cases extends ArchivedShop {
        final MemoryStore spare = world.storeAt(MemoryStore.OTHER_URL);

        Cases(FeatureLevel build) {
            super(new Shop(build));
        }

        @BeforeEach
        void archiveSales() {
            Enabling.atOnce(world);
            sell(150);
        }

        @Test
        void theSpareOutlivesTheArchiveAfterTwoTakeOvers() {
            evict();
            spare.refuseWrites(_ -> true);
            for (int losses = 0; losses < 2; losses++) {
                storeNewBase();
                assertRestoresAll();
            }
            assertThat(evictedBytes()).isPositive();

            store.objects().clear();
            replaceBy(MemoryStore.URL, true);
            assertReadsTheOldestFromTheSpare();
            awaitState("on");

            spoilOldHistory(false);
            assertRestoresAll();
        }

        @Test
        void aTakeOverEvictsNothingThatTheSpareLacks() {
            spare.refuseWrites(name -> name.contains("/spare/"));
            evict();
            storeNewBase();

            assertRestoresAll();

            assertThat(evictedBytes()).isZero();
            store.objects().clear();
            replaceBy(MemoryStore.URL, true);
            awaitState("on");
        }

        void evict() {
            keepLocal(0);
            time.passMs(40_000);
        }

        void keepLocal(long bytes) {
            String body = "{\"bytes\": %d, \"spare_url\": \"%s\"}".formatted(bytes, MemoryStore.OTHER_URL);
            assertThat(shop.call("PUT", Enabling.PATH + "/keep-local", body).status())
                    .isEqualTo(200);
        }

        /** A restore evicts only what lies below a base. */
        void storeNewBase() {
            restartAll();
            sell(1);
        }

        long evictedBytes() {
            time.passMs(1000);
            return status().required("evicted_bytes").asLong();
        }

        void assertReadsTheOldestFromTheSpare() {
            long before = spare.rangesRead();
            time.passMs(15_000);
            assertThat(once("GET", "/v1/checkouts/c0").status()).isEqualTo(200);
            assertThat(spare.rangesRead()).isGreaterThan(before);
        }
    }
}
