package pay.tessaly.cluster.health;

import java.util.List;
import java.util.function.LongSupplier;
import pay.tessaly.cluster.host.Loop;

/**
 * Measures how long the reactors wait for a CPU. Time that they spend working doesn't count: an overloaded node's
 * leaders would only overload the next one.
 *
 * <p>A thread that mostly sleeps is served promptly under a quota or beside busy neighbours, so a node without leaders
 * looks well. A load test gives it work for a moment, and shows what it would get.
 */
final class CpuProbe {
    private static final long MEAN_PERIOD_MS = 100;

    /** A reactor may share its core with the node's other threads, so it may wait for as long as it works. */
    private static final int FAIR_STRETCH = 2;

    /** Several periods of a CPU quota. */
    private static final long LOAD_TEST_MS = 300;

    private static final long SAMPLE_WORK_US = 10_000;
    private static final long IDLE_TURN_US = 100;

    /** Short, so that real work gets its turns. */
    private static final long LOAD_TEST_TURN_US = 500;

    /** A peak is forgotten by this fraction with each sample. */
    private static final int LAG_DECAY = 5;

    private record Stopwatch(Loop loop, long startMs, long startCpuUs) {
        Stopwatch(Loop loop) {
            this(loop, loop.nowMs(), loop.cpuUs());
        }

        long elapsedMs() {
            return loop.nowMs() - startMs;
        }

        long workedUs() {
            return loop.cpuUs() - startCpuUs;
        }

        /** For a loop that hasn't slept. */
        long waitedMs() {
            return elapsedMs() - FAIR_STRETCH * workedUs() / 1000;
        }
    }

    private final List<Loop> loops;
    private final Mean waits = new Mean();
    private final Mean busy = new Mean();
    private final Mean loadedWaits = new Mean();

    /** Only the first loop uses it. */
    private long firstLoopLagMs;

    private LongSupplier processCpuUs = () -> 0;
    private long processReadMs;
    private long processReadUs;

    CpuProbe(List<Loop> loops) {
        this.loops = loops;
    }

    void start() {
        loops.forEach(loop -> loop.execute(() -> sampleLater(loop)));
    }

    /** At random moments, so as not to fall in step with a throttle. */
    private void sampleLater(Loop loop) {
        long delayMs = MEAN_PERIOD_MS / 2 + loop.random().nextLong(MEAN_PERIOD_MS);
        Stopwatch asleep = new Stopwatch(loop);
        loop.schedule(delayMs, () -> {
            long lateMs = asleep.elapsedMs() - delayMs;
            long unexplainedMs = Math.max(0, lateMs - asleep.workedUs() / 1000);
            busy.add(asleep.workedUs() / Math.max(1, asleep.elapsedMs()));
            if (loop == loops.getFirst()) {
                firstLoopLagMs = Math.max(lateMs, firstLoopLagMs - firstLoopLagMs / LAG_DECAY - 1);
            }
            Stopwatch awake = new Stopwatch(loop);
            whileBusy(awake, 0, () -> {
                waits.add(unexplainedMs + Math.max(0, awake.waitedMs()));
                sampleLater(loop);
            });
        });
    }

    /**
     * Follows the loop from turn to turn, until it has done a sample's work or has none. It never sleeps meanwhile.
     *
     * @param spinUs work to add to each turn
     */
    private static void whileBusy(Stopwatch watch, long spinUs, Runnable then) {
        long beforeUs = watch.workedUs();
        while (spinUs > 0 && watch.workedUs() - beforeUs < spinUs) {
            Thread.onSpinWait();
        }
        watch.loop.schedule(0, () -> {
            long workedUs = watch.workedUs();
            if (workedUs < SAMPLE_WORK_US && workedUs - beforeUs > IDLE_TURN_US) {
                whileBusy(watch, spinUs, then);
            } else {
                then.run();
            }
        });
    }

    void startLoadTest() {
        loops.forEach(loop -> loop.execute(() -> load(loop, loop.nowMs() + LOAD_TEST_MS)));
    }

    private void load(Loop loop, long untilMs) {
        Stopwatch watch = new Stopwatch(loop);
        whileBusy(watch, LOAD_TEST_TURN_US, () -> {
            loadedWaits.add(watch.waitedMs());
            if (loop.nowMs() < untilMs) {
                load(loop, untilMs);
            }
        });
    }

    /** The mean wait since the last call. */
    long takeWaitMs() {
        return waits.take();
    }

    /** The share of the time since the last call that the reactors worked. */
    long takeBusyPerMille() {
        return busy.take();
    }

    void meterProcessBy(LongSupplier cpuUs) {
        processCpuUs = cpuUs;
        takeProcessPerMille();
    }

    /** The share of the reactors' CPUs that any thread of this process has had since the last call. */
    long takeProcessPerMille() {
        long sinceMs = processReadMs;
        long beforeUs = processReadUs;
        processReadMs = loops.getFirst().nowMs();
        processReadUs = processCpuUs.getAsLong();
        return (processReadUs - beforeUs) / Math.max(1, processReadMs - sinceMs) / loops.size();
    }

    /** The mean wait in the last load test. */
    long takeLoadedWaitMs() {
        return loadedWaits.take();
    }

    /** The recent peak of how late the first loop's timers run, for whatever reason. */
    long lagMs() {
        return Math.max(0, firstLoopLagMs);
    }
}
