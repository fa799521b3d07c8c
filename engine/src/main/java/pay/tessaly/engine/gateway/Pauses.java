package pay.tessaly.engine.gateway;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Set;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.SlicedQueue;
import pay.tessaly.cluster.host.Slices;

/**
 * Wakes a leader's paused calls, with one timer for all that are due together. Most pauses of a pending call are cut short
 * by its callback, and a timer of its own would keep the call in memory until it ran.
 */
final class Pauses {
    private static final long STEP_MS = 20;

    private final Loop loop;
    private final SlicedQueue<InFlightCall> ended;
    private final Long2ObjectOpenHashMap<Set<InFlightCall>> byEndMs = new Long2ObjectOpenHashMap<>();

    Pauses(Loop loop) {
        this.loop = loop;
        ended = new SlicedQueue<>(new Slices(loop), InFlightCall::hurry);
    }

    /** Returns when the pause will end. */
    long add(InFlightCall inFlightCall, long atLeastMs) {
        long nowMs = loop.nowMs();
        long endMs = Math.ceilDiv(nowMs + atLeastMs, STEP_MS) * STEP_MS;
        Set<InFlightCall> due = byEndMs.get(endMs);
        if (due == null) {
            due = new ObjectOpenHashSet<>();
            byEndMs.put(endMs, due);
            loop.schedule(endMs - nowMs, () -> ended.addAll(byEndMs.remove(endMs)));
        }
        due.add(inFlightCall);
        return endMs;
    }

    void remove(InFlightCall inFlightCall, long endMs) {
        Set<InFlightCall> due = byEndMs.get(endMs);
        if (due != null) {
            due.remove(inFlightCall);
        }
    }
}
