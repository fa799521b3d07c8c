package pay.tessaly.cluster.io;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports what a loop is doing once it has computed for 100 ms without reading its sockets, and again whenever that time has doubled.
 * Another thread looks, so the loop only counts its turns. It goes by CPU time, since a frozen or starved process has no task to blame.
 */
final class LongTurns {
    private static final Logger LOG = LoggerFactory.getLogger(LongTurns.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long LONG_MS = 100;
    private static final long LOOK_EVERY_MS = 25;
    private static final int FRAMES = 16;
    private static final List<LongTurns> WATCHED = new CopyOnWriteArrayList<>();

    static {
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("long-turns").daemon().factory())
                .scheduleWithFixedDelay(
                        () -> WATCHED.forEach(each -> each.look(LOG::warn)), 0, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    private final AtomicLong turns = new AtomicLong();
    private volatile Thread thread = Thread.currentThread();
    private long seenTurn = -1;
    private long seenAtCpuMs;
    private long reportAtMs;

    /** Watches the calling thread until {@link #stop}. */
    void start() {
        thread = Thread.currentThread();
        WATCHED.add(this);
    }

    void stop() {
        WATCHED.remove(this);
    }

    void turnBegins() {
        turns.lazySet(turns.getPlain() + 1);
    }

    void look(Consumer<String> report) {
        long cpuMs = THREADS.getThreadCpuTime(thread.threadId()) / 1_000_000;
        long turn = turns.get();
        if (turn != seenTurn) {
            seenTurn = turn;
            seenAtCpuMs = cpuMs;
            reportAtMs = LONG_MS;
        } else if (cpuMs - seenAtCpuMs >= reportAtMs) {
            reportAtMs = 2 * (cpuMs - seenAtCpuMs);
            report.accept("a turn of %s has computed for %d ms, and is in %s"
                    .formatted(thread.getName(), cpuMs - seenAtCpuMs, task()));
        }
    }

    /** The outermost frames of the product's own, since those name the task. */
    private String task() {
        return Arrays.asList(thread.getStackTrace()).reversed().stream()
                .filter(frame -> frame.getClassName().startsWith("pay.tessaly.")
                        && !frame.getClassName().contains(".host.")
                        && !frame.getMethodName().startsWith("lambda$"))
                .limit(FRAMES)
                .map(frame ->
                        frame.getClassName().substring(frame.getClassName().lastIndexOf('.') + 1)
                                + '.'
                                + frame.getMethodName())
                .collect(Collectors.joining(" > "));
    }
}
