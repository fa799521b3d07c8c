package pay.tessaly.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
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
                assertThat(map.entries().stream()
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
