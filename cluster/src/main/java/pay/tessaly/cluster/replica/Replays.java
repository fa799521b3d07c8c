package pay.tessaly.cluster.replica;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;

/**
 * Has one reactor's starting replicas apply their logs a slice at a time. That takes seconds after a busy sale, and a reactor that did
 * it in one go would keep its peers, its elections and the comparison with the gateway's feed waiting until the end.
 *
 * <p>One replica finishes before the next goes on, and the first shard of each kind comes first, since the others wait for its duties.
 */
final class Replays {
    /** About 10 ms of cold code. */
    private static final int SLICES_A_LOG_SEGMENT = 128;

    private static final int LEAST_SLICE_BYTES = 2 << 10;

    private record Replay(Shard shard, BooleanSupplier slice) {}

    private final Loop loop;
    private final PriorityQueue<Replay> unfinished = new PriorityQueue<>(
            Comparator.<Replay>comparingInt(each -> each.shard.index()).thenComparingInt(each -> -each.shard.id()));

    Replays(Loop loop) {
        this.loop = loop;
    }

    static int sliceBytes(int logSegmentBytes) {
        return Math.max(LEAST_SLICE_BYTES, logSegmentBytes / SLICES_A_LOG_SEGMENT);
    }

    /** @param slice says whether there is another. The first runs now, so a short log waits for no long one */
    void start(Shard shard, BooleanSupplier slice) {
        if (slice.getAsBoolean()) {
            unfinished.add(new Replay(shard, slice));
            if (unfinished.size() == 1) {
                goOnSoon();
            }
        }
    }

    /** The loop reads its sockets in between. */
    private void goOnSoon() {
        loop.schedule(1, () -> {
            Replay first = unfinished.element();
            if (!first.slice.getAsBoolean()) {
                unfinished.remove(first);
            }
            if (!unfinished.isEmpty()) {
                goOnSoon();
            }
        });
    }
}
