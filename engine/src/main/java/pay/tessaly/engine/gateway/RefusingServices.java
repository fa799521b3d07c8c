package pay.tessaly.engine.gateway;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.admission.Priority;

/**
 * Tells a service, which is the calls of one {@link Priority}, that is down from a gateway that is at its rate limit, for one reactor. Both answer 429 or 503, but the
 * second also takes calls. So refusals speak of the rate only once their service takes a call again, and while it takes none,
 * its refused calls wait here, where they use up no turns of the others. It also knows what share of its calls each refuses.
 */
final class RefusingServices {
    private static final int DOWN_AFTER_REFUSALS = 8;
    private static final long DOWN_AFTER_MS = 2000;
    private static final long PROBE_EVERY_MS = 500;

    /** Each call that waits is tried in about a minute, in case it is only the others that are refused. */
    private static final int PROBES_FOR_ALL = 120;

    /** A service that is only slow takes whichever call comes next, and those of other nodes don't wait. */
    private static final int CALLS_A_PROBE_IF_SLOW = 4;

    private static final double SHARE_OVER_CALLS = 16;

    /** The refusals since a service last took a call. */
    private static final class Streak {
        final long sinceMs;
        final ArrayDeque<InFlightCall> waiting = new ArrayDeque<>();
        int refusals;
        int forTheRate;
        boolean isDown;
        boolean isProbing;

        Streak(long sinceMs) {
            this.sinceMs = sinceMs;
        }
    }

    private final Loop loop;
    private final Consumer<InFlightCall> release;
    private final Predicate<Priority> isSlow;
    private final Map<Priority, Streak> streaks = new EnumMap<>(Priority.class);

    /** Only of those that have refused lately. */
    private final Map<Priority, Double> shares = new EnumMap<>(Priority.class);

    /** How many calls in a row each has refused at their first request. */
    private final Map<Priority, Integer> firstRefusals = new EnumMap<>(Priority.class);

    RefusingServices(Loop loop, Consumer<InFlightCall> release, Predicate<Priority> isSlow) {
        this.isSlow = isSlow;
        this.loop = loop;
        this.release = release;
    }

    boolean isEmpty() {
        return shares.isEmpty();
    }

    double refusedShare(Priority service) {
        return shares.getOrDefault(service, 0.0);
    }

    void answeredFirst(Priority service, boolean refused) {
        if (refused) {
            firstRefusals.merge(service, 1, Integer::sum);
        } else {
            firstRefusals.remove(service);
        }
    }

    /** Whether it took one of the last two new calls at once. */
    boolean takesNewCalls(Priority service) {
        return firstRefusals.getOrDefault(service, 0) < 2;
    }

    /**
     * Returns whether the service is down.
     *
     * @param alone the refusal is known not to be for the gateway's rate
     */
    boolean refused(Priority service, boolean alone) {
        shares.put(service, refusedShare(service) + (1 - refusedShare(service)) / SHARE_OVER_CALLS);
        Streak streak = streaks.computeIfAbsent(service, _ -> new Streak(loop.nowMs()));
        streak.forTheRate += alone ? 0 : 1;
        streak.isDown = ++streak.refusals >= DOWN_AFTER_REFUSALS && loop.nowMs() - streak.sinceMs >= DOWN_AFTER_MS;
        return streak.isDown;
    }

    /** Returns how many refusals this shows to have been for the rate. */
    int took(Priority service) {
        shares.computeIfPresent(service, (_, share) -> share < 0.01 ? null : share - share / SHARE_OVER_CALLS);
        Streak streak = streaks.remove(service);
        if (streak == null) {
            return 0;
        }
        release(streak, streak.waiting.size());
        return streak.isDown ? 0 : streak.forTheRate;
    }

    /** Keeps a call that was refused, if its service is down. Returns whether it did. */
    boolean holdBack(Priority service, InFlightCall refused) {
        Streak streak = streaks.get(service);
        if (streak == null || !streak.isDown) {
            return false;
        }
        streak.waiting.add(refused);
        if (!streak.isProbing) {
            probeSoon(service, streak);
        }
        return true;
    }

    private void probeSoon(Priority service, Streak streak) {
        streak.isProbing = !streak.waiting.isEmpty();
        if (streak.isProbing) {
            loop.schedule(PROBE_EVERY_MS, () -> {
                int least = isSlow.test(service) ? CALLS_A_PROBE_IF_SLOW : 1;
                try {
                    release(streak, least + streak.waiting.size() / PROBES_FOR_ALL);
                } finally {
                    // It outlives a leader whose call has thrown.
                    probeSoon(service, streak);
                }
            });
        }
    }

    private void release(Streak streak, int calls) {
        for (int left = calls; left > 0 && !streak.waiting.isEmpty(); ) {
            InFlightCall next = streak.waiting.remove();
            if (!next.isOver()) {
                left--;
                release.accept(next);
            }
        }
    }
}
