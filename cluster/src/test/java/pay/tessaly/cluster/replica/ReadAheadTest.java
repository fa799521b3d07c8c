package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
    private static final int PIECE = Export.PIECE_BYTES;
    private static final int RECORD = 1000;

    private final byte[] history = new byte[64 * PIECE];
    private final ArrayDeque<Runnable> worker = new ArrayDeque<>();
    private final ReadAhead readAhead = new ReadAhead(
            (from, maxBytes, then) -> worker.add(() -> then.accept(piece(from, maxBytes))), this::readStretch);
    private int turns;

    @BeforeEach
    void fill() {
        new Random(1).nextBytes(history);
    }

    private byte[] piece(long from, int maxBytes) {
        return Arrays.copyOfRange(
                history, (int) from, (int) Math.min(history.length, from + maxBytes / RECORD * RECORD));
    }

    private void readStretch(long from, int pieceBytes, int count, Consumer<List<byte[]>> then) {
        List<byte[]> pieces = new ArrayList<>();
        for (long at = from; pieces.size() < count && at + pieceBytes < history.length; at += pieces.getLast().length) {
            pieces.add(piece(at, pieceBytes));
        }
        worker.add(() -> then.accept(pieces));
    }

    private void copyPiece(ByteArrayOutputStream copy, int maxBytes) {
        readAhead.serve(copy.size(), maxBytes, piece -> copy.writeBytes(requireNonNull(piece)));
        for (; !worker.isEmpty(); turns++) {
            worker.remove().run();
        }
    }

    @Test
    void aCopyTakesFarFewerTurnsOfTheWorkerThanPieces() {
        ByteArrayOutputStream copy = new ByteArrayOutputStream();
        while (copy.size() < history.length / 2) {
            copyPiece(copy, PIECE);
        }
        assertThat(turns).isLessThan(8);
    }

    @Test
    void twoCopiesWithPiecesOfOtherSizesEachGetTheWholeHistory() {
        ByteArrayOutputStream one = new ByteArrayOutputStream();
        ByteArrayOutputStream other = new ByteArrayOutputStream();
        for (int round = 0; round < 70; round++) {
            copyPiece(one, PIECE);
            copyPiece(other, PIECE << round % 3);
        }
        assertThat(List.of(one, other)).allMatch(copy -> Arrays.equals(copy.toByteArray(), history));
    }
}
