package pay.tessaly.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CopyPacerTest {
    private static final int MIB = 1 << 20;

    private final CopyPacer move = new CopyPacer(true);

    /** Plays twenty pieces over a link and a disk, and gives the last one's rate in MiB a second. */
    private static long rate(CopyPacer pacer, long roundTripMs, long linkMibPerS, long diskMibPerS) {
        pacer.onAnswer(roundTripMs);
        long rate = 0;
        for (int piece = 0; piece < 20; piece++) {
            int bytes = pacer.pieceBytes();
            long fetchMs = roundTripMs + bytes * 1000L / MIB / linkMibPerS;
            long writeMs = bytes * 1000L / MIB / diskMibPerS;
            pacer.onFetched(fetchMs);
            pacer.onWritten(writeMs, bytes);
            rate = bytes * 1000L / MIB / Math.max(pacer.periodMs(bytes), Math.max(fetchMs, writeMs));
        }
        return rate;
    }

    @Test
    void aMoveTakesHalfOfWhicheverIsSlower() {
        assertThat(rate(move, 0, 500, 250)).isEqualTo(125);
        assertThat(rate(move, 0, 100, 250)).isEqualTo(50);
        assertThat(move.pieceBytes()).isEqualTo(Export.PIECE_BYTES);
    }

    @Test
    void aMoveNeverPausesBelowTheRateThatCatchesUp() {
        assertThat(rate(move, 0, 500, 20)).isEqualTo(CopyPacer.MIN_BYTES_PER_S / MIB);
    }

    @Test
    void aCopyThatAShardWaitsForTakesAll() {
        assertThat(rate(new CopyPacer(false), 0, 500, 250)).isEqualTo(250);
    }

    @Test
    void piecesGrowOverALongFastLinkAndShrinkWhenItFills() {
        assertThat(rate(move, 30, 1000, 1000)).isGreaterThan(100);
        rate(move, 30, 50, 1000);
        assertThat(move.pieceBytes()).isEqualTo(Export.PIECE_BYTES);
    }
}
