package pay.tessaly.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Pieces;

class CheckpointTest {
    /** A replica that forgot it would count the votes of a peer that is out, while the others start without that peer. */
    @Test
    void itKeepsTheQuorumMarkThatTheTrimmedLogHad() {
        LogState log = new LogState();
        log.appliedMark =
                QuorumMark.ALL_IN.with(new QuorumMark.Absence(QuorumMark.Stage.OUT, 2, 3, new LogPosition(2, 7)));

        byte[] saved = new Checkpoint(0, HistoryFile.START, log, Pieces.of(new byte[0])).toBytes();

        assertThat(Checkpoint.read(new Decoder(saved)).log().appliedMark).isEqualTo(log.appliedMark);
    }
}
