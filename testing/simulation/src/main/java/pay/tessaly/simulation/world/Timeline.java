package pay.tessaly.simulation.world;

import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** True time, the one source of randomness, and everything that is yet to happen. */
public final class Timeline {
    public static final long EPOCH_MS = 1_800_000_000_000L;

    private record Event(long atUs, long order, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atUs != other.atUs ? Long.compare(atUs, other.atUs) : Long.compare(order, other.order);
        }
    }

    private final long seed;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private final @Nullable Consumer<String> trace;
    private final Map<String, Long> counts = new TreeMap<>();
    private @Nullable Violation violation;
    private long nowUs;
    private long order;
    private long fingerprint;

    /** Whose code is running, for the trace. */
    String actor = "";

    /** How many simulated threads are in the middle of a blocking call. */
    int blockedThreads;

    /** Null while all simulated threads share the one real stack. */
    @Nullable
    Executor ownStacks;

    public Timeline(long seed, @Nullable Consumer<String> trace) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        this.trace = trace;
    }

    /**
     * On one stack, a blocked thread goes on only after all that blocked later, on any machine, so their syncs lengthen its own. From now
     * on each has its own stack, and every sync takes just its time. That costs CPU, so it is for scenarios that judge the checks of disks.
     */
    public void timeSyncsExactly() {
        ownStacks = Executors.newVirtualThreadPerTaskExecutor();
    }

    public long nowUs() {
        return nowUs;
    }

    public long nowMs() {
        return nowUs / 1000;
    }

    public void afterUs(long delayUs, Runnable task) {
        events.add(new Event(nowUs + delayUs, order++, task));
    }

    public void afterMs(long delayMs, Runnable task) {
        afterUs(delayMs * 1000, task);
    }

    /** Runs the task at random moments, this far apart on average, for as long as the condition holds. */
    public void repeat(long meanGapMs, BooleanSupplier condition, Runnable task) {
        afterUs((long) (random.nextExponential() * meanGapMs * 1000), () -> {
            if (condition.getAsBoolean()) {
                task.run();
                repeat(meanGapMs, condition, task);
            }
        });
    }

    public long seed() {
        return seed;
    }

    public void passMs(long durationMs) {
        passUs(durationMs * 1000);
    }

    /** Lets everything else happen for a while. An event may call it too, and so act as a thread that blocks. */
    void passUs(long durationUs) {
        long untilUs = nowUs + durationUs;
        while (violation == null && !events.isEmpty() && events.element().atUs <= untilUs) {
            Event event = events.remove();
            nowUs = event.atUs;
            witness(nowUs);
            event.task.run();
        }
        if (violation != null) {
            throw violation;
        }
        nowUs = Math.max(nowUs, untilUs);
    }

    /** Returns false if the time ran out first. */
    public boolean passUntil(BooleanSupplier condition, long limitMs) {
        long deadlineMs = nowMs() + limitMs;
        for (long stepMs = 1; !condition.getAsBoolean(); stepMs = Math.min(2 * stepMs, 50)) {
            if (nowMs() >= deadlineMs) {
                return false;
            }
            passMs(stepMs);
        }
        return true;
    }

    /** Ends the run after this event. It is for use under a node's code, which might swallow an exception. */
    public void fail(String message, @Nullable Throwable cause) {
        if (violation == null) {
            violation = cause instanceof Violation known ? known : new Violation(message, cause);
        }
    }

    public RandomGenerator random() {
        return random;
    }

    public boolean chance(double share) {
        return random.nextDouble() < share;
    }

    public <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** A number of any order of magnitude between the two, each as likely as the next. */
    public long between(long least, long most) {
        Violation.unless(least > 0, "0 has no order of magnitude");
        return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
    }

    public void trace(Supplier<String> line) {
        if (trace != null) {
            trace.accept("%10.3f %s".formatted(nowUs / 1000.0, line.get()));
        }
    }

    /** Counts something over all seeds, to show that the runs get there. */
    public void count(String what, long times) {
        counts.merge(what, times, Long::sum);
    }

    public Map<String, Long> counts() {
        return counts;
    }

    void witness(long value) {
        fingerprint = (fingerprint ^ value) * 0x9E3779B97F4A7C15L + 1;
    }

    /** A hash of the time of every event, and of every packet and answer so far. */
    public long fingerprint() {
        return fingerprint;
    }
}
