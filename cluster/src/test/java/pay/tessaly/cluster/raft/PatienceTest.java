package pay.tessaly.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.host.VirtualLoop;

class PatienceTest {
    private static final long DISTANT_COMMIT_MS = 110;

    private final VirtualLoop loop = new VirtualLoop();
    private final Patience patience = new Patience(loop, _ -> {});

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStallIsForgottenThoughNoCommitIsQuick(boolean isBusy) {
        patience.onElected(0);
        commitIn(4000);
        assertThat(patience.extraMs()).isEqualTo(8000);

        for (int second = 0; second < 15; second++) {
            loop.pass(1000);
            if (isBusy) {
                commitIn(DISTANT_COMMIT_MS);
            }
        }

        assertThat(patience.extraMs()).isLessThanOrEqualTo(2 * DISTANT_COMMIT_MS);
    }

    @Test
    void aSlowElectionIsAllowedForUntilTheFirstCommit() {
        patience.onElected(2000);
        loop.pass(20_000);

        assertThat(patience.extraMs()).isEqualTo(4000);
    }

    private void commitIn(long durationMs) {
        patience.onProposed();
        loop.pass(durationMs);
        patience.onFollowersSlow();
        patience.onCommit();
    }
}
