package pay.tessaly.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextHashTest {
    @ParameterizedTest
    @ValueSource(strings = {"0f8fad5b-d9cb-469f-a165-70867728950e", "seller-of-crème-brûlée-東京"})
    void aTextHashesAlikeWhereverItLies(String longest) {
        for (int length = 0; length <= longest.length(); length++) {
            String id = longest.substring(0, length);
            Text inside = new Decoder(new Encoder()
                            .text("all before")
                            .text(id)
                            .text("after")
                            .toBytes())
                    .skipText()
                    .slice();

            assertThat(HashRange.hash(inside)).isEqualTo(HashRange.hash(id));
            assertThat(ByteHash.of(inside, 7)).isEqualTo(ByteHash.of(Text.of(id), 7));
        }
    }
}
