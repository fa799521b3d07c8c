package pay.tessaly.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class CustodyTest {
    private final VirtualLoop loop = new VirtualLoop();
    private final List<String> events = new ArrayList<>();

    @Test
    void tasksWaitForTheReturnAndComeBeforeTheNextLoan() {
        ArrayDeque<Runnable> background = new ArrayDeque<>();
        Custody custody = new Custody(loop, background::add);
        custody.lend(() -> !events.add("step"), () -> events.add("back"));
        custody.loop().execute(() -> events.add("first"));
        loop.pass(1);
        assertThat(events).isEmpty();

        custody.reclaim();
        custody.whenBack(() -> events.add("second"));
        assertThat(custody.mayLend()).isFalse();
        background.remove().run();
        loop.pass(1);
        assertThat(events).containsExactly("back", "first", "second");
        assertThat(custody.mayLend()).isTrue();
    }

    @Test
    void reclaimingWaitsForTheStepUnderWayAndAllowsNoOther() throws InterruptedException {
        List<Thread> threads = new ArrayList<>();
        Custody custody =
                new Custody(loop, task -> threads.add(Thread.ofPlatform().start(task)));
        CountDownLatch begun = new CountDownLatch(1);
        int[] halves = {0};
        custody.lend(
                () -> {
                    halves[0]++;
                    begun.countDown();
                    LockSupport.parkNanos(20_000_000);
                    halves[0]++;
                    return true;
                },
                () -> {});
        begun.await();
        custody.reclaim();
        int seen = halves[0];
        threads.getFirst().join();
        assertThat(seen).isEven().isEqualTo(halves[0]);
    }
}
