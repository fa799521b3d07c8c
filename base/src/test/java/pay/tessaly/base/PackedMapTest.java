package pay.tessaly.base;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedMapTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void actsAsAMapInTheOrderOfLastPuts(long seed) {
        Random random = new Random(seed);
        Map<String, String> model = new LinkedHashMap<>();
        PackedMap map = new PackedMap();
        for (int step = 1; step <= 20_000; step++) {
            String key = "k" + random.nextInt(300);
            map.prefetch(List.of(Text.of(key), Text.EMPTY, Text.of("k" + step % 300)));
            boolean isNew = model.remove(key) == null;
            if (random.nextInt(3) == 0) {
                assertThat(map.remove(key)).isEqualTo(!isNew);
                assertThat(map.get(key)).isNull();
            } else {
                String value = "v".repeat(random.nextInt(600));
                model.put(key, value);
                assertThat(map.put(key, value.length(), out -> out.text(value))).isEqualTo(isNew);
                assertThat(map.get(key).text()).isEqualTo(value);
            }
            if (step % 1000 == 0) {
                assertThat(map.entries()
                                .map(each -> Map.entry(each.key(), each.value().text())))
                        .containsExactlyElementsOf(model.entrySet());
                assertThat(map.keysRankedUpTo(99))
                        .isEqualTo(model.keySet().stream()
                                .filter(each -> model.get(each).length() <= 99)
                                .toList());
            }
            if (step % 7000 == 0) {
                Encodable image = map::write;
                map = new PackedMap();
                map.load(new Decoder(image.toBytes()));
            }
        }
    }

    private static PackedMap withRecords(int count, int valueBytes) {
        PackedMap map = new PackedMap();
        byte[] value = new byte[valueBytes];
        for (int number = 0; number < count; number++) {
            map.put("k" + number, number, out -> out.bytes(value));
        }
        return map;
    }

    @Test
    void itsImageIsNoCopyAndOutlastsEveryChange() {
        PackedMap map = withRecords(20_000, 1000);
        Encodable form = map::write;
        byte[] before = form.toBytes();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long allocated = threads.getCurrentThreadAllocatedBytes();
        Pieces image = Pieces.of(form);
        assertThat(threads.getCurrentThreadAllocatedBytes() - allocated).isLessThan(before.length / 20);
        Stream<PackedMap.Entry> entries = map.entries();

        for (int number = 0; number < 20_000; number++) {
            map.remove("k" + number * 7 % 20_000);
            map.put("k" + number, 0, out -> out.text("changed"));
        }

        assertThat(image.toBytes()).isEqualTo(before);
        assertThat(entries.filter(each -> each.value().bytes().length == 1000).count())
                .isEqualTo(20_000);
    }

    @Test
    void aFewRecordsThatStayKeepLittleThatIsDead() {
        PackedMap map = withRecords(20_000, 1000);
        List<Integer> gone = new ArrayList<>(IntStream.range(0, 20_000).boxed().toList());
        Collections.shuffle(gone, new Random(1));
        gone.subList(0, 18_000).forEach(number -> map.remove("k" + number));

        assertThat(map.blockBytes()).isLessThan(2000 * 1020 * 3 / 2 + (2 << 20));
        assertThat(gone.subList(18_000, 20_000))
                .allMatch(number -> map.get("k" + number).bytes().length == 1000);
    }

    /** Among this many random keys, about twenty pairs share a hash. */
    @Test
    void keepsKeysWithOneHashApart() {
        List<String> keys =
                new Random(1).longs(300_000).mapToObj(Long::toString).toList();
        PackedMap map = new PackedMap();
        assertThat(keys.stream().filter(key -> !map.put(key, 0, out -> out.text(key))))
                .isEmpty();
        assertThat(keys.stream().filter(key -> !(map.get(key).text().equals(key) && map.remove(key))))
                .isEmpty();
        assertThat(map.size()).isZero();
    }
}
