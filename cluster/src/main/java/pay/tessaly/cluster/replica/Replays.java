package pay.tessaly.cluster.replica;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;

/**
 * Has one reactor's starting replicas {@linkplain Replay replay} their logs a slice at a time. That takes seconds after a busy sale,
 * and a reactor that did it in one go would keep its peers, its elections and the comparison with the gateway's feed waiting.
 *
 * <p>One replica finishes before the next goes on. The first ledger shard comes first, since it reads the feed for all.
 */
final class Replays {
    private record Waiting(Shard shard, BooleanSupplier slice) {}

    /** Elections and the feed's reader wait for so many slices in a row at most. */
    private static final long MOST_SLICES_A_TURN = 4;

    private final Loop loop;
    private final PriorityQueue<Waiting> unfinished = new PriorityQueue<>(
            Comparator.<Waiting>comparingInt(each -> each.shard.index()).thenComparingInt(each -> -each.shard.id()));

    Replays(Loop loop) {
        this.loop = loop;
    }

    /** @param slice says whether there is another */
    void start(Shard shard, BooleanSupplier slice) {
        if (!unfinished.isEmpty()) {
            unfinished.add(new Waiting(shard, slice));
        } else if (slice.getAsBoolean()) {
            unfinished.add(new Waiting(shard, slice));
            goOnSoon();
        }
    }

    /**
     * The loop reads its sockets in between. Shards that serve already have a backlog that would fill it, while the others' clients
     * are refused. So the next turn has a slice for each 2 ms that went to such work, which gives the replay most of the loop.
     */
    private void goOnSoon() {
        long pausedMs = loop.nowMs();
        loop.schedule(1, () -> {
            long slices = Math.clamp((loop.nowMs() - pausedMs) / 2, 1, MOST_SLICES_A_TURN);
            for (; slices > 0 && !unfinished.isEmpty(); slices--) {
                Waiting first = unfinished.element();
                if (!first.slice.getAsBoolean()) {
                    unfinished.remove(first);
                }
            }
            if (!unfinished.isEmpty()) {
                goOnSoon();
            }
        });
    }
}
