package pay.tessaly.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.io.FileDisk;

class WalTest {
    private static final int SEGMENT_BYTES = 100;
    private static final int RECORDS = 30;

    @TempDir
    Path folder;

    private Disk disk;
    private Owner owner = Logs.OWNER;
    private final List<Long> recovered = new ArrayList<>();
    private final List<Long> gaps = new ArrayList<>();

    @BeforeEach
    void openDisk() {
        disk = new FileDisk(folder);
    }

    private Wal open(long neededFrom) {
        return open(neededFrom, new LogSummary(0, Map.of()), Runnable::run);
    }

    private Wal open(long neededFrom, LogSummary summary, Executor writer) {
        recovered.clear();
        gaps.clear();
        long end = new LogReader(disk, owner.logId(), neededFrom, new LogReader.Listener() {
                    @Override
                    public void onRecord(int shard, long position, Decoder record) {
                        if (position >= neededFrom) {
                            recovered.add(record.number());
                        }
                    }

                    @Override
                    public void onGap(long from, long to) {
                        gaps.add(from);
                    }
                })
                .recover(summary);
        Wal wal = new Wal(new Segments(disk, SEGMENT_BYTES), writer, () -> owner, end, Math.max(end, neededFrom));
        wal.keep(0, neededFrom);
        return wal;
    }

    private void flip(long position) throws IOException {
        Path file = folder.resolve("log/" + Segments.segmentOf(position));
        byte[] bytes = Files.readAllBytes(file);
        bytes[(int) Segments.offsetOf(position)] ^= 1;
        Files.write(file, bytes);
    }

    private static void append(Wal wal, long from, long upTo) {
        LongStream.range(from, upTo).forEach(number -> {
            wal.append(new Encoder().number(0).number(number).text("padding"));
            wal.writeSoon();
        });
    }

    private static List<Long> numbers(long from, long upTo) {
        return LongStream.range(from, upTo).boxed().toList();
    }

    @Test
    void aRecordIsDurableOnlyOnceTheWriterHasRun() {
        ArrayDeque<Runnable> writer = new ArrayDeque<>();
        Wal wal = open(0, null, writer::add);
        long end = wal.append(new Encoder().number(0));
        wal.writeSoon();
        List<String> told = new ArrayList<>();
        wal.whenDurable(end, Runnable::run, () -> told.add("durable"));
        assertThat(told).isEmpty();

        writer.remove().run();
        assertThat(told).containsExactly("durable");
    }

    @Test
    void oldRecordsInReusedFilesNeverComeBack() {
        Wal wal = open(0);
        append(wal, 0, RECORDS);
        long checkpoint = wal.end();
        wal.keep(0, checkpoint);
        append(wal, RECORDS, RECORDS + 14);

        append(open(checkpoint), RECORDS + 14, RECORDS + 15);
        open(checkpoint);
        assertThat(recovered).isEqualTo(numbers(RECORDS, RECORDS + 15));
        assertThat(gaps).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "flip,1,0",
        "flip,2,14",
        "flip,2,50",
        "flip,3,99",
        "cut,2,0",
        "cut,2,60",
        "cut,5,70",
        "delete,2,0",
        "delete,5,0",
        "copy,2,0"
    })
    void damageIsReportedAndCostsOnlyTheRecordsThatItTouches(String how, int segment, int offset) throws IOException {
        Wal written = open(0);
        append(written, 0, RECORDS);
        Path file = folder.resolve("log/" + segment);
        switch (how) {
            case "flip" -> flip(Segments.startOf(segment) + offset);
            case "cut" -> Files.write(file, Arrays.copyOf(Files.readAllBytes(file), offset));
            case "copy" -> Files.write(file, disk.read("log/1"));
            default -> Files.delete(file);
        }

        Wal wal = open(0, written.summary(), Runnable::run);
        List<Long> kept = new ArrayList<>(recovered);
        assertThat(gaps).hasSize(1);
        assertThat(kept)
                .isSorted()
                .doesNotHaveDuplicates()
                .isSubsetOf(numbers(0, RECORDS))
                .hasSizeBetween(RECORDS - (how.equals("flip") ? 1 : 6), RECORDS);

        append(wal, RECORDS, 2 * RECORDS);
        open(0);
        kept.addAll(numbers(RECORDS, 2 * RECORDS));
        assertThat(recovered).isEqualTo(kept);
    }

    @Test
    void aHoleInTheLastWriteIsTornAndOneBeforeItIsDamage() throws IOException {
        ArrayDeque<Runnable> writer = new ArrayDeque<>();
        Wal wal = open(0, null, writer::add);
        append(wal, 0, 1);
        long inFirstWrite = wal.end() - 1;
        writer.remove().run();
        append(wal, 1, 2);
        long inLastWrite = wal.end() - 1;
        append(wal, 2, 4);
        writer.remove().run();

        flip(inLastWrite);
        open(0);
        assertThat(recovered).containsExactly(0L);
        assertThat(gaps).isEmpty();

        open(0, wal.summary(), Runnable::run);
        assertThat(recovered).containsExactly(0L, 2L, 3L);
        assertThat(gaps).hasSize(1);

        flip(inLastWrite);
        flip(inFirstWrite);
        open(0);
        assertThat(recovered).containsExactly(1L, 2L, 3L);
        assertThat(gaps).hasSize(1);
    }

    @Test
    void aLogOfTheOldFormWithNoSummaryIsReadPastItsDamage() throws IOException {
        owner = new Owner(7, "n1", FeatureLevel.V0_2);
        append(open(0), 0, 5);
        flip(Segments.startOf(1) + 40);
        owner = Logs.OWNER;

        open(0, null, Runnable::run);

        assertThat(recovered).containsExactly(0L, 2L, 3L, 4L);
        assertThat(gaps).hasSize(1);
    }

    @Test
    void theEntriesOfOneTurnShareAWrite() {
        ArrayDeque<Runnable> turn = new ArrayDeque<>();
        List<Runnable> writes = new ArrayList<>();
        Wal wal = open(0, null, write -> {
            writes.add(write);
            write.run();
        });
        Logs.grow(new ShardLog(0, wal, turn::add, new LogState()), 1);
        Logs.grow(new ShardLog(1, wal, turn::add, new LogState()), 1);
        turn.forEach(Runnable::run);
        assertThat(writes).hasSize(1);
        assertThat(wal.isDurable(wal.end())).isTrue();
    }

    @Test
    void aReplayNeverSplicesTwoLogsAndKnowsHowFarOneWent() throws IOException {
        Wal wal = open(0);
        ShardLog log = new ShardLog(0, wal, Runnable::run, new LogState());
        Logs.grow(log, 2);
        log.truncateFrom(2);
        long truncation = wal.end() - 1;
        log.append(new LogItem(new LogPosition(2, 2), new byte[0]));
        log.append(new LogItem(new LogPosition(2, 3), new byte[0]));
        long lastEntry = wal.end() - 1;
        assertThat(replay(null).last()).isEqualTo(new LogPosition(2, 3));

        flip(truncation);
        assertThat(replay(null).last()).isEqualTo(new LogPosition(1, 2));
        assertThat(replay(null).lost).isEqualTo(new LogPosition(2, 3));

        flip(truncation);
        flip(lastEntry);
        assertThat(replay(wal.summary()).last()).isEqualTo(new LogPosition(2, 2));
        assertThat(replay(wal.summary()).lost).isEqualTo(new LogPosition(2, 3));
    }

    private LogState replay(LogSummary summary) {
        LogState state = new LogState();
        LogReplay replay = new LogReplay(summary);
        replay.add(0, new Checkpoint(0, 0, state, Pieces.EMPTY));
        new LogReader(disk, owner.logId(), 0, replay).recover(summary);
        replay.finish();
        return state;
    }

    @ParameterizedTest
    @EnumSource
    void aFileOfAnotherVersionIsRefusedAndLeftAlone(Format format) {
        byte[] future = new Encoder()
                .checked(new Encoder().text(format.name()).number(99))
                .text("content")
                .toBytes();
        String file = format == Format.LOG ? "log/1" : "history";
        disk.replace("shard/" + file, future);
        disk.replace(file, future);

        assertThatThrownBy(() -> {
                    switch (format) {
                        case LOG -> open(0);
                        case HISTORY ->
                            Logs.history(disk, HistoryChecksums.Plain.ALL).close();
                        default -> format.read(disk, file);
                    }
                })
                .isInstanceOf(Format.UnknownVersionException.class)
                .hasMessageContaining(format + " version 99");
        assertThat(disk.read(file)).isEqualTo(future);
    }
}
