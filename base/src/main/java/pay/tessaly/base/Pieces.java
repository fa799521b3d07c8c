package pay.tessaly.base;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A long binary form that never changes, such as a shard's image. What its writer {@linkplain Encoder#share shares} stays where it
 * is, so making one takes neither the time nor the memory of a copy. Any thread may read it.
 */
public final class Pieces implements Encodable {
    private static final int STRETCH_BYTES = 256 << 10;

    public static final Pieces EMPTY = of(new byte[0]);

    private record Piece(int length, Encodable content) {}

    private final List<Piece> pieces = new ArrayList<>();
    /** Null unless it lies in one array. */
    private final @Nullable Text whole;

    private final int size;

    private Pieces(Text own, List<Encoder.Shared> shared) {
        int done = 0;
        for (Encoder.Shared each : shared) {
            addStretches(own, done, each.offset());
            pieces.add(new Piece(each.length(), each.content()));
            done = each.offset();
        }
        addStretches(own, done, own.length());
        whole = shared.isEmpty() ? own : null;
        size = pieces.stream().mapToInt(Piece::length).reduce(0, Math::addExact);
    }

    private void addStretches(Text own, int from, int to) {
        for (int at = from; at < to; at += STRETCH_BYTES) {
            int start = own.from() + at;
            int length = Math.min(STRETCH_BYTES, to - at);
            pieces.add(new Piece(length, out -> out.raw(own.bytes(), start, length)));
        }
    }

    /** The value's binary form as it is now. */
    public static Pieces of(Encodable value) {
        List<Encoder.Shared> shared = new ArrayList<>();
        Encoder own = Encoder.sharingInto(shared);
        value.write(own);
        return new Pieces(new Text(own.array(), 0, own.size()), shared);
    }

    /** It makes no copy. */
    public static Pieces of(byte[] bytes) {
        return restOf(new Decoder(bytes));
    }

    /** It makes no copy. */
    public static Pieces restOf(Decoder in) {
        return new Pieces(in.unread(), List.of());
    }

    /** @param reader gives the bytes from a position, whenever they are needed */
    public static Pieces readBy(int size, BiFunction<Integer, Integer, byte[]> reader) {
        return of(out -> {
            for (int at = 0; at < size; at += STRETCH_BYTES) {
                int from = at;
                int length = Math.min(STRETCH_BYTES, size - at);
                out.share(length, to -> to.raw(reader.apply(from, length), 0, length));
            }
        });
    }

    public int size() {
        return size;
    }

    @Override
    public void write(Encoder out) {
        pieces.forEach(piece -> out.share(piece.length, piece.content));
    }

    /** Takes one stretch after the other. It must not keep the array. */
    @FunctionalInterface
    public interface Sink {
        void write(long position, byte[] bytes, int length);
    }

    public void forEachStretch(Sink sink) {
        Encoder stretch = new Encoder();
        long position = 0;
        for (Piece piece : pieces) {
            piece.content.write(stretch);
            if (stretch.size() >= STRETCH_BYTES) {
                sink.write(position, stretch.array(), stretch.size());
                position += stretch.size();
                stretch.clear();
            }
        }
        if (stretch.size() > 0) {
            sink.write(position, stretch.array(), stretch.size());
        }
    }

    /** As {@link Encoder#checked} would. */
    public void writeChecked(Encoder out) {
        write(out.fixed32(checksum()).number(size));
    }

    public int checksum() {
        CRC32C crc = new CRC32C();
        forEachStretch((_, bytes, length) -> crc.update(bytes, 0, length));
        return (int) crc.getValue();
    }

    /** Fewer bytes at the end, and none beyond it. */
    public byte[] copy(int from, int maxBytes) {
        Encoder found = new Encoder();
        long start = 0;
        for (Piece piece : pieces) {
            if (found.size() == 0 && start + piece.length <= from) {
                start += piece.length;
            } else if (start + found.size() < (long) from + maxBytes) {
                piece.content.write(found);
            } else {
                break;
            }
        }
        int skipped = (int) Math.min(from - start, found.size());
        return Arrays.copyOfRange(found.array(), skipped, skipped + Math.min(maxBytes, found.size() - skipped));
    }

    /** It makes a copy unless it lies in one array. */
    public Decoder decoder() {
        return whole == null
                ? new Decoder(toBytes())
                : new Decoder(whole.bytes(), whole.from(), whole.from() + whole.length());
    }

    /** It makes a copy unless it fills one array, so the result must not be changed. */
    @Override
    public byte[] toBytes() {
        if (whole != null && whole.length() == whole.bytes().length) {
            return whole.bytes();
        }
        byte[] all = new byte[size];
        forEachStretch((position, bytes, length) -> System.arraycopy(bytes, 0, all, (int) position, length));
        return all;
    }
}
