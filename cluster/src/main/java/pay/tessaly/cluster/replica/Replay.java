package pay.tessaly.cluster.replica;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Brings a state machine from its image to the last entry that its log knows to be committed. The log counts those as applied from the
 * start, so peers hear the same of it throughout. Nothing else can reach the machine until it has them all.
 */
final class Replay {
    /** About 10 ms of cold code. */
    private static final int SLICES_A_LOG_SEGMENT = 128;

    private static final int LEAST_SLICE_BYTES = 2 << 10;

    private final Queue<byte[]> batches = new ArrayDeque<>();
    private final Supplier<LazyApplier> fromImage;
    private final int sliceBytes;
    private @Nullable LazyApplier machine;

    Replay(ShardLog log, Supplier<LazyApplier> fromImage) {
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
            machine = fromImage.get();
        }
        for (int left = sliceBytes; left > 0 && !batches.isEmpty(); ) {
            left -= batches.element().length;
            Batch.apply(batches.remove(), machine.current(), null);
        }
        return batches.isEmpty() ? machine : null;
    }
}
