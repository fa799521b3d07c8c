package pay.tessaly.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.io.FileDisk;

class SegmentsTest {
    private static final Jobs JOBS = new Jobs(Runnable::run, Runnable::run, _ -> {});
    private static final HistoryChecksums.Plain SALTED = new HistoryChecksums.Plain(0, 0);
    private static final int RECORDS = 6000;

    private final List<Long> positions = new ArrayList<>();

    @TempDir
    Path folder;

    private Disk disk;
    private HistoryFile stored;
    private long end;

    /** Each value ends with what looks like a whole record, as a client's text might. */
    @BeforeEach
    void write() {
        disk = new FileDisk(folder);
        stored = Logs.history(disk, SALTED);
        History history = new History(stored, JOBS, HistoryFile.START);
        for (int number = 0; number < RECORDS; number++) {
            String text = textOf(number);
            positions.add(
                    history.append(1, "key" + number, out -> out.text(text).checked(lookalike())));
        }
        history.flush();
        end = history.end();
        stored.indexUpTo(end);
    }

    @AfterEach
    void close() {
        stored.close();
    }

    private static Encoder lookalike() {
        return new Encoder().number(1).text("");
    }

    private static String textOf(int number) {
        return number == 77 ? "x".repeat(HistoryFile.MAX_RECORD_BYTES - 50) : number + "x".repeat(number % 500);
    }

    private SegmentId seal(int first, int after) {
        SegmentDraft draft = new SegmentDraft(positions.get(first), SegmentDraft.BLOCK_BYTES);
        while (draft.to() < positions.get(after)) {
            draft.add(stored.records(draft.to(), end, 1), 0, positions.get(after));
        }
        SegmentDraft.Finished sealed = draft.finish();
        stored.segments().writeDraft(sealed.id(), sealed.parts());
        stored.publish(sealed.id());
        return sealed.id();
    }

    private History reopened() {
        stored.close();
        stored = new HistoryFile(
                disk, "shard", new HistoryChecksums(Logs.OWNER.historyId(1), SALTED), new DamageCounts());
        stored.prepare(end);
        return new History(stored, JOBS, end);
    }

    private Path fileOf(SegmentId id) {
        return folder.resolve(stored.segments().nameOf(id));
    }

    private static List<String> texts(History history) {
        List<String> texts = new ArrayList<>();
        assertThat(history.scan(0, item -> texts.add(item.value().text()))).isTrue();
        return texts;
    }

    @Test
    void recordsReadTheSameInSegmentsAndBetweenThem() {
        byte[] before = stored.records(HistoryFile.START, end, (int) end);
        seal(0, 1000);
        seal(1000, 2500);
        seal(3000, 5000);
        disk.delete("shard/index");
        History history = reopened();

        assertThat(stored.records(HistoryFile.START, end, (int) end)).isEqualTo(before);
        assertThat(texts(history)).hasSize(RECORDS).endsWith(textOf(RECORDS - 1));
        new SplittableRandom(1).ints(20_000, 0, RECORDS).forEach(number -> {
            ShardHistory.Item item =
                    number % 2 == 0 ? history.read(positions.get(number)) : history.find("key" + number);
            assertThat(item.value().text()).isEqualTo(textOf(number));
        });
        assertThat(disk.read("shard/history", HistoryFile.START, (int) (positions.get(2500) - HistoryFile.START)))
                .containsOnly(0);
    }

    @Test
    void lostSegmentsAreKnownFromTheStartUntilTheLastIsMended() {
        byte[] all = stored.records(HistoryFile.START, end, (int) end);
        List<SegmentId> sealed = List.of(seal(0, 2000), seal(2000, 3000), seal(3000, 5000));
        disk.delete(stored.segments().nameOf(sealed.getFirst()));
        disk.delete(stored.segments().nameOf(sealed.getLast()));
        History history = reopened();
        Scrubber scrubber = new Scrubber(() -> stored, JOBS, new DamageCounts());

        scrubber.start(end, new SplittableRandom(1));

        for (int first : List.of(0, 1000, 3000, 4000)) {
            assertThat(scrubber.damaged()).containsExactly(positions.get(first));
            byte[] peers = Arrays.copyOfRange(all, (int) (positions.get(first) - HistoryFile.START), (int)
                    (positions.get(first + 1000) - HistoryFile.START));
            scrubber.repair(positions.get(first), peers, () -> {});
        }
        assertThat(scrubber.damaged()).isEmpty();
        assertThat(texts(history)).hasSize(RECORDS);
    }

    @Test
    void aReadDeepInALostSegmentLeavesTheSearchForItsStartToTheWorker() {
        disk.delete(stored.segments().nameOf(seal(1000, 5000)));
        History history = reopened();
        long inside = positions.get(4900) + 1;
        Scrubber scrubber = new Scrubber(() -> stored, JOBS, new DamageCounts());

        assertThatThrownBy(() -> history.scan(inside, _ -> true))
                .isInstanceOfSatisfying(CorruptException.class, damage -> {
                    assertThat(damage.searchedFrom()).isGreaterThan(positions.get(3000));
                    scrubber.report(damage);
                });

        assertThat(scrubber.damaged()).containsExactly(positions.get(1000), inside);
    }

    @Test
    void textThatLooksLikeARecordIsNoRecord() {
        seal(0, 1000);
        long inside = positions.get(501) - new Encoder().checked(lookalike()).size();

        assertThat(reopened().scan(inside, _ -> true)).isFalse();
        assertThat(stored.recordsIfAny(inside, end, 100)).isEmpty();
    }

    @Test
    void anyChangedByteIsFoundByTheNextScan() throws IOException {
        SegmentId id = seal(100, 180);
        History history = reopened();
        List<String> right = texts(history);
        byte[] intact = Files.readAllBytes(fileOf(id));

        for (int at = 0; at < intact.length; at++) {
            byte[] changed = intact.clone();
            changed[at] ^= 0x10;
            Files.write(fileOf(id), intact);
            history = reopened();
            history.read(positions.get(150));
            Files.write(fileOf(id), changed);
            try {
                assertThat(texts(history)).isEqualTo(right);
            } catch (CorruptException damage) {
                assertThat(damage.position()).isIn(positions.subList(100, 180));
            }
            assertThat(stored.segments().anyDamaged()).as("byte %d", at).isEqualTo(id);
            assertThat(SegmentFile.isIntact(id, changed)).isFalse();
        }
    }

    @Test
    void withoutItsTableASegmentStillGivesEveryIntactBlock() throws IOException {
        SegmentId id = seal(100, 1000);
        byte[] intact = Files.readAllBytes(fileOf(id));
        byte[] peers = stored.records(id.from(), id.to(), (int) id.to());
        byte[] damaged = intact.clone();
        damaged[20] ^= 1;
        damaged[intact.length / 2] ^= 1;
        Files.write(fileOf(id), damaged);
        History history = reopened();

        List<Long> lost = new ArrayList<>();
        for (long position : positions.subList(100, 1000)) {
            try {
                history.read(position);
            } catch (CorruptException _) {
                lost.add(position);
            }
        }
        assertThat(lost).isNotEmpty();
        assertThat(lost.getLast() - lost.getFirst()).isLessThan(SegmentDraft.BLOCK_BYTES);

        stored.write(id.from(), peers, peers.length);
        assertThat(seal(100, 1000)).isEqualTo(id);
        assertThat(fileOf(id)).hasBinaryContent(intact);
        assertThat(stored.segments().anyDamaged()).isNull();
    }

    @Test
    void anotherHistorysSegmentIsNeverRead() throws IOException {
        SegmentId id = seal(100, 1000);
        Files.move(fileOf(id), Path.of(fileOf(id).toString().replaceAll("[0-9a-f]+$", "abc")));
        History history = reopened();

        assertThatThrownBy(() -> history.read(positions.get(500)))
                .isInstanceOfSatisfying(
                        CorruptException.class,
                        damage -> assertThat(damage.position()).isEqualTo(id.from()));
    }

    @Test
    void aReadThatMeetsTheSealingOfItsRecordGetsTheRecord() {
        var sealing = CompletableFuture.runAsync(() -> {
            for (int first = 100; first < 3100; first += 10) {
                seal(first, first + 10);
            }
        });
        do {
            long position = stored.nextUnsealed(positions.get(100));
            assertThat(stored.recordsIfAny(position, end, 1)).isPresent();
        } while (!sealing.isDone());
        sealing.join();
    }
}
