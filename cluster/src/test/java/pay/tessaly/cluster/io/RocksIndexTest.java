package pay.tessaly.cluster.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.KeyPositions;

class RocksIndexTest {
    private static final int KEYS = 2000;
    private static final int MANY_KEYS = 1_000_000;
    private static final int FLIPS = 60;

    /** A key that is wrongly missing would let an id be charged a second time. */
    @Test
    void aDamagedTableNeverHidesAKey(@TempDir Path folder) throws Exception {
        Path original = folder.resolve("original");
        Map<String, Long> positions = fill(original);

        int noticed = 0;
        for (int flip = 0; flip < FLIPS; flip++) {
            Path copy = Files.createDirectory(folder.resolve("copy" + flip));
            for (String name : original.toFile().list()) {
                byte[] bytes = Files.readAllBytes(original.resolve(name));
                if (name.endsWith(".sst")) {
                    // Most flips are near the end, where the filter, the table's own index and the footer are.
                    bytes[(int) ((bytes.length - 1) * (1 - Math.pow((double) flip / FLIPS, 3)))] ^= 1;
                }
                Files.write(copy.resolve(name), bytes);
            }
            noticed += isNoticed(copy, positions) ? 1 : 0;
        }
        assertThat(noticed).isGreaterThan(FLIPS / 4);
    }

    /** A crash while an index is being deleted leaves any of its files. */
    @Test
    void anIndexThatLacksAFileIsWholeOrEmptyOrRefused(@TempDir Path folder) throws Exception {
        Path original = folder.resolve("original");
        Map<String, Long> positions = fill(original);
        FileDisk disk = new FileDisk(folder);
        for (String victim : original.toFile().list()) {
            for (String harm : List.of("deleted", "emptied", "halved", "flipped")) {
                Path copy = Files.createDirectory(folder.resolve(victim + "-" + harm));
                for (String name : original.toFile().list()) {
                    Files.copy(original.resolve(name), copy.resolve(name));
                }
                harm(copy.resolve(victim), harm);
                Disk.Index index;
                try {
                    index = disk.openIndex(victim + "-" + harm);
                } catch (CorruptException damage) {
                    assertThat(damage.part()).isEqualTo(CorruptException.Part.INDEX);
                    continue;
                }
                try {
                    boolean whole = index.coveredUpTo() == KEYS;
                    positions.forEach((key, position) -> assertThat(index.find(key))
                            .as("%s", copy)
                            .isEqualTo(whole ? position : Disk.Index.MISSING));
                } catch (CorruptException _) {
                    assertThat(copy.getFileName().toString()).endsWith(".sst-flipped");
                } finally {
                    index.close();
                }
            }
        }
    }

    @Test
    void theLastPositionOfAKeyCounts(@TempDir Path folder) {
        Map<String, Long> last = new HashMap<>();
        KeyPositions added = new KeyPositions();
        SplittableRandom random = new SplittableRandom(1);
        for (long position = 0; position < 20 * KEYS; position++) {
            String prefix = List.of("", "é", "alike-in-sixteen-bytes-").get(random.nextInt(3));
            String key = prefix + random.nextInt(KEYS);
            added.add(key, position);
            last.put(key, position);
        }
        RocksIndex index = new RocksIndex(folder);
        try {
            index.add(added, 1);
            last.forEach((key, position) -> assertThat(index.find(key)).as(key).isEqualTo(position));
        } finally {
            index.close();
        }
    }

    @Test
    void memoryOutsideTheCacheDoesNotGrowWithTheKeys(@TempDir Path folder) throws Exception {
        RocksIndex index = new RocksIndex(folder);
        try {
            index.add(KeyPositions.of(positions(MANY_KEYS / 4)), 1);
            index.flush();
            assertThat(index.bytesOutsideCache()).isLessThan(MANY_KEYS / 4 / 10);
        } finally {
            index.close();
        }
    }

    /** Version 0.1.0 wrote each table's filter in one piece, which is too large for the cache to keep by itself. */
    @Test
    void anOldTablesFilterIsNotReadAgainForEachKey(@TempDir Path folder) throws Exception {
        new RocksIndex(folder).close();
        try (Options old = new Options()
                        .setWriteBufferSize(256 << 20)
                        .setCompressionType(CompressionType.NO_COMPRESSION)
                        .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(new BloomFilter(10)));
                RocksDB db = RocksDB.open(old, folder.toString());
                WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
                FlushOptions flush = new FlushOptions()) {
            for (int number = 0; number < MANY_KEYS; number++) {
                db.put(
                        unlogged,
                        ("key" + number).getBytes(UTF_8),
                        new Encoder().number(number).toBytes());
            }
            db.flush(flush);
        }
        RocksIndex index = new RocksIndex(folder);
        try {
            assertThat(index.find("key77")).isEqualTo(77);
            long before = bytesRead();
            for (int number = 0; number < 100; number++) {
                assertThat(index.find("key" + number + "x")).isEqualTo(Disk.Index.MISSING);
            }
            assertThat(bytesRead() - before).isLessThan(MANY_KEYS);
        } finally {
            index.close();
        }
    }

    private static long bytesRead() throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst().replace("rchar: ", ""));
    }

    private static Map<String, Long> positions(int count) {
        return LongStream.range(0, count).boxed().collect(Collectors.toMap(number -> "key" + number, number -> number));
    }

    private static void harm(Path file, String how) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        if (how.equals("deleted")) {
            Files.delete(file);
        } else if (how.equals("flipped") && bytes.length > 1) {
            bytes[bytes.length - 2] ^= 1;
            Files.write(file, bytes);
        } else {
            Files.write(file, Arrays.copyOf(bytes, how.equals("halved") ? bytes.length / 2 : 0));
        }
    }

    private static Map<String, Long> fill(Path folder) throws RocksDBException {
        RocksIndex index = new RocksIndex(folder);
        Map<String, Long> positions = positions(KEYS);
        index.add(KeyPositions.of(positions), KEYS);
        index.flush();
        index.close();
        return positions;
    }

    private static boolean isNoticed(Path folder, Map<String, Long> positions) {
        RocksIndex index = null;
        try {
            index = new RocksIndex(folder);
            for (Map.Entry<String, Long> each : positions.entrySet()) {
                assertThat(index.find(each.getKey())).isEqualTo(each.getValue());
            }
            return false;
        } catch (CorruptException _) {
            return true;
        } finally {
            Optional.ofNullable(index).ifPresent(RocksIndex::close);
        }
    }
}
