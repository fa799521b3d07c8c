package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory.Item;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.io.FileDisk;

/** On segments of many pages, which the simulation's are too small to have. */
class OutlinesTest {
    private static final Jobs JOBS = new Jobs(Runnable::run, Runnable::run, _ -> {});
    private static final int SEGMENT_BYTES = 1 << 20;
    private static final int RECORDS = 13_000;
    private static final int OUTLINED = 3;
    private static final Predicate<Item> LEAVES = item -> item.kind() % 7 != 0;

    private final List<Long> positions = new ArrayList<>();
    private final List<SegmentId> segments = new ArrayList<>();

    @TempDir
    Path folder;

    private Disk disk;
    private HistoryFile stored;
    private byte[] all;
    private long end;
    private int fetches;

    /** Each value ends with what looks like a whole record, as a client's text might. */
    @BeforeEach
    void sealAll() {
        disk = new FileDisk(folder);
        stored = Logs.history(disk, new HistoryChecksums.Plain(0, 0));
        History history = new History(stored, JOBS, HistoryFile.START);
        for (int number = 0; number < RECORDS; number++) {
            String text = textOf(number);
            positions.add(history.append(
                    number % 49,
                    "key" + number,
                    out -> out.text(text).checked(new Encoder().number(1).text(""))));
        }
        history.flush();
        end = history.end();
        stored.indexUpTo(end);
        all = stored.records(HistoryFile.START, end, (int) end);
        for (long from = HistoryFile.START;
                segments.size() < OUTLINED;
                from = segments.getLast().to()) {
            SegmentDraft draft = new SegmentDraft(from, SegmentDraft.BLOCK_BYTES);
            draft.add(all, (int) (from - HistoryFile.START), SegmentDraft.reach(from, SEGMENT_BYTES));
            SegmentDraft.Finished made = draft.finish();
            stored.segments().writeDraft(made.id(), made.parts());
            stored.publish(made.id());
            segments.add(made.id());
        }
    }

    @AfterEach
    void close() {
        stored.close();
    }

    private static String textOf(int number) {
        return number + "x".repeat(number % 500);
    }

    private byte[] between(long from, long to) {
        return Arrays.copyOfRange(all, (int) (from - HistoryFile.START), (int) (to - HistoryFile.START));
    }

    private void evict(SegmentId id, Outline.Form form) {
        Outlines outlines = stored.outlines();
        outlines.put(outlines.make(form, SEGMENT_BYTES, id.from(), between(id.from(), id.to()), LEAVES), false);
        outlines.markEvicted(id.from());
        stored.free(id.to());
    }

    private History history() {
        return new History(stored, JOBS, end, History.Waits.NONE, (_, page, _) -> {
            fetches++;
            byte[] records = between(page.from(), page.to());
            assertThat(page.standsFor(records, 0)).isTrue();
            return records;
        });
    }

    private IntStream outlinedNumbers() {
        return IntStream.range(0, RECORDS)
                .filter(number -> positions.get(number) < segments.getLast().to());
    }

    @ParameterizedTest
    @EnumSource
    void keptRecordsNeedNoFetchAndTheOthersComeBack(Outline.Form form) {
        segments.forEach(id -> evict(id, form));
        History history = history();

        outlinedNumbers().forEach(number -> {
            assertThat(history.readIfAtHand(positions.get(number)) != null).isEqualTo(number % 7 == 0);
            fetches = 0;
            assertThat(requireNonNull(history.find("key" + number)).value().text())
                    .isEqualTo(textOf(number));
            assertThat(fetches > 0).isEqualTo(number % 7 != 0);
        });
        assertScansAll(history);
    }

    private static void assertScansAll(History history) {
        List<String> texts = new ArrayList<>();
        assertThat(history.scan(0, item -> texts.add(item.value().text()))).isTrue();
        assertThat(texts)
                .isEqualTo(IntStream.range(0, RECORDS)
                        .mapToObj(OutlinesTest::textOf)
                        .toList());
    }

    @ParameterizedTest
    @EnumSource
    void whatAPeersOutlineLacksIsFetchedUntilItsStampIsReached(Outline.Form form) {
        SegmentId id = segments.getFirst();
        evict(id, form);
        Outlines outlines = stored.outlines();
        outlines.put(Outline.stamped(outlines.fileAt(id.from()), new LogPosition(2, 50)), true);
        long position = positions.get(1);

        for (Lineage behind : List.of(Lineage.EMPTY, logUpTo(2, 49), forkedAt(50))) {
            outlines.noteCheckpoint(behind);
            assertThat(requireNonNull(history().readIfAtHand(position)).value().text())
                    .isEqualTo(textOf(1));
        }
        outlines.noteApplied(logUpTo(2, 50));
        assertThat(history().readIfAtHand(position)).isNull();
        assertThat(outlines.isBehindCheckpoint(outlines.at(position))).isFalse();
    }

    private static Lineage logUpTo(int term, long index) {
        return new Lineage(List.of(), new LogPosition(term, index));
    }

    /** After a forced start, a later term has other entries from that index on. */
    private static Lineage forkedAt(long index) {
        return new Lineage(List.of(new Lineage.Sample(new LogPosition(3, index), 2, 1)), new LogPosition(3, 900));
    }

    @Test
    void anOutlineThatIsPassedOnKeepsItsFirstStamp() {
        SegmentId id = segments.getFirst();
        evict(id, Outline.Form.BARE);
        Outlines outlines = stored.outlines();
        outlines.noteCheckpoint(logUpTo(2, 50));
        outlines.put(outlines.stamped(outlines.fileAt(id.from())), true);
        outlines.noteCheckpoint(logUpTo(1, 7));

        Outline passedOn = outlines.put(outlines.stamped(outlines.fileAt(id.from())), true);

        assertThat(passedOn.asOf()).isEqualTo(new LogPosition(2, 50));
    }

    @Test
    void noOutlineMendsAHistoryIfItIsDamagedOrGoesBeyondIt() {
        SegmentId id = segments.getFirst();
        byte[] intact = stored.outlines()
                .make(Outline.Form.BARE, SEGMENT_BYTES, id.from(), between(id.from(), id.to()), LEAVES);
        byte[] damaged = intact.clone();
        damaged[damaged.length - 1] ^= 1;

        assertThat(mends(intact, id.to() - 1)).isFalse();
        assertThat(mends(damaged, id.to())).isFalse();
        assertThat(mends(intact, id.to())).isTrue();
    }

    private boolean mends(byte[] file, long historyEnd) {
        Scrubber scrubber = new Scrubber(() -> stored, JOBS, new DamageCounts());
        scrubber.awaitRepair(stored.corrupt(HistoryFile.START), historyEnd, () -> {});
        new OutlineExchange(() -> stored, JOBS, scrubber).mend(new OutlineCopy(true, file), () -> {}, () -> {});
        return !scrubber.isBlocking();
    }

    @Test
    void aPositionInsideAnAbsentRecordIsRefused() {
        segments.forEach(id -> evict(id, Outline.Form.BARE));
        History history = history();

        for (long position = positions.get(700) + 1; position < positions.get(702); position++) {
            assertThat(history.scan(position, _ -> false)).isEqualTo(position == positions.get(701));
        }
    }

    @Test
    void anOutlineKnowsItsSegmentsDigest() {
        segments.forEach(id -> evict(id, Outline.Form.BARE));

        assertThat(segments).allMatch(id -> stored.outlines().at(id.from()).digest() == id.digest());
    }

    @Test
    void thinningGivesWhatTheNewerRuleWouldHaveMade() {
        SegmentId id = segments.getFirst();
        evict(id, Outline.Form.KEYED);
        Outlines outlines = stored.outlines();
        Predicate<Item> newer = item -> item.kind() % 14 != 0;

        assertThat(outlines.thinned(outlines.at(id.from()), Outline.Form.BARE, newer))
                .isEqualTo(
                        outlines.make(Outline.Form.BARE, SEGMENT_BYTES, id.from(), between(id.from(), id.to()), newer));
    }

    @Test
    void anIndexIsBuiltOnlyFromOutlinesThatHaveTheKeys() {
        evict(segments.get(0), Outline.Form.OLD);
        evict(segments.get(1), Outline.Form.KEYED);
        stored.dropIndex("a test");
        stored.prepare(end);
        History history = history();
        assertThat(outlinedNumbers()).allMatch(number -> history.find("key" + number) != null);

        evict(segments.get(2), Outline.Form.BARE);
        stored.dropIndex("a test");

        assertThatThrownBy(() -> stored.prepare(end))
                .isInstanceOfSatisfying(
                        CorruptException.class, lack -> assertThat(lack.part()).isEqualTo(CorruptException.Part.KEYS));
    }

    @Test
    void aPeersIndexIsCutAtTheCheckpoint() {
        segments.forEach(id -> evict(id, Outline.Form.BARE));
        RunId run = stored.index().runs().getFirst();
        byte[] peers = requireNonNull(disk.read(stored.index().nameOf(run)));
        stored.dropIndex("a test");
        stored.index().open();
        int first = RECORDS - 100;
        end = positions.get(first);

        stored.index().copies().write(run, 0, List.of(peers));
        stored.index().copies().accept(run, 0, peers.length);
        stored.index().adoptCopies(end);
        stored.prepare(end);

        History history = history();
        assertThat(IntStream.range(0, RECORDS))
                .allMatch(number -> (history.find("key" + number) != null) == (number < first));
    }

    @Test
    void readsGoOnWhileTheWorkerBringsSegmentsBack() {
        History history = history();
        List<byte[]> files = segments.stream().map(stored.segments()::fileOf).toList();
        segments.forEach(id -> evict(id, Outline.Form.BARE));
        CompletableFuture<Void> worker = CompletableFuture.runAsync(() -> IntStream.range(0, OUTLINED)
                .forEach(each -> stored.segments().put(segments.get(each), List.of(files.get(each)))));

        readUntil(worker, history);
    }

    @Test
    void readsGoOnWhileTheWorkerEvictsAndThins() {
        History history = history();
        CompletableFuture<Void> worker = CompletableFuture.runAsync(() -> {
            for (SegmentId id : segments) {
                evict(id, Outline.Form.KEYED);
                Outlines outlines = stored.outlines();
                outlines.put(outlines.thinned(outlines.at(id.from()), Outline.Form.BARE, LEAVES), false);
            }
        });

        readUntil(worker, history);
    }

    private void readUntil(CompletableFuture<Void> worker, History history) {
        for (int number = 0; !worker.isDone(); number = (number + 7919) % RECORDS) {
            assertThat(history.read(positions.get(number)).value().text()).isEqualTo(textOf(number));
        }

        worker.join();
        assertScansAll(history);
    }
}
