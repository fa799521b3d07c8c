package pay.tessaly.cluster.replica;

import java.util.ArrayDeque;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.statemachine.StateMachine;

/**
 * A replica's state machine, and the committed batches that it has yet to be given. Nobody waits for a follower to
 * apply, so it saves up many rounds. Applied one by one, each finds the processor's caches cold and costs twice as much.
 *
 * <p>The lag can't be seen: the machine is reached only through {@link #current}, and whoever reads its history calls
 * that first. A crash loses nothing either, since the log is kept from the last checkpoint on, and a checkpoint's image
 * comes from {@link #write}.
 */
final class LazyApplier implements Encodable {
    /** These take about 3 ms to apply, which is how long the reactor's other work, or a new leader, may have to wait. */
    private static final int MAX_WAITING_BYTES = 128 << 10;

    private static final int MAX_WAITING_TICKS = 5;

    private final StateMachine machine;
    private final boolean mayLag;
    private final ArrayDeque<byte[]> waiting = new ArrayDeque<>();
    private int waitingBytes;
    private int waitingTicks;

    LazyApplier(StateMachine machine, boolean mayLag) {
        this.machine = machine;
        this.mayLag = mayLag;
    }

    /** Only for what reads no state, and for an {@link Inspection}, which must not change when batches are applied. */
    StateMachine lagging() {
        return machine;
    }

    /** Takes a committed batch that nobody here waits for. */
    void add(byte[] batch) {
        waiting.add(batch);
        waitingBytes += batch.length;
        if (!mayLag || waitingBytes >= MAX_WAITING_BYTES) {
            current();
        }
    }

    void tick() {
        if (!waiting.isEmpty() && ++waitingTicks >= MAX_WAITING_TICKS) {
            current();
        }
    }

    /** The machine, with every batch applied. */
    StateMachine current() {
        waitingBytes = 0;
        waitingTicks = 0;
        try {
            while (!waiting.isEmpty()) {
                Batch.apply(waiting.remove(), machine, null);
            }
        } finally {
            // Damage stops the replica in the middle of a batch, and no later one fits that state.
            waiting.clear();
        }
        return machine;
    }

    @Override
    public void write(Encoder out) {
        current().write(out);
    }
}
