package pay.tessaly.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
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
            model.remove(key);
            if (random.nextInt(3) == 0) {
                map.remove(key);
                assertThat(map.get(key)).isNull();
            } else {
                String value = "v".repeat(random.nextInt(600));
                model.put(key, value);
                assertThat(map.put(key, value.length(), out -> out.text(value))).isTrue();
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
}
