package pay.tessaly.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaggedFieldsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 55, 56, 127, 128, 8190, 20_000})
    void fieldsOfAnyLengthReadBackInAnyOrder(int length) {
        String text = "x".repeat(length);
        Encoder out = TaggedFields.writeIfAny(new Encoder(0).number(5))
                .number(1, -7)
                .text(2, text)
                .nested(9, to -> TaggedFields.write(to).text(1, text).end())
                .flag(63, true)
                .end()
                .number(6);
        Decoder in = new Decoder(out.toBytes());
        assertThat(in.number()).isEqualTo(5);
        TaggedFields fields = TaggedFields.readIfAny(in, 63);
        assertThat(in.rest()).containsExactly(6);
        assertThat(fields.flag(63)).isTrue();
        String inner = fields.nested(9, from -> TaggedFields.read(from, 1).text(1));
        assertThat(inner).isEqualTo(text);
        assertThat(fields.text(2)).isEqualTo(text);
        assertThat(fields.number(1)).isEqualTo(-7);
        assertThat(fields.count(3)).isZero();
    }

    @Test
    void unsetFieldsLeaveAReleasedFormAsItWasAndCostANewOneAByte() {
        assertThat(unset(TaggedFields.writeIfAny(new Encoder().number(5)))).containsExactly(5);
        assertThat(unset(TaggedFields.write(new Encoder().number(5)))).containsExactly(5, 0);

        Decoder released = new Decoder(new byte[] {5});
        assertThat(TaggedFields.readIfAny(released, 4).text(3)).isEmpty();
        assertThat(released.number()).isEqualTo(5);
        assertThat(TaggedFields.readIfAny(released, 4).isEmpty()).isTrue();
    }

    private static byte[] unset(TaggedFields.Writer fields) {
        return fields.number(1, 0)
                .flag(2, false)
                .text(3, "")
                .nested(4, null)
                .end()
                .toBytes();
    }

    @Test
    void aFieldThatIsUnknownRepeatedCutOrOfAnotherTypeIsRefused() {
        byte[] block = TaggedFields.write(new Encoder()).text(3, "abc").end().toBytes();
        assertThatThrownBy(() -> TaggedFields.read(new Decoder(block), 2)).isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> TaggedFields.read(new Decoder(block), 3).number(3))
                .isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> TaggedFields.read(new Decoder(new byte[] {4, 2, 1, 2, 1}), 3))
                .isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> TaggedFields.read(new Decoder(new byte[] {3, 3, 2, 'a', 'b'}), 3))
                .isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> TaggedFields.write(new Encoder()).number(2, 0).number(2, 1))
                .isInstanceOf(IllegalStateException.class);
    }
}
