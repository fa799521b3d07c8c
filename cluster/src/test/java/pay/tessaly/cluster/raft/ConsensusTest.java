package pay.tessaly.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.impl.log.RaftLog;
import org.junit.jupiter.api.Test;

class ConsensusTest {
    @Test
    void theLibraryNeverKeepsEntriesFromBeforeItsStart() {
        for (long start = 0; start < 20_000; start++) {
            int every = RaftMember.config(start, start).getCommitCountToTakeSnapshot();
            long firstTrim = start - start % every + every;
            assertThat(firstTrim - RaftLog.getMaxLogEntryCountToKeepAfterSnapshot(every))
                    .isGreaterThanOrEqualTo(start);
        }
    }
}
