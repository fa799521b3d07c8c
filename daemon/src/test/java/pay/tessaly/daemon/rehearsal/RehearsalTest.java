package pay.tessaly.daemon.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.io.Fatal;
import pay.tessaly.cluster.io.ScratchThreads;

class RehearsalTest {
    @Test
    void theScratchClusterSells() {
        assertThat(Rehearsal.play(200, () -> "")).isTrue();
    }

    @Test
    void aFailureOnItsThreadsLeavesTheProcessRunning() throws InterruptedException {
        var threads = new ScratchThreads("test");
        var bug = new IllegalStateException();
        threads.start(() -> Fatal.runOrHalt(() -> {
                    throw bug;
                }))
                .join();

        assertThat(threads.failure()).isSameAs(bug);
    }
}
