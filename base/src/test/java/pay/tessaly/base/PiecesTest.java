package pay.tessaly.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PiecesTest {
    private final Random random = new Random(1);

    private byte[] randomBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private Encodable shared(int length) {
        byte[] bytes = randomBytes(length);
        return out -> out.share(length, to -> to.raw(bytes, 0, length));
    }

    private Encodable mixture() {
        byte[] own = randomBytes(600_000);
        Encodable large = shared(300_000);
        Encodable small = shared(20);
        Encodable middling = shared(700);
        return out -> {
            large.write(out);
            out.nested32(section -> {
                middling.write(section.bytes(own));
                middling.write(section.nested(large));
                small.write(section);
            });
            middling.write(out.text("end"));
        };
    }

    @Test
    void areTheBytesThatACopyWouldHave() {
        Encodable value = mixture();
        Pieces pieces = Pieces.of(value);

        assertThat(pieces.toBytes()).isEqualTo(value.toBytes()).hasSize(pieces.size());
        assertThat(Pieces.of(out -> pieces.writeChecked(out.number(7))).toBytes())
                .isEqualTo(new Encoder()
                        .number(7)
                        .checked(new Encoder().raw(value.toBytes(), 0, pieces.size()))
                        .toBytes());
    }

    @Test
    void mayStayInAFileThatIsReadAStretchAtATime() {
        byte[] file = randomBytes(1_000_000);
        Pieces pieces = Pieces.readBy(file.length, (from, length) -> {
            assertThat(length).isLessThan(file.length / 3);
            return Arrays.copyOfRange(file, from, from + length);
        });

        assertThat(pieces.toBytes()).isEqualTo(file);
    }

    @Test
    void giveAnyStretch() {
        Pieces pieces = Pieces.of(mixture());
        byte[] whole = pieces.toBytes();

        for (int round = 0; round < 100; round++) {
            int from = random.nextInt(whole.length);
            int length = random.nextInt(1 << random.nextInt(21));
            assertThat(pieces.copy(from, length))
                    .isEqualTo(Arrays.copyOfRange(whole, from, Math.min(whole.length, from + length)));
        }
        assertThat(pieces.copy(whole.length, 10)).isEmpty();
        assertThat(pieces.copy(whole.length + 1, 10)).isEmpty();
    }
}
