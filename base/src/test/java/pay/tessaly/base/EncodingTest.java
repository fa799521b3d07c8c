package pay.tessaly.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EncodingTest {
    @ParameterizedTest
    @CsvSource({"0,1", "127,1", "128,2", "999999999999,6", "9223372036854775807,9", "-1,10", "-9223372036854775808,10"})
    void aNumberReadsBackFromFewBytes(long value, int bytes) {
        byte[] written = new Encoder(0).number(value).toBytes();
        assertThat(written).hasSize(bytes);
        assertThat(new Decoder(written).number()).isEqualTo(value);
    }

    /** What follows a number, in the decoder's bytes or beyond them, must not count. */
    @Test
    void aNumberOfEachLengthIsReadWholeOrRefused() {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            long value = random.nextLong() >>> random.nextInt(Long.SIZE);
            byte[] written = new Encoder().number(value).toBytes();
            int from = random.nextInt(3);
            int end = from + written.length;
            byte[] among = new byte[end + random.nextInt(12)];
            random.nextBytes(among);
            System.arraycopy(written, 0, among, from, written.length);
            Decoder in = new Decoder(among, from, random.nextInt(end, among.length + 1));
            int bytes = in.remaining();
            assertThat(in.number()).isEqualTo(value);
            assertThat(bytes - in.remaining()).isEqualTo(written.length);
            assertThatThrownBy(new Decoder(among, from, random.nextInt(from, end))::number)
                    .isInstanceOf(MalformedException.class);
        }
        byte[] eleven = {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, 0};
        assertThatThrownBy(new Decoder(eleven)::number).isInstanceOf(MalformedException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "s-17", "\u007f\u0080", "\u0100", "bücher 💳", "a\0b"})
    void textReadsBack(String text) {
        String longer = text.repeat(100);
        Decoder in =
                new Decoder(new Encoder(1).text(text).text(longer).number(7).toBytes());
        assertThat(List.of(in.text(), in.text(), in.number())).containsExactly(text, longer, 7L);
        assertThat(in.remaining()).isZero();
    }

    @Test
    void aCheckedRecordSurvivesNoFlippedBitCutOrOtherSalt() {
        byte[] whole = new Encoder().checked(new Encoder().text("forty-two"), 5).toBytes();
        assertThat(new Decoder(whole).checked(5).text()).isEqualTo("forty-two");
        assertThat(new Decoder(whole).checked(6)).isNull();
        assertThat(new Decoder(new byte[64]).checked()).isNull();
        for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
            byte[] damaged = whole.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            Decoder in = new Decoder(damaged);
            assertThat(in.checked(5)).isNull();
            assertThat(in.remaining()).isEqualTo(whole.length);
            assertThat(new Decoder(whole, 0, bit / Byte.SIZE).checked(5)).isNull();
        }
    }

    @Test
    void noiseIsReadOrRefusedAsMalformed() {
        Random random = new Random(1);
        int refused = 0;
        for (int round = 0; round < 5000; round++) {
            byte[] noise = new byte[random.nextInt(40)];
            random.nextBytes(noise);
            Decoder in = new Decoder(noise);
            try {
                assertThat(in.list(Decoder::bytes)).hasSizeLessThan(noise.length);
                in.choice(List.of("a", "b"));
                in.fixed32();
            } catch (MalformedException _) {
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(4000);
    }
}
