package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Brings a state machine from its image to the last entry that its log knows to be committed. The log counts those as applied from the
 * start, so peers hear the same of it throughout. Nothing else can reach the machine until it has them all.
 */
final class Replay {
    /** A replica is admitted after a dozen messages in a row, and each may wait for a slice at both ends. */
    private static final long SLICE_MS = 5;

    /** Simulated code takes no time, so there only the bytes end a slice. */
    private static final int SLICES_A_LOG_SEGMENT = 128;

    private static final int LEAST_SLICE_BYTES = 2 << 10;

    private final Queue<byte[]> batches = new ArrayDeque<>();
    private final Loop loop;
    /** Null once it is used, so that the image can be collected. */
    private @Nullable Supplier<LazyApplier> fromImage;

    private final int sliceBytes;
    private @Nullable LazyApplier machine;

    Replay(Loop loop, ShardLog log, Supplier<LazyApplier> fromImage) {
        this.loop = loop;
        this.fromImage = fromImage;
        sliceBytes = Math.max(LEAST_SLICE_BYTES, log.segmentBytes() / SLICES_A_LOG_SEGMENT);
        while (log.nextWasCommitted()) {
            batches.add(log.applyNext().batch());
        }
    }

    /** Applies a slice, and gives the machine if that was the last. */
    @Nullable
    LazyApplier step() {
        if (machine == null) {
            machine = requireNonNull(fromImage).get();
            fromImage = null;
        }
        if (machine.isLoading()) {
            return null;
        }
        StateMachine loaded = machine.current();
        long endMs = loop.nowMs() + SLICE_MS;
        for (int left = sliceBytes; left > 0 && loop.nowMs() < endMs && !batches.isEmpty(); ) {
            left -= batches.element().length;
            Batch.apply(batches.remove(), loaded, null);
        }
        return batches.isEmpty() ? machine : null;
    }
}
