package pay.tessaly.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link Encoder} wrote. No input makes it read past its end or allocate more than its size. */
public final class Decoder {
    private final byte[] buffer;
    private final int end;
    private int offset;

    public Decoder(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public Decoder(byte[] buffer, int offset, int end) {
        this.buffer = buffer;
        this.offset = offset;
        this.end = end;
    }

    public long number() {
        return offset < end && buffer[offset] >= 0 ? buffer[offset++] : longNumber();
    }

    /** Apart, so that the usual case is small enough to be inlined everywhere. */
    private long longNumber() {
        long value = 0;
        int at = offset;
        for (int shift = 0; shift < Long.SIZE && at < end; shift += 7) {
            byte next = buffer[at++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                offset = at;
                return value;
            }
        }
        throw new MalformedException("a number is cut short, or is longer than ten bytes");
    }

    /** A number from 0 to {@link Integer#MAX_VALUE}. */
    public int count() {
        long value = number();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new MalformedException("expected a count, found " + value);
        }
        return (int) value;
    }

    /** Moves past a marker below 128 if it is next. Optional fields follow one, where a stored form had no room for them. */
    public boolean skipIf(int marker) {
        boolean isNext = offset < end && buffer[offset] == marker;
        offset += isNext ? 1 : 0;
        return isNext;
    }

    /** Whether the next number is this one, which is below 128. It takes nothing. */
    public boolean startsWith(int small) {
        return offset < end && buffer[offset] == small;
    }

    /** Whether the next number is from 0 to below this one, which is at most 128. It takes nothing. */
    public boolean startsBelow(int small) {
        return offset < end && (buffer[offset] & 0xFF) < small;
    }

    public boolean flag() {
        return number() != 0;
    }

    public <E> E choice(List<E> choices) {
        int position = count();
        if (position >= choices.size()) {
            throw new MalformedException("expected one of " + choices + ", found number " + position);
        }
        return choices.get(position);
    }

    public String text() {
        int length = count();
        return length == 0 ? "" : new String(buffer, skip(length), length, UTF_8);
    }

    /** Whether the next text is this one. It makes none unless that is outside ASCII. */
    public boolean takeTextEquals(String expected) {
        int length = count();
        int start = skip(length);
        if (length != expected.length()) {
            return length > expected.length() && expected.equals(new String(buffer, start, length, UTF_8));
        }
        for (int i = 0; i < length; i++) {
            if (buffer[start + i] != expected.charAt(i)) {
                return false;
            }
        }
        return true;
    }

    /** The next text, without a copy. */
    public Text slice() {
        int length = count();
        return new Text(buffer, skip(length), length);
    }

    public Decoder skipText() {
        skip(count());
        return this;
    }

    /** What {@link Encoder#bytes} wrote of {@link BigInteger#toByteArray}. */
    public BigInteger bigInteger() {
        byte[] bytes = bytes();
        if (bytes.length == 0) {
            throw new MalformedException("a number has no bytes");
        }
        return new BigInteger(bytes);
    }

    public byte[] bytes() {
        return nested().rest();
    }

    /** What {@link Encoder#bytes} wrote, without a copy. */
    public Decoder nested() {
        return take(count());
    }

    public Decoder take(int length) {
        return new Decoder(buffer, skip(length), offset);
    }

    /** What {@link Encoder#checked} wrote. If that is cut short or damaged, returns null and stays where it was. */
    public @Nullable Decoder checked() {
        return checked(0);
    }

    public @Nullable Decoder checked(int salt) {
        int start = offset;
        try {
            int expected = salt ^ fixed32();
            int length = count();
            if (length > 0 && length <= remaining() && expected == Encoder.checksum(buffer, offset, length)) {
                return take(length);
            }
        } catch (MalformedException _) {
            // The length is damaged, or the bytes end early.
        }
        offset = start;
        return null;
    }

    public <T> List<T> list(Function<Decoder, T> reader) {
        int count = count();
        if (count > remaining()) {
            throw new MalformedException("a list of " + count + " items in " + remaining() + " bytes");
        }
        List<T> items = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            items.add(reader.apply(this));
        }
        return items;
    }

    public int fixed32() {
        return BigEndian.getInt(buffer, skip(Integer.BYTES));
    }

    public long fixed64() {
        return (long) fixed32() << Integer.SIZE | Integer.toUnsignedLong(fixed32());
    }

    public byte[] rest() {
        return Arrays.copyOfRange(buffer, skip(remaining()), end);
    }

    public void copyRest(Encoder out) {
        int length = remaining();
        out.raw(buffer, skip(length), length);
    }

    /** All that is left, where it lies. It takes nothing. */
    public Text unread() {
        return new Text(buffer, offset, remaining());
    }

    public int remaining() {
        return end - offset;
    }

    /** A second reader from the same place, to look ahead with. */
    public Decoder fork() {
        return new Decoder(buffer, offset, end);
    }

    private int skip(int bytes) {
        if (bytes < 0 || bytes > end - offset) {
            throw new MalformedException("expected " + bytes + " more bytes, found " + remaining());
        }
        offset += bytes;
        return offset - bytes;
    }
}
