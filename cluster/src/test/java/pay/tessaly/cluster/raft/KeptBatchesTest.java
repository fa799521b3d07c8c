package pay.tessaly.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.store.LogPosition;

class KeptBatchesTest {
    /** With its overhead, an entry counts as 1 KiB. */
    private static final int BATCH_BYTES = 960;

    private final KeptBatches kept = new KeptBatches(640 << 10);
    private long index;

    private void apply(int entries, long unneededUpTo) {
        for (int i = 0; i < entries; i++) {
            kept.applied(new LogPosition(1, ++index), new KeptBatches.Payload(new byte[BATCH_BYTES]), unneededUpTo);
        }
    }

    @Test
    void aShortTailIsKeptWhenAllHaveEverything() {
        apply(100, Long.MAX_VALUE);
        assertThat(kept.lastReleased()).isEqualTo(new LogPosition(1, 90));
    }

    @Test
    void whatAFollowerLacksIsKeptUpToTheLimit() {
        apply(300, 5);
        assertThat(kept.lastReleased().index()).isEqualTo(5);
        apply(700, 5);
        assertThat(kept.lastReleased().index()).isEqualTo(360);
    }
}
