package pay.tessaly.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.io.FileDisk;

class HistoryTest {
    private static final Jobs JOBS = new Jobs(Runnable::run, Runnable::run, _ -> {});
    private static final HistoryChecksums.Plain SALTED = new HistoryChecksums.Plain(0, 0);

    private final List<Long> positions = new ArrayList<>();

    @TempDir
    Path folder;

    private Disk disk;
    private HistoryFile stored;
    private History history;

    /** Each value holds what looks like a whole record, as a client's text might. */
    private void write(HistoryChecksums.Plain plain) {
        disk = new FileDisk(folder);
        stored = Logs.history(disk, plain);
        history = new History(stored, JOBS, HistoryFile.START);
        for (int number = 0; number < 5; number++) {
            positions.add(history.append(
                    1,
                    "key" + number,
                    out -> out.checked(new Encoder().number(1).text("")).text("rest")));
        }
        history.flush();
    }

    @AfterEach
    void close() {
        stored.close();
    }

    static List<HistoryChecksums.Plain> forms() {
        return List.of(HistoryChecksums.Plain.ALL, SALTED);
    }

    /** There are more blocks than the cache has slots, and some records lie across two. */
    @ParameterizedTest
    @MethodSource("forms")
    void oldRecordsThatAreReadInAnyOrderStayRight(HistoryChecksums.Plain plain) {
        write(plain);
        int first = positions.size();
        for (int number = first; number < 30_000; number++) {
            String text = number + "x".repeat(number % 900);
            positions.add(history.append(1, "", out -> out.text(text)));
        }
        history.flush();

        int[] numbers =
                new SplittableRandom(1).ints(20_000, first, positions.size()).toArray();
        List<Decoder> values = Arrays.stream(numbers)
                .mapToObj(number -> history.read(positions.get(number)).value())
                .toList();

        assertThat(values.stream().map(Decoder::text).toList())
                .isEqualTo(Arrays.stream(numbers)
                        .mapToObj(number -> number + "x".repeat(number % 900))
                        .toList());
    }

    @ParameterizedTest
    @MethodSource("forms")
    void theLargestRecordIsReadInEveryWay(HistoryChecksums.Plain plain) {
        write(plain);
        String text = "x".repeat(HistoryFile.MAX_RECORD_BYTES - 20);
        long position = history.append(1, "large", out -> out.text(text));
        long next = history.append(1, "after", out -> out.text("rest"));
        history.flush();
        stored.indexUpTo(history.end());
        history = new History(stored, JOBS, history.end());

        List<String> keys = new ArrayList<>();
        history.scan(0, item -> keys.add(item.key()));
        assertThat(keys).endsWith("large", "after");
        assertThat(history.find("large").value().text()).isEqualTo(text);
        assertThat(stored.records(position, next, 100)).hasSize((int) (next - position));
        assertThat(stored.recordsReaching(position, position + 1, history.end()))
                .hasSize((int) (next - position));
        assertThat(stored.recordsIfAny(next - 1, history.end(), 100)).isEmpty();
    }

    /** Without its runs, the index finds nothing. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keysFromBeforeACheckpointStayInMemoryWhileTheyAreAskedFor(boolean areAskedFor) {
        write(SALTED);
        history.startIndexing().run();
        for (int number = 0; number < 40; number++) {
            history.append(1, "", out -> out.bytes(new byte[100_000]));
            assertThat(history.find(areAskedFor ? "key1" : "other") != null).isEqualTo(areAskedFor);
        }

        stored.dropIndex("the test takes the index away");
        stored.index().open();

        assertThat(history.find("key2") != null).isEqualTo(areAskedFor);
    }

    private void overwrite(long position, byte[] bytes) {
        Disk.File file = disk.open("shard/history");
        file.write(position, bytes, bytes.length);
        file.close();
    }

    private byte[] storedRecord(int number) {
        return Arrays.copyOfRange(
                disk.read("shard/history"),
                positions.get(number).intValue(),
                positions.get(number + 1).intValue());
    }

    private void assertDamagedAt(int record, Runnable read) {
        assertThatThrownBy(read::run)
                .isInstanceOfSatisfying(
                        CorruptException.class,
                        damage -> assertThat(damage.position()).isEqualTo(positions.get(record)));
    }

    @ParameterizedTest
    @MethodSource("forms")
    void noPositionInsideARecordIsTakenForDamage(HistoryChecksums.Plain form) {
        write(form);

        for (long position = 1; position < history.end() + 5; position++) {
            assertThat(history.scan(position, _ -> true))
                    .as("from %d", position)
                    .isEqualTo(positions.contains(position) || position == history.end());
        }
    }

    @ParameterizedTest
    @MethodSource("forms")
    void aDamagedRecordIsNeverServedOrTakenForAWrongPosition(HistoryChecksums.Plain form) {
        write(form);
        overwrite(positions.get(2) + 8, new byte[] {'?'});

        assertThat(history.find("key1").position()).isEqualTo(positions.get(1));
        assertDamagedAt(2, () -> history.find("key2"));
        assertDamagedAt(2, () -> history.scan(0, _ -> true));
        assertDamagedAt(2, () -> history.scan(positions.get(2), _ -> true));
        assertDamagedAt(2, () -> history.scan(positions.get(2) + 3, _ -> true));
    }

    @Test
    void anIntactRecordAtAnotherOffsetOrOfAnotherShardIsDamage() {
        write(SALTED);
        byte[] plain = stored.records(positions.get(2), positions.get(3), 0);
        byte[] otherShards =
                new HistoryChecksums(Logs.OWNER.historyId(2), SALTED).toStored(plain, plain.length, positions.get(2));

        for (byte[] misplaced : List.of(storedRecord(1), otherShards, plain)) {
            overwrite(positions.get(2), misplaced);
            assertDamagedAt(2, () -> history.scan(0, _ -> true));
        }
        stored.write(positions.get(2), plain, plain.length);
        assertThat(history.find("key2").position()).isEqualTo(positions.get(2));
    }

    @Test
    void theScrubberTiesOldRecordsToTheirPlaceAndSurvivesATornRewrite() {
        write(HistoryChecksums.Plain.ALL);
        byte[] before = storedRecord(2);
        stored.setPlain(stored.plainSoFar());
        stored.write(positions.get(2), before, before.length);
        overwrite(positions.get(2), Arrays.copyOf(before, 2));
        List<String> told = new ArrayList<>();

        new Scrubber(() -> stored, JOBS, new DamageCounts()).step(history.end(), () -> told.add("all salted"));

        assertThat(told).containsExactly("all salted");
        assertThat(history.scan(0, _ -> true)).isTrue();
        overwrite(positions.get(2), before);
        assertDamagedAt(2, () -> history.scan(0, _ -> true));
    }

    @Test
    void recordsStayAsTheyWereReadWhileTheirBlocksAreUsedAgain() {
        write(SALTED);
        positions.clear();
        SplittableRandom random = new SplittableRandom(1);
        Map<Integer, ShardHistory.Item> read = new HashMap<>();
        for (int number = 0; number < 40_000; number++) {
            String text = number + " ".repeat(random.nextInt(number % 500 == 0 ? 20_000 : 600));
            positions.add(history.append(1, "", out -> out.text(text)));
            for (int earlier : List.of(number, Math.max(0, number - random.nextInt(2000)), number / 3)) {
                read.putIfAbsent(earlier, history.read(positions.get(earlier)));
                assertThat(history.read(positions.get(earlier)).value().text().strip())
                        .isEqualTo("" + earlier);
            }
        }

        read.forEach((number, item) -> assertThat(item.value().text().strip()).isEqualTo("" + number));
        overwrite(positions.get(39_000), new byte[100]);
        assertThat(history.read(positions.get(39_000)).value().text())
                .as("from memory")
                .startsWith("39000");
    }

    @Test
    void aFileThatWasCutShortIsDamagedFromItsLastWholeRecord() {
        write(SALTED);
        Disk.File file = disk.open("shard/history");
        file.truncate(positions.get(3) + 5);
        file.close();

        assertDamagedAt(3, () -> stored.prepare(history.end()));
    }
}
