package pay.tessaly.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.Logs;
import pay.tessaly.cluster.store.ShardLog;

class FloorOffersTest {
    private static final int ASKER = 1;
    private static final long NONCE = 42;

    /** Only such a commit shows that the leader hasn't been deposed. */
    @Test
    void aLeaderOffersOnlyAnEntryThatWasWrittenAfterTheProbeAndHasCommitted(@TempDir Path folder) {
        ShardLog log = Logs.of(new FileDisk(folder), 2);
        log.raiseTerm(1);
        FloorOffers offers = new FloorOffers(log);
        log.applyNext();
        assertThat(offers.onProbe(ASKER, NONCE)).isNull();

        log.applyNext();
        assertThat(offers.onProbe(ASKER, NONCE))
                .as("an entry from before the probe")
                .isNull();
        Logs.grow(log, 1);
        assertThat(offers.onProbe(ASKER, NONCE)).as("one that hasn't committed").isNull();

        log.applyNext();
        assertThat(offers.onProbe(ASKER, NONCE)).isEqualTo(new FloorOffers.Offer(NONCE, new LogPosition(1, 3)));
        assertThat(offers.onProbe(ASKER, NONCE + 1))
                .as("for the asker's next start")
                .isNull();
    }
}
