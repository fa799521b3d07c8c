package pay.tessaly.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A text in UTF-8, where it lies in a binary form or a message. It is compared and copied without a string being made, and is
 * good for as long as those bytes stay as they are. Its binary form is that of {@link Encoder#text(String)}.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Text(byte[] bytes, int from, int length) implements Encodable {
    public static final Text EMPTY = new Text(new byte[0], 0, 0);

    public static Text of(String text) {
        if (text.isEmpty()) {
            return EMPTY;
        }
        byte[] utf8 = text.getBytes(UTF_8);
        return new Text(utf8, 0, utf8.length);
    }

    /** The one whose binary form starts here, in bytes that have been checked. */
    public static Text at(byte[] bytes, int offset) {
        return bytes[offset] >= 0
                ? new Text(bytes, offset + 1, bytes[offset])
                : new Decoder(bytes, offset, bytes.length).slice();
    }

    public boolean isEmpty() {
        return length == 0;
    }

    @Override
    public void write(Encoder out) {
        out.number(length).raw(bytes, from, length);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Text that
                && length == that.length
                && Arrays.equals(bytes, from, from + length, that.bytes, that.from, that.from + length);
    }

    @Override
    public int hashCode() {
        return toString().hashCode();
    }

    @Override
    public String toString() {
        return length == 0 ? "" : new String(bytes, from, length, UTF_8);
    }
}
