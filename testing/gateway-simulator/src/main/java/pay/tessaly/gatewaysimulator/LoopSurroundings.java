package pay.tessaly.gatewaysimulator;

import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import pay.tessaly.gatewaysimulator.rules.Surroundings;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/**
 * Real time and sockets, for one event loop. Hundreds of thousands of calls wait out their latency at once, so timers
 * sit in a wheel of one-millisecond slots, and answers due in the same slot share a write.
 */
final class LoopSurroundings implements Surroundings {
    private static final int SLOTS = 1 << 15;
    private static final long SLOT_US = 1000;

    private final EventLoop loop;
    private final WallClock clock;
    private final Map<URI, HttpClient> clients = new HashMap<>();
    private final List<List<Runnable>> slots = new ArrayList<>(Collections.nCopies(SLOTS, List.of()));
    /** The last slot that has run, counted from the epoch. */
    private long doneSlot;

    private int waiting;
    private boolean turning;

    LoopSurroundings(EventLoop loop, WallClock clock) {
        this.clock = clock;
        this.loop = loop;
    }

    @Override
    public long nowUs() {
        return clock.nowUs();
    }

    @Override
    public void schedule(long delayUs, Runnable task) {
        if (delayUs <= 0) {
            loop.execute(task);
            return;
        }
        long nowUs = nowUs();
        if (!turning) {
            turning = true;
            doneSlot = nowUs / SLOT_US;
            scheduleTurn();
        }
        long slot = Math.ceilDiv(nowUs + delayUs, SLOT_US);
        if (slot - doneSlot >= SLOTS) {
            loop.schedule(task, delayUs, TimeUnit.MICROSECONDS);
            return;
        }
        int index = (int) (slot % SLOTS);
        if (slots.get(index).isEmpty()) {
            slots.set(index, new ArrayList<>());
        }
        slots.get(index).add(task);
        waiting++;
    }

    @Override
    public void post(URI node, Request request, long timeoutMs, Consumer<Response> onResponse) {
        clients.computeIfAbsent(node, base -> new HttpClient(loop, base, null)).send(request, timeoutMs, onResponse);
    }

    private void turn() {
        try {
            for (long nowSlot = nowUs() / SLOT_US; doneSlot < nowSlot; ) {
                doneSlot++;
                List<Runnable> due = slots.set((int) (doneSlot % SLOTS), List.of());
                waiting -= due.size();
                due.forEach(Runnable::run);
            }
        } finally {
            turning = waiting > 0;
            if (turning) {
                scheduleTurn();
            }
        }
    }

    private void scheduleTurn() {
        loop.schedule(this::turn, SLOT_US - nowUs() % SLOT_US, TimeUnit.MICROSECONDS);
    }
}
