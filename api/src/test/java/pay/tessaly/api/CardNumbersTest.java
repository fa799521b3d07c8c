package pay.tessaly.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CardNumbersTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "4242424242424242",
                "4242-4242-4242-4242",
                " 4242.4242.4242.4242 ",
                "4242\u00a04242\u00a04242\u00a04242",
                "4242\u202f4242\u200b4242\u20114242",
                "\ufeff3782 822463 10005",
                "４２４２４２４２４２４２４２４２",
                "4242424242424242 12/30",
                "4242 4242 4242 4242 12/2030 123",
                "4242424242424242|12|30|123",
                "4242424242424242 exp 12/30",
                "424242424242424212/30",
                "42424242424242421230",
                "3782822463100051230",
                ";4242424242424242=30121010000?",
                "Visa 4242 4242 4242 4242, 12/30"
            })
    void aCardNumberIsFoundHoweverItIsWritten(String text) {
        assertThat(CardNumbers.occursIn(text)).isTrue();
        assertThat(CardNumbers.occursInLabel(text)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "tok_visa", "pm_4242424242424242", "4242424242424241", "4242", "card ending in 4242"})
    void aTokenPasses(String text) {
        assertThat(CardNumbers.occursIn(text)).isFalse();
        assertThat(CardNumbers.occursInLabel(text)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {1_799_318_400_000L, 1_799_318_400_000_000L, 20_270_107_104_500L})
    void timesPassAsLabelsWhateverTheirLastDigit(long time) {
        assertThat(LongStream.range(time, time + 10).mapToObj(Long::toString)).noneMatch(CardNumbers::occursInLabel);
    }

    @Test
    void randomIdsPass() {
        Random random = new Random(1);
        assertThat(Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
                        .limit(100_000))
                .noneMatch(CardNumbers::occursIn);
    }
}
