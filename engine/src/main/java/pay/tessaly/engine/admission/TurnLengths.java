package pay.tessaly.engine.admission;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import pay.tessaly.cluster.host.Loop;

/**
 * How long a node's loops take to come round, by a timer on each. The timers run only while somebody asks, so a node that refuses
 * nothing pays nothing.
 */
public final class TurnLengths implements Intake.Turns {
    /** A loop with time to spare shows this. */
    private static final long SHORTEST_MS = 1;

    private static final long WATCH_FOR_MS = 1000;

    private final class Watch {
        private final Loop loop;
        private final AtomicBoolean isOn = new AtomicBoolean();

        /** The mean of the logarithms, so that one pause of the collector doesn't outweigh a second of short turns. */
        private volatile double meanLog;

        Watch(Loop loop) {
            this.loop = loop;
        }

        void keepOn() {
            if (!isOn.getAndSet(true)) {
                loop.execute(this::awaitTurn);
            }
        }

        private void awaitTurn() {
            long startUs = loop.nowUs();
            loop.schedule(SHORTEST_MS, () -> count(Math.max(SHORTEST_MS, (loop.nowUs() - startUs) / 1000.0)));
        }

        private void count(double tookMs) {
            meanLog += (StrictMath.log(tookMs) - meanLog) * Math.min(1, tookMs / 500);
            if (loop.nowMs() < askedMs + WATCH_FOR_MS) {
                awaitTurn();
            } else {
                meanLog = 0;
                isOn.set(false);
            }
        }
    }

    private final List<Watch> watches;
    private volatile long askedMs;

    public TurnLengths(List<Loop> loops) {
        watches = loops.stream().map(Watch::new).toList();
    }

    @Override
    public double slowestMs(long nowMs) {
        askedMs = nowMs;
        double mostLog = 0;
        for (Watch watch : watches) {
            watch.keepOn();
            mostLog = Math.max(mostLog, watch.meanLog);
        }
        return StrictMath.exp(mostLog);
    }
}
