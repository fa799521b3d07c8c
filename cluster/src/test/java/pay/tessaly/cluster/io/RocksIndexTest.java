package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cluster.host.CorruptException;

class RocksIndexTest {
    private static final int KEYS = 2000;
    private static final int FLIPS = 60;

    /** A key that is wrongly missing would let an id be charged a second time. */
    @Test
    void aDamagedTableNeverHidesAKey(@TempDir Path folder) throws Exception {
        Path original = folder.resolve("original");
        RocksIndex index = new RocksIndex(original);
        Map<String, Long> positions =
                LongStream.range(0, KEYS).boxed().collect(Collectors.toMap(number -> "key" + number, number -> number));
        index.add(positions, KEYS);
        index.flush();
        index.close();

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
