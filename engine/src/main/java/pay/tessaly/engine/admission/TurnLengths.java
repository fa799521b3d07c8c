package pay.tessaly.engine.admission;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import pay.tessaly.cluster.host.Loop;

/**
 * How long a node's loops take to come round, by a timer on each. Unlike the time of a save, that owes nothing to distance or disks.
 * The timers run only while somebody asks, so a node that refuses nothing pays nothing. Any thread may ask.
 */
public final class TurnLengths {
    /** A loop with time to spare shows this. */
    private static final long SHORTEST_MS = 1;

    private static final double AVERAGE_OVER_MS = 500;

    /** A stall is one long turn, and says little of the next. */
    private static final double MOST_WEIGHT_MS = 50;

    private static final long WATCH_FOR_MS = 1000;

    private final class Watch {
        private final Loop loop;
        private final AtomicBoolean isOn = new AtomicBoolean();

        /** A geometric mean, so that one pause of the collector doesn't outweigh a second of short turns. */
        private volatile double meanMs = SHORTEST_MS;

        private double watchedMs;

        Watch(Loop loop) {
            this.loop = loop;
        }

        void keepOn() {
            if (!isOn.get() && !isOn.getAndSet(true)) {
                loop.execute(this::awaitTurn);
            }
        }

        private void awaitTurn() {
            long startUs = loop.nowUs();
            loop.schedule(SHORTEST_MS, () -> count(Math.max(SHORTEST_MS, (loop.nowUs() - startUs) / 1000.0)));
        }

        private void count(double tookMs) {
            if (loop.nowMs() >= askedMs + WATCH_FOR_MS) {
                meanMs = SHORTEST_MS;
                watchedMs = 0;
                isOn.set(false);
                return;
            }
            double weightMs = Math.min(MOST_WEIGHT_MS, tookMs);
            watchedMs = Math.min(AVERAGE_OVER_MS, watchedMs + weightMs);
            double beforeMs = meanMs;
            meanMs = beforeMs * StrictMath.pow(tookMs / beforeMs, weightMs / watchedMs);
            awaitTurn();
        }
    }

    private final List<Watch> watches;
    private volatile long askedMs;

    public TurnLengths(List<Loop> loops) {
        watches = loops.stream().map(Watch::new).toList();
    }

    /** The usual turn of the loop whose turns are longest. */
    public double slowestMs(long nowMs) {
        askedMs = nowMs;
        double mostMs = SHORTEST_MS;
        for (Watch watch : watches) {
            watch.keepOn();
            mostMs = Math.max(mostMs, watch.meanMs);
        }
        return mostMs;
    }
}
