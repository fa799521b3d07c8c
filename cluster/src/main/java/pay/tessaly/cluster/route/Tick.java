package pay.tessaly.cluster.route;

import java.util.ArrayDeque;
import pay.tessaly.cluster.host.Loop;

/**
 * The beat of a busy reactor. Once a tick it takes the shards' answers, reads its clients and the gateway, and then starts
 * the rounds of all its leaders. So each socket is read and written once, and the rounds share their packets and their sync.
 *
 * <p>Raft's messages never wait, nor does anything that has been sent. So a round that has started runs at full speed, and a
 * gateway call leaves as soon after the check of its lease as it does without ticks.
 *
 * <p>Nothing waits on a quiet reactor, nor on one that has fallen a tick behind, where work gathers by itself. Ticks fall on
 * the cluster's time of day, so all nodes have them together. Only speed depends on that.
 */
public final class Tick {
    static final long PERIOD_MS = 3;

    /** Calls and answers. Below this, a tick would seldom gather two checkouts. */
    private static final double BUSY_MESSAGES_PER_S = 5000;

    /** Ticks make for fewer messages, which mustn't end them. */
    private static final double HYSTERESIS = 2;

    /** A front reactor ticks this much earlier, or what it reads would just miss the rounds of the same tick. */
    private static final long FRONT_AHEAD_MS = 1;

    private final Loop loop;
    private final RateMeter messages;
    private final ArrayDeque<Runnable> answers = new ArrayDeque<>();
    private final ArrayDeque<Runnable> rounds = new ArrayDeque<>();
    private long aheadMs;
    private boolean ticking;
    private boolean gathering;

    Tick(Loop loop) {
        this.loop = loop;
        messages = new RateMeter(loop.nowMs());
    }

    /** For a reactor that has no replicas. */
    public void runAhead() {
        aheadMs = FRONT_AHEAD_MS;
    }

    void countMessage() {
        messages.count();
        if (!ticking && messages.perS(loop.nowMs()) >= BUSY_MESSAGES_PER_S) {
            ticking = true;
            beginAt(nextMs());
        }
    }

    /** Whether work now waits for the next tick. */
    public boolean isGathering() {
        return gathering;
    }

    void withAnswers(Runnable task) {
        gather(answers, task);
    }

    public void withRounds(Runnable task) {
        gather(rounds, task);
    }

    private void gather(ArrayDeque<Runnable> tasks, Runnable task) {
        if (gathering) {
            tasks.add(task);
        } else {
            loop.execute(task);
        }
    }

    private long nextMs() {
        return loop.nowMs() + PERIOD_MS - Math.floorMod(loop.wallMs() + aheadMs, PERIOD_MS);
    }

    private void beginAt(long dueMs) {
        loop.schedule(Math.max(0, dueMs - loop.nowMs()), () -> begin(loop.nowMs() - dueMs));
    }

    private void begin(long lateMs) {
        long nextMs = nextMs();
        boolean goesOn = HYSTERESIS * messages.perS(loop.nowMs()) >= BUSY_MESSAGES_PER_S;
        boolean gathers = goesOn && lateMs < PERIOD_MS;
        runAll(answers);
        // A task, so that the answers are sent first. They acknowledge the requests that wait in the same sockets,
        // where reading those would send a segment for that alone.
        loop.execute(() -> read(nextMs, goesOn, gathers));
    }

    private void read(long nextMs, boolean goesOn, boolean gathers) {
        loop.serveHttp(gathers);
        // A timer, so that the loop first forwards the new calls, and reads those that its peers have forwarded.
        loop.schedule(0, () -> {
            ticking = goesOn;
            gathering = gathers;
            if (goesOn) {
                beginAt(nextMs);
            }
            if (!gathers) {
                runAll(answers);
            }
            runAll(rounds);
        });
    }

    /** What they add waits for the next tick. */
    private static void runAll(ArrayDeque<Runnable> tasks) {
        for (int left = tasks.size(); left > 0; left--) {
            tasks.remove().run();
        }
    }
}
