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
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.io.FileDisk;

class WalTest {
    private static final int SEGMENT_BYTES = 100;
    private static final int RECORDS = 30;

    @TempDir
    Path folder;

    private Disk disk;
    private final List<Long> recovered = new ArrayList<>();

    @BeforeEach
    void openDisk() {
        disk = new FileDisk(folder);
    }

    private Wal open(long neededFrom) {
        recovered.clear();
        Wal wal = new Wal(disk, Runnable::run, SEGMENT_BYTES, List.of(neededFrom), (_, position, record) -> {
            if (position >= neededFrom) {
                recovered.add(record.number());
            }
        });
        wal.keep(0, neededFrom);
        return wal;
    }

    private static void append(Wal wal, long from, long upTo) {
        LongStream.range(from, upTo)
                .forEach(number ->
                        wal.append(new Encoder().number(0).number(number).text("padding")));
    }

    private static List<Long> numbers(long from, long upTo) {
        return LongStream.range(from, upTo).boxed().toList();
    }

    @Test
    void aRecordIsDurableOnlyOnceTheWriterHasRun() {
        ArrayDeque<Runnable> writer = new ArrayDeque<>();
        Wal wal = new Wal(disk, writer::add, SEGMENT_BYTES, List.of(), (_, _, _) -> {});
        long end = wal.append(new Encoder().number(0));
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
    }

    @ParameterizedTest
    @CsvSource({"flip,1,0", "flip,2,14", "flip,2,50", "flip,3,99", "cut,2,0", "cut,2,60", "cut,5,70", "delete,2,0"})
    void damageLeavesAPrefixThatCanBeAddedTo(String how, int segment, int offset) throws IOException {
        append(open(0), 0, RECORDS);
        Path file = folder.resolve("log/" + segment);
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, how.equals("cut") ? Arrays.copyOf(bytes, offset) : bytes);
        if (how.equals("delete")) {
            Files.delete(file);
        }

        Wal wal = open(0);
        int kept = recovered.size();
        assertThat(recovered).hasSizeLessThan(RECORDS).isEqualTo(numbers(0, kept));
        append(wal, kept, RECORDS);
        open(0);
        assertThat(recovered).isEqualTo(numbers(0, RECORDS));
    }

    @Test
    void aReplayNeverSplicesTwoLogs() {
        List<byte[]> records = new ArrayList<>();
        ShardLog log = new ShardLog(0, open(0), Runnable::run, new LogState());
        Logs.grow(log, 2);
        log.truncateFrom(2);
        log.append(new LogItem(new LogPosition(2, 2), new byte[0]));
        log.append(new LogItem(new LogPosition(2, 3), new byte[0]));
        new Wal(disk, Runnable::run, SEGMENT_BYTES, List.of(0L), (_, _, record) -> records.add(record.rest()));

        LogState whole = new LogState();
        LogState withHole = new LogState();
        records.forEach(record -> whole.replay(new Decoder(record)));
        Stream.of(0, 1, 4).forEach(number -> withHole.replay(new Decoder(records.get(number))));
        assertThat(whole.last()).isEqualTo(new LogPosition(2, 3));
        assertThat(withHole.last()).isEqualTo(new LogPosition(1, 2));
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
                        case HISTORY -> new HistoryFile(disk, "shard", HistoryFile.START + 1).close();
                        default -> format.read(disk, file);
                    }
                })
                .isInstanceOf(Format.UnknownVersionException.class)
                .hasMessageContaining(format + " version 99");
        assertThat(disk.read(file)).isEqualTo(future);
    }
}
