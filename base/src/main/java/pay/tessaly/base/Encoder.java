package pay.tessaly.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Builds the binary form of a command, message or stored record. {@link Decoder} reads it back. */
public final class Encoder {
    private static final int MAX_NUMBER_BYTES = 10;
    private static final int SPARE_SHARE = 64;

    /** Less is quicker to copy than to keep track of. */
    private static final int LEAST_SHARED_BYTES = 512;

    /** Bytes that belong before an offset of the buffer, and are not in it. */
    record Shared(int offset, int length, Encodable content) {}

    private byte[] buffer;
    private int size;

    /** Null unless it is making {@link Pieces}. */
    private @Nullable List<Shared> shared;

    private int sharedBytes;

    public Encoder() {
        this(128);
    }

    public Encoder(int capacityBytes) {
        buffer = new byte[capacityBytes];
    }

    static Encoder sharingInto(List<Shared> shared) {
        Encoder out = new Encoder();
        out.shared = shared;
        return out;
    }

    /** Seven bits a byte, so that small numbers are short. A negative number takes ten bytes. */
    public Encoder number(long value) {
        if ((value & ~0x7FL) == 0 && size < buffer.length) {
            buffer[size++] = (byte) value;
            return this;
        }
        return longNumber(value);
    }

    /** Apart, so that the usual case is small enough to be inlined everywhere. */
    private Encoder longNumber(long value) {
        reserve(MAX_NUMBER_BYTES);
        int at = size;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            buffer[at++] = (byte) (rest | 0x80);
        }
        buffer[at] = (byte) rest;
        size = at + 1;
        return this;
    }

    public Encoder flag(boolean value) {
        return number(value ? 1 : 0);
    }

    /** Writes the constant's position, so a stored enum may only ever grow at its end. */
    public Encoder choice(Enum<?> value) {
        return number(value.ordinal());
    }

    public Encoder text(String value) {
        return value.isEmpty() ? number(0) : bytes(value.getBytes(UTF_8));
    }

    /** Like {@link #text(String)}, for a parser's buffer. */
    public Encoder text(char[] chars, int offset, int length) {
        int start = size;
        number(length).reserve(length);
        byte[] into = buffer;
        int at = size;
        int seen = 0;
        for (int i = 0; i < length; i++) {
            into[at + i] = (byte) chars[offset + i];
            seen |= chars[offset + i];
        }
        return seen < 0x80 ? cutTo(at + length) : cutTo(start).text(new String(chars, offset, length));
    }

    public Encoder bytes(byte[] value) {
        return number(value.length).raw(value, 0, value.length);
    }

    public Encoder bytes(Encoder value) {
        return number(value.size).raw(value);
    }

    /** Like {@link #bytes}, with no buffer of its own. */
    public Encoder nested(Encodable value) {
        int from = size;
        // The length is inserted afterwards, which would move what is shared.
        List<Shared> outer = shared;
        shared = null;
        value.write(this);
        shared = outer;
        return insertLength(from);
    }

    /** Like {@link #nested}, with the length in four bytes. The value may {@link #share}. */
    public Encoder nested32(Encodable value) {
        int from = fixed32(0).size;
        int sharedBefore = sharedBytes;
        value.write(this);
        return fixed32At(from - Integer.BYTES, size - from + sharedBytes - sharedBefore);
    }

    /**
     * Writes content of a known length. {@link Pieces} keep it instead of a copy, so it must always write the same bytes, on any
     * thread.
     */
    public Encoder share(int length, Encodable content) {
        if (shared == null || length < LEAST_SHARED_BYTES) {
            content.write(this);
        } else {
            shared.add(new Shared(size, length, content));
            sharedBytes += length;
        }
        return this;
    }

    /** Like {@link #bytes}, behind a checksum. The payload must not be empty, so that zeros never pass for one. */
    public Encoder checked(Encoder payload) {
        return checked(payload, 0);
    }

    /** It reads back only with the same salt. */
    public Encoder checked(Encoder payload, int salt) {
        return fixed32(salt ^ checksum(payload.buffer, 0, payload.size)).bytes(payload);
    }

    static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    public <T> Encoder list(Collection<T> items, BiConsumer<T, Encoder> writer) {
        number(items.size());
        for (T item : items) {
            writer.accept(item, this);
        }
        return this;
    }

    public Encoder fixed32(int value) {
        reserve(Integer.BYTES);
        size += Integer.BYTES;
        return fixed32At(size - Integer.BYTES, value);
    }

    public Encoder fixed64(long value) {
        return fixed32((int) (value >>> Integer.SIZE)).fixed32((int) value);
    }

    public Encoder fixed32At(int offset, int value) {
        BigEndian.putInt(buffer, offset, value);
        return this;
    }

    public Encoder raw(Encoder other) {
        return raw(other.buffer, 0, other.size);
    }

    public Encoder raw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, buffer, size, length);
        size += length;
        return this;
    }

    public int size() {
        return size;
    }

    public Encoder clear() {
        return cutTo(0);
    }

    /** Drops all from this offset on. */
    public Encoder cutTo(int newSize) {
        size = newSize;
        return this;
    }

    /** Makes all from this offset on into what {@link #bytes} would have written. */
    Encoder insertLength(int offset) {
        int length = size - offset;
        int lengthBytes = number(length).size - offset - length;
        reserve(MAX_NUMBER_BYTES);
        System.arraycopy(buffer, offset, buffer, offset + lengthBytes, length);
        int end = size;
        return cutTo(offset).number(length).cutTo(end);
    }

    public byte[] toBytes() {
        return Arrays.copyOf(buffer, size);
    }

    /** The live buffer, of which {@link #size} bytes count. */
    public byte[] array() {
        return buffer;
    }

    private void reserve(int bytes) {
        if (buffer.length - size < bytes) {
            grow(bytes);
        }
    }

    /** With a little to spare, or the few bytes that follow a long value would double it. */
    private void grow(int bytes) {
        buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, Math.addExact(size + bytes / SPARE_SHARE, bytes)));
    }
}
