package pay.tessaly.cluster.replica;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.route.Tick;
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
    /** A round's packets may have to wait for one step. It is smaller where the log's segments are tiny. */
    private static final int STEP_BYTES = 8 << 10;

    private static final int LEAST_STEPS_A_LOG_SEGMENT = 16;

    /** From so many on, they are taken in the reactor's spare time. */
    private static final int STEPS_WORTH_TAKING = 8;

    /** A new leader may have to take them all, in about 10 ms. */
    private static final int MAX_WAITING_STEPS = 48;

    /** A reactor that is behind takes so many at once, before it acknowledges the append that brought it to the limit. */
    private static final int STEPS_WITHOUT_SPARE_TIME = 4;

    private static final int MAX_WAITING_TICKS = 5;

    @SuppressWarnings("ArrayRecordComponent")
    private record Waiting(byte[] batch, long dueTick) {}

    private final StateMachine machine;
    private final boolean mayLag;
    private final int stepBytes;
    private final Consumer<BooleanSupplier> spareTime;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private int waitingBytes;
    private long ticks;
    private boolean awaitsSpareTime;

    /** @param spareTime runs steps as {@link Tick#inSpareTime} does, for as long as this is its replica's machine */
    LazyApplier(StateMachine machine, boolean mayLag, int logSegmentBytes, Consumer<BooleanSupplier> spareTime) {
        this.spareTime = spareTime;
        stepBytes = Math.clamp(logSegmentBytes / LEAST_STEPS_A_LOG_SEGMENT, 1, STEP_BYTES);
        this.machine = machine;
        this.mayLag = mayLag;
    }

    /** Only for what reads no state, and for an {@link Inspection}, which must not change when batches are applied. */
    StateMachine lagging() {
        return machine;
    }

    /** Takes a committed batch that nobody here waits for. */
    void add(byte[] batch) {
        waiting.add(new Waiting(batch, ticks + MAX_WAITING_TICKS));
        waitingBytes += batch.length;
        if (!mayLag) {
            current();
        } else if (waitingBytes >= MAX_WAITING_STEPS * stepBytes) {
            apply(Math.max(batch.length, STEPS_WITHOUT_SPARE_TIME * stepBytes));
        } else if (waitingBytes >= STEPS_WORTH_TAKING * stepBytes && !awaitsSpareTime) {
            awaitsSpareTime = true;
            spareTime.accept(this::step);
        }
    }

    private boolean step() {
        apply(stepBytes);
        awaitsSpareTime = !waiting.isEmpty();
        return awaitsSpareTime;
    }

    /** It goes by the oldest batch. A busy follower may never run out of fresh ones, and has no time to take them all at once. */
    void tick() {
        ticks++;
        if (!waiting.isEmpty() && ticks >= waiting.element().dueTick) {
            current();
        }
    }

    /** The machine, with every batch applied. */
    StateMachine current() {
        apply(Integer.MAX_VALUE);
        return machine;
    }

    /** Applies whole batches, until they come to so many bytes. */
    private void apply(int bytes) {
        boolean isSound = false;
        try {
            for (int left = bytes; left > 0 && !waiting.isEmpty(); ) {
                byte[] batch = waiting.remove().batch;
                waitingBytes -= batch.length;
                left -= batch.length;
                Batch.apply(batch, machine, null);
            }
            isSound = true;
        } finally {
            // Damage stops the replica in the middle of a batch, and no later one fits that state.
            if (!isSound || waiting.isEmpty()) {
                waiting.clear();
                waitingBytes = 0;
            }
        }
    }

    @Override
    public void write(Encoder out) {
        current().write(out);
    }
}
