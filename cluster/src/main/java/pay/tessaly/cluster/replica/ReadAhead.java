package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the next pieces of a history in memory when a copy asks for them. The thread that reads runs behind the reactors, so
 * on a busy node each turn there costs far more than the read. One turn therefore reads a whole stretch.
 */
final class ReadAhead {
    /** What one turn of a worker reads, or writes and syncs. At most two are in memory for each end of a copy. */
    static final int STRETCH_BYTES = 4 << 20;

    interface PieceReader {
        /** @param then given whole records: none at the end, and null if no intact one starts there */
        void read(long from, int maxBytes, Consumer<byte @Nullable []> then);
    }

    interface StretchReader {
        /** @param then given up to so many pieces in a row, and none that the history's end would cut short */
        void read(long from, int pieceBytes, int count, Consumer<List<byte[]>> then);
    }

    private final PieceReader pieces;
    private final StretchReader stretches;
    private final NavigableMap<Long, byte[]> ready = new TreeMap<>();
    private boolean reading;

    ReadAhead(PieceReader pieces, StretchReader stretches) {
        this.pieces = pieces;
        this.stretches = stretches;
    }

    void serve(long from, int maxBytes, Consumer<byte @Nullable []> then) {
        Consumer<byte @Nullable []> answer = piece -> {
            then.accept(piece);
            if (piece != null && piece.length > maxBytes / 2) {
                refill(from + piece.length, maxBytes);
            }
        };
        byte[] piece = ready.get(from);
        if (piece == null) {
            pieces.read(from, maxBytes, answer);
        } else {
            answer.accept(piece);
        }
    }

    private void refill(long next, int pieceBytes) {
        ready.headMap(next).clear();
        if (!ready.containsKey(next)) {
            ready.clear();
        }
        Map.Entry<Long, byte[]> last = ready.lastEntry();
        long from = last == null ? next : last.getKey() + last.getValue().length;
        if (reading || from - next > STRETCH_BYTES) {
            return;
        }
        reading = true;
        stretches.read(from, pieceBytes, STRETCH_BYTES / Math.max(pieceBytes, Export.PIECE_BYTES), stretch -> {
            reading = false;
            long position = from;
            for (byte[] piece : stretch) {
                ready.put(position, piece);
                position += piece.length;
            }
        });
    }

    void clear() {
        ready.clear();
    }
}
