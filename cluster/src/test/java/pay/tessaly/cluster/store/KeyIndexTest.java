package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory.Item;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.io.FileDisk;

class KeyIndexTest {
    private static final String INDEX = "shard/index";

    private final Map<String, Long> model = new HashMap<>();
    private final DamageCounts damage = new DamageCounts();
    private FilterMemory filters = new FilterMemory(Long.MAX_VALUE);
    private long historyId = 7;
    private int bits = Storage.KEY_HASH_BITS;
    private long checkpointed = HistoryFile.START;
    private Disk disk;
    private HistoryFile stored;
    private History history;

    @BeforeEach
    void start(@TempDir Path folder) {
        disk = new FileDisk(folder);
        open();
    }

    @AfterEach
    void close() {
        stored.close();
    }

    private void open() {
        stored = new HistoryFile(
                disk, filters, "shard", new HistoryChecksums(historyId, HistoryChecksums.Plain.ALL), damage, bits);
        stored.prepare(checkpointed);
        forgetRecentKeys();
    }

    private void forgetRecentKeys() {
        history = new History(stored, new Jobs(Runnable::run, Runnable::run, _ -> {}), checkpointed);
    }

    private void restart() {
        close();
        open();
    }

    private void checkpoint(IntStream numbers) {
        numbers.forEach(number -> model.put("k" + number, history.append(1, "k" + number, out -> out.number(number))));
        history.flush();
        checkpointed = history.end();
        history.startIndexing().run();
        forgetRecentKeys();
    }

    private void assertFindsTheNewest() {
        model.forEach((key, position) -> {
            assertThat(requireNonNull(history.find(key), key).position()).isEqualTo(position);
            assertThat(history.find(key + "x")).isNull();
        });
    }

    @ParameterizedTest
    @CsvSource({"80, 20000", "12, 1000", "1, 8"})
    void itAgreesWithAMapThroughMergesAndRestarts(int hashBits, int mostKeys) {
        bits = hashBits;
        restart();
        SplittableRandom random = new SplittableRandom(hashBits);
        for (int round = 1; round <= 40; round++) {
            checkpoint(random.ints(round % 7 == 0 ? 0 : random.nextInt(mostKeys), 0, 5 * mostKeys));
            stored.index().mergeSome();
            if (round % 9 == 0) {
                restart();
            }
            if (round % 10 == 0) {
                assertFindsTheNewest();
            }
        }
        stored.index().mergeAll();

        assertFindsTheNewest();
        assertThat(disk.list(INDEX)).hasSizeLessThan(8);
        assertThat(damage.found(DamageCounts.Part.INDEX)).isZero();
    }

    @Test
    void aPeersIndexThatIsCutBetweenTwoRecordsOfAKeyFindsTheEarlier() {
        checkpoint(IntStream.of(0));
        long earlier = history.append(1, "k0", out -> out.number(1));
        long onlyOneBefore = history.append(1, "k1", out -> out.number(1));
        long cut = history.end();
        checkpoint(IntStream.of(0, 1, 2));
        stored.index().mergeAll();
        RunId run = stored.index().runs().getFirst();
        byte[] peers = requireNonNull(disk.read(stored.index().nameOf(run)));
        stored.dropIndex("a test");
        stored.index().open();

        stored.index().copies().write(run, 0, List.of(peers));
        stored.index().copies().accept(run, 0, peers.length);
        stored.index().adoptCopies(cut);
        checkpointed = cut;
        forgetRecentKeys();
        assertThat(history.find("k1")).as("at once").extracting(Item::position).isEqualTo(onlyOneBefore);
        restart();

        assertThat(history.find("k0")).extracting(Item::position).isEqualTo(earlier);
        assertThat(history.find("k1")).extracting(Item::position).isEqualTo(onlyOneBefore);
        assertThat(history.find("k2")).isNull();
    }

    /** As releases before 0.7 wrote it: with each key's newest entry, and a header that has only their number. */
    private void indexAsAnOldRelease(String key, long newest) {
        var layout = new IndexRun.Layout(stored.index().hashing(), HistoryFile.START, history.end(), 1);
        String name = stored.index().nameOf(new RunId(layout.from(), layout.upTo(), 0));
        var run = new IndexRunWriter(disk, filters, name, layout);
        run.add(layout.hashing().of(key), layout.hashing().place(key, newest));
        run.finish().close();
        byte[] header = Format.INDEX
                .header()
                .checked(new Encoder().number(1), (int) layout.salt())
                .toBytes();
        byte[] file = requireNonNull(disk.read(name));
        System.arraycopy(header, 0, file, 0, header.length);
        disk.replace(name, file);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunOfAnOldReleaseIsCutOnlyAfterItsOwnStretch(boolean isInside) {
        long earlier = history.append(1, "old", out -> out.number(1));
        long newest = history.append(1, "old", out -> out.number(2));
        history.flush();
        indexAsAnOldRelease("old", newest);
        checkpointed = history.end();
        restart();
        long cut = isInside ? newest : history.end();
        checkpoint(IntStream.range(0, 10));
        stored.index().mergeAll();
        RunId run = stored.index().runs().getFirst();
        assertThat(run.upTo()).isEqualTo(checkpointed);

        copyAsAPeers(run, requireNonNull(disk.read(stored.index().nameOf(run))), Integer.MAX_VALUE);
        stored.index().adoptCopies(cut);

        assertThat(stored.index().coveredUpTo()).isEqualTo(isInside ? HistoryFile.START : cut);
        checkpointed = cut;
        restart();
        assertThat(history.find("old")).extracting(Item::position).isEqualTo(isInside ? earlier : newest);
    }

    /** Returns whether every piece was found intact. */
    private boolean copyAsAPeers(RunId run, byte[] file, int pieceBytes) {
        stored.dropIndex("a test");
        stored.index().open();
        List<Boolean> verdicts = new ArrayList<>();
        var copies = new FileCopies(() -> stored, new Jobs(Runnable::run, Runnable::run, _ -> {}));
        for (int at = 0; at < file.length; at += pieceBytes) {
            byte[] piece = Arrays.copyOfRange(file, at, Math.min(file.length, at + pieceBytes));
            copies.writeRun(run, at, List.of(piece), verdicts::add);
        }
        return !verdicts.contains(false);
    }

    @Test
    void damageAnywhereInARunIsNeitherLentNorAdoptedAndTheScrubberFindsIt() {
        checkpoint(IntStream.range(0, 300));
        RunId run = stored.index().runs().getFirst();
        String name = stored.index().nameOf(run);
        byte[] intact = requireNonNull(disk.read(name));
        IntStream offsets = IntStream.iterate(intact.length - 1, at -> at >= IndexRun.HEADER_BYTES, at -> at - 257);
        offsets.forEach(at -> {
            byte[] damaged = intact.clone();
            damaged[at] ^= 4;
            Disk.File file = disk.open(name);
            file.write(0, damaged, damaged.length);
            file.close();
            List<CorruptException> stops = new ArrayList<>();
            Jobs jobs = new Jobs(Runnable::run, Runnable::run, stops::add);

            var copies = new FileCopies(() -> stored, jobs);
            copies.lendIndex(_ -> copies.readRun(
                    run, 0, 1000, 100, pieces -> assertThat(pieces).isEmpty()));
            copies.endLoans();
            new Scrubber(() -> stored, jobs, damage).step(checkpointed, () -> {});
            assertThat(stops).hasSize(2).allMatch(stop -> stop.part() == CorruptException.Part.INDEX);

            assertThat(copyAsAPeers(run, damaged, 1000)).isFalse();
            stored.index().adoptCopies(checkpointed);
            assertThat(stored.index().runs()).isEmpty();

            assertThat(copyAsAPeers(run, intact, 1000)).isTrue();
            stored.index().adoptCopies(checkpointed);
            assertThat(stored.index().runs()).containsExactly(run);
        });
    }

    @Test
    void aLongIndexIsBuiltInSteps() {
        checkpoint(IntStream.range(0, 400_000));
        stored.dropIndex("a test");

        assertThat(stored.prepareSome(checkpointed)).isFalse();
        assertThat(stored.prepareSome(checkpointed)).isTrue();

        assertThat(history.find("k299999")).extracting(Item::position).isEqualTo(model.get("k299999"));
    }

    @Test
    void aKeyWhoseEntriesFillManyPagesHidesNoOther() {
        checkpoint(IntStream.range(0, 20_000).map(number -> number % 50 == 0 ? number : number % 3));
        disk.delete(INDEX);
        restart();

        assertFindsTheNewest();
    }

    @Test
    void aLostRunAndTheFilesOfAnEarlierReleaseAreMadeGoodFromTheHistory() {
        checkpoint(IntStream.range(0, 100));
        String first = disk.list(INDEX).getFirst();
        checkpoint(IntStream.range(50, 200));
        disk.delete(INDEX + '/' + first);
        List.of("CURRENT", "000009.sst", first + ".new").forEach(name -> disk.replace(INDEX + '/' + name, new byte[9]));
        restart();

        assertFindsTheNewest();
        assertThat(disk.list(INDEX)).containsExactly(HistoryFile.START + "-" + checkpointed);
    }

    @Test
    void anotherHistorysIndexIsBuiltAgain() {
        checkpoint(IntStream.range(0, 100));
        historyId++;
        restart();

        assertFindsTheNewest();
        assertThat(damage.repaired(DamageCounts.Part.INDEX)).isOne();
    }

    @Test
    void aFilterInMemoryNeedsNoFile() {
        checkpoint(IntStream.range(0, 70));
        Disk.File run = disk.open(INDEX + '/' + disk.list(INDEX).getFirst());
        run.truncate(0);
        run.close();

        assertThat(history.find("new")).isNull();
        assertThat(filters.misses(FilterMemory.Miss.NOT_IN_MEMORY)).isZero();
    }

    @Test
    void filtersAreCountedAndThoseBeyondTheRoomStillAnswer() {
        close();
        filters = new FilterMemory(30_000);
        open();
        checkpoint(IntStream.range(0, 10_000));
        assertFindsTheNewest();
        assertThat(filters.bytes()).isBetween(20_000L, 21_000L);
        assertThat(filters.misses(FilterMemory.Miss.FALSE_POSITIVE)).isBetween(1L, 100L);
        assertThat(filters.misses(FilterMemory.Miss.NOT_IN_MEMORY)).isZero();

        checkpoint(IntStream.range(10_000, 20_000));
        assertFindsTheNewest();
        assertThat(filters.bytes()).isBetween(40_000L, 42_000L);
        assertThat(filters.misses(FilterMemory.Miss.NOT_IN_MEMORY)).isEqualTo(40_000);

        stored.index().mergeAll();
        assertThat(filters.bytes()).isBetween(40_000L, 42_000L);
        close();
        assertThat(filters.bytes()).isZero();
        open();
    }

    @Test
    void paddingPassesAsManyNewKeysAsRealOnesDoAndChangesNoAnswer() {
        IndexPadding.write(disk, 1, 1_000_000);
        disk.rename(IndexPadding.nameOf(1), "shard/padding");
        restart();
        assertThat(IntStream.range(0, 400_000).filter(number -> history.find("new" + number) != null))
                .isEmpty();
        assertThat(filters.misses(FilterMemory.Miss.FALSE_POSITIVE)).isBetween(700L, 1400L);

        checkpoint(IntStream.range(0, 1000));
        disk.delete(INDEX);
        restart();
        assertFindsTheNewest();
        assertThat(filters.paddedKeys()).isEqualTo(1_000_000);
    }

    @Test
    void noFlippedBitMakesAnOldKeyLookNew() {
        // Only a mapped filter shows a change of its file at once.
        filters = new FilterMemory(0);
        restart();
        checkpoint(IntStream.range(0, 70));
        Disk.File run = disk.open(INDEX + '/' + disk.list(INDEX).getFirst());
        long noticed = 0;
        for (long at = IndexRun.HEADER_BYTES; at < run.size(); at++) {
            byte[] intact = run.read(at, 1);
            run.write(at, new byte[] {(byte) (intact[0] ^ (1 << (at % Byte.SIZE)))}, 1);
            try {
                assertFindsTheNewest();
            } catch (CorruptException found) {
                assertThat(found.part()).isEqualTo(CorruptException.Part.INDEX);
                noticed++;
            }
            run.write(at, intact, 1);
        }

        assertThat(noticed).isEqualTo(run.size() - IndexRun.HEADER_BYTES);
        run.close();
    }

    @Test
    void aNewKeyReadsNoRecord() {
        checkpoint(IntStream.range(0, 50_000));
        Disk.File records = disk.open("shard/history");
        records.truncate(0);
        records.close();

        assertThat(IntStream.range(0, 200_000).filter(number -> history.find("new" + number) != null))
                .isEmpty();
    }
}
