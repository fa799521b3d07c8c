package pay.tessaly.cluster.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PackedUuidsTest {
    @Test
    void aUuidTakesSeventeenBytes() {
        byte[] text = ("order " + new UUID(-77, 12_345)).getBytes(ISO_8859_1);

        assertThat(PackedUuids.pack(text, text.length)).hasSize(1 + "order ".length() + 17);
    }

    @Test
    void anyBytesComeBackAsTheyWere() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 20_000; round++) {
            StringBuilder text = new StringBuilder();
            for (int parts = random.nextInt(6); parts > 0; parts--) {
                String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
                int cut = random.nextInt(uuid.length());
                text.append(
                        switch (random.nextInt(5)) {
                            case 0 -> uuid.toUpperCase(Locale.ROOT);
                            case 1 -> uuid.substring(cut);
                            case 2 -> uuid.substring(0, cut) + (char) random.nextInt(256) + uuid.substring(cut + 1);
                            default -> uuid;
                        });
            }
            byte[] plain = text.toString().getBytes(ISO_8859_1);
            byte[] packed = PackedUuids.pack(Arrays.copyOf(plain, plain.length + 40), plain.length);
            byte[] back = new byte[plain.length];

            assertThat(PackedUuids.unpack(packed, packed.length, back)).isEqualTo(plain.length);
            assertThat(back).isEqualTo(plain);
        }
    }
}
