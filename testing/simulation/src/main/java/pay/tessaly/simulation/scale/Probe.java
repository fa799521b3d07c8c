package pay.tessaly.simulation.scale;

import java.util.concurrent.atomic.AtomicBoolean;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Keeps writing to checkout shards, and fails the run if one doesn't commit within the limit. */
final class Probe {
    private static final long RETRY_MS = 100;

    /** Like a client, it tries another node after this long without an answer. */
    private static final long SILENCE_MS = 1000;

    private final World world;
    private final Timeline time;
    private final long limitMs;
    private long sent;

    Probe(World world, long meanGapMs, long limitMs) {
        this.world = world;
        this.limitMs = limitMs;
        time = world.time();
        // Cancelling an unknown checkout goes through a shard's log, and leaves nothing for the audit to trip over.
        time.repeat(meanGapMs, world::isFaulty, () -> send("/v1/checkouts/probe" + sent++ + "/cancel", time.nowMs()));
    }

    private void send(String path, long sinceMs) {
        Machine machine = world.anyMachine();
        if (!machine.isUp()) {
            send(path, sinceMs);
            return;
        }
        AtomicBoolean over = new AtomicBoolean();
        Runnable again = () -> {
            if (!over.getAndSet(true)) {
                Violation.unless(
                        time.nowMs() - sinceMs < limitMs, "%s got no answer in %d ms: %s", path, limitMs, world);
                send(path, sinceMs);
            }
        };
        time.afterMs(SILENCE_MS, again);
        world.client().call(machine, "POST", path, "", reply -> {
            if (reply.isRetriable()) {
                time.afterMs(RETRY_MS, again);
            } else if (!over.getAndSet(true)) {
                long tookMs = time.nowMs() - sinceMs;
                Violation.unless(tookMs <= limitMs, "%s took %d ms", path, tookMs);
                time.count("probes answered within " + (tookMs / 1000 + 1) + " s", 1);
            }
        });
    }
}
