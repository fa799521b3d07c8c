package pay.tessaly.cluster.route;

import java.util.ArrayDeque;
import pay.tessaly.cluster.host.Loop;

/**
 * The beat of a busy reactor. It takes in new work only once a tick: calls to its shards, the answers to its own calls, and
 * all that clients and the gateway have sent. What follows from that leaves at the end of the same turn. So each socket is
 * read and written once, and all its leaders' rounds start together and share their packets and their sync.
 *
 * <p>Only input waits, and never Raft's. A round that has started runs at full speed, and a gateway call leaves as soon
 * after the check of its lease as it does without ticks. A quiet reactor has none.
 *
 * <p>Ticks fall on the cluster's time of day, so all reactors of all nodes have them together. Only speed depends on that.
 */
public final class Tick {
    static final long PERIOD_MS = Long.getLong("tickMs", 4);

    /** Calls and answers. Below this, a tick would seldom gather two checkouts. */
    private static final double BUSY_MESSAGES_PER_S = Long.getLong("busy", 5000);

    static final long STRETCH = Long.getLong("stretch", 0);

    /** Ticks make for fewer messages, which mustn't end them. */
    private static final double HYSTERESIS = 2;

    private final Loop loop;
    private final View view;
    private final RateMeter messages;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private boolean ticking;

    Tick(Loop loop, View view) {
        this.loop = loop;
        this.view = view;
        messages = new RateMeter(loop.nowMs());
    }

    void countMessage() {
        messages.count();
        if (!ticking && isBusy(1)) {
            ticking = true;
            loop.schedule(untilNextMs(), this::run);
        }
    }

    private boolean isBusy(double slack) {
        return slack * messages.perS(loop.nowMs())
                >= BUSY_MESSAGES_PER_S;
    }

    boolean isTicking() {
        return ticking;
    }

    /** Runs the task in the next tick, or now if there are none. */
    void atNext(Runnable task) {
        if (ticking) {
            waiting.add(task);
        } else {
            task.run();
        }
    }

    private long untilNextMs() {
        return PERIOD_MS - Math.floorMod(loop.wallMs(), PERIOD_MS);
    }

    static final boolean B = Boolean.getBoolean("B");
    private final ArrayDeque<Runnable> rounds = new ArrayDeque<>();

    public void withRounds(Runnable task) {
        if (ticking && B) {
            rounds.add(task);
        } else {
            loop.execute(task);
        }
    }

    private static void runAll(ArrayDeque<Runnable> tasks) {
        for (int left = tasks.size(); left > 0; left--) {
            tasks.remove().run();
        }
    }

    private void run() {
        if (B) {
            long nextMs = loop.nowMs() + untilNextMs();
            boolean isLast = !isBusy(HYSTERESIS);
            loop.serveHttp(!isLast);
            runAll(waiting);
            loop.schedule(0, () -> {
                ticking = !isLast;
                if (isLast) runAll(waiting); else loop.schedule(Math.max(0, nextMs - loop.nowMs()), this::run);
                runAll(rounds);
            });
            return;
        }
        boolean goesOn = isBusy(HYSTERESIS);
        if (goesOn) {
            loop.schedule(untilNextMs(), this::run);
        }
        while (!waiting.isEmpty()) {
            waiting.remove().run();
        }
        loop.serveHttp(goesOn);
        ticking = goesOn;
    }
}
