package pay.tessaly.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.host.Loop;

class SealingPaceTest {
    private static final int SEGMENT_BYTES = 1000;

    private long nowMs;
    private long cpuUs;
    private long historyEnd = 1_000_000;
    private final Loop loop = (Loop) Proxy.newProxyInstance(
            Loop.class.getClassLoader(),
            new Class<?>[] {Loop.class},
            (_, method, _) -> method.getName().equals("cpuUs") ? cpuUs : nowMs);
    private final SealingPace pace = new SealingPace(loop, SEGMENT_BYTES);

    /** Ten seconds in which the history grows by ten segments. Returns how many of the 100 ticks may seal one. */
    private int sealed(double busyShare, boolean mayWait) {
        int sealed = 0;
        for (int tick = 0; tick < 100; tick++) {
            nowMs += 100;
            cpuUs += (long) (100_000 * busyShare);
            historyEnd += SEGMENT_BYTES / 10;
            if (pace.allows(historyEnd, mayWait)) {
                pace.onSealing();
                sealed++;
            }
        }
        return sealed;
    }

    @Test
    void aBusyReplicaWaitsThenKeepsUpAndCatchesUpWhenItIsQuiet() {
        sealed(0.7, true);

        assertThat(sealed(0.7, true)).isZero();
        assertThat(sealed(0.7, false)).isEqualTo(10);
        assertThat(sealed(0.1, true)).isGreaterThanOrEqualTo(90);
    }
}
