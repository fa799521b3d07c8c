package pay.tessaly.engine.gateway;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.function.Consumer;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Answer;

/**
 * Lets a replica bound the age of the keys that it may inherit, by its own steady clock. Neither the time of day nor the arrival
 * of an entry would do: the one may jump, and the other may be late by any time.
 *
 * <p>So about once a second it asks the leader for the latest date on any call that has opened. That read sees all that was
 * committed before it was sent. A call with a later date was therefore opened after the asking, whatever the clocks say.
 */
public final class KeyAges {
    private static final long ASK_EVERY_MS = 1000;

    /** An older answer allows no copy. */
    private static final long ANSWERS_KEPT = CallSafety.MAX_REPLAY_WINDOW_MS / ASK_EVERY_MS;

    private record Bound(long askedMs, long latestDateMs) {}

    private final Loop loop;
    private final Consumer<Consumer<Answer>> askLeader;
    private final ArrayDeque<Bound> newestFirst = new ArrayDeque<>();
    private long nextAskMs = Long.MIN_VALUE;

    public KeyAges(Loop loop, Consumer<Consumer<Answer>> askLeader) {
        this.loop = loop;
        this.askLeader = askLeader;
    }

    /** Called now and then while the shard has work. */
    public void refresh() {
        long askedMs = loop.nowMs();
        if (askedMs < nextAskMs) {
            return;
        }
        nextAskMs = Long.MAX_VALUE;
        askLeader.accept(answer -> {
            nextAskMs = loop.nowMs() + ASK_EVERY_MS;
            if (answer instanceof Answer.Ok ok) {
                newestFirst.addFirst(new Bound(askedMs, ok.body().number()));
                if (newestFirst.size() > ANSWERS_KEPT) {
                    newestFirst.removeLast();
                }
            }
        });
    }

    /** Starts from another's answers. Without them, a failover in the next seconds would leave refunds in doubt. */
    public void adopt(KeyAges earlier) {
        newestFirst.addAll(earlier.newestFirst);
    }

    /** A time of the steady clock before which no call of this date was open. */
    OptionalLong openedAfterMs(long dateMs) {
        for (Bound bound : newestFirst) {
            if (dateMs > bound.latestDateMs) {
                return OptionalLong.of(bound.askedMs);
            }
        }
        return OptionalLong.empty();
    }
}
