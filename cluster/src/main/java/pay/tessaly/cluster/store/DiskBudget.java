package pay.tessaly.cluster.store;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.route.View;

/**
 * How much of its disk one node uses, and which of its replicas must give some back. Each replica reports at its ticks, and any thread
 * may ask. Only old segments can leave, so a node whose indexes and outlines outgrow the budget stays above it, and goes on serving.
 */
public final class DiskBudget {
    /** History that awaits its sealing may take this part of the budget at each replica's end, and as much again in a burst. */
    private static final int PARTS_PER_UNSEALED = 8;

    private record Use(long bytes, long unsealedBytes) {}

    private final View view;
    private final LongSupplier logBytes;
    private final Map<Integer, Use> uses = new ConcurrentHashMap<>();

    /** By shard, how much history it could evict just now. */
    private final Map<Integer, Long> offers = new ConcurrentHashMap<>();

    DiskBudget(View view, LongSupplier logBytes) {
        this.view = view;
        this.logBytes = logBytes;
    }

    /** @param bytes all of its files, with what is unsealed */
    void report(int shard, long bytes, long unsealedBytes) {
        uses.put(shard, new Use(bytes, unsealedBytes));
    }

    void forget(int shard) {
        uses.remove(shard);
    }

    /** For a replica that can't evict for now, so that the others don't wait for it. */
    public void withdrawOffer(int shard) {
        offers.remove(shard);
    }

    public long usedBytes() {
        return logBytes.getAsLong() + sum(Use::bytes);
    }

    /** How much of its histories is not compressed yet. */
    public long unsealedBytes() {
        return sum(Use::unsealedBytes);
    }

    private long sum(ToLongFunction<Use> part) {
        return uses.values().stream().mapToLong(part).sum();
    }

    /** {@link Tiering#KEEP_ALL} if nothing may leave. */
    public long allowedBytes() {
        return view.hasPlacement() ? Tiering.usableBudgetBytes(view.newest()) : Tiering.KEEP_ALL;
    }

    public boolean isExceeded() {
        return usedBytes() > allowedBytes();
    }

    /** For all replicas together. */
    long allowedUnsealedBytes() {
        return allowedBytes() / PARTS_PER_UNSEALED;
    }

    long allowedUnsealedBytesEach() {
        return allowedUnsealedBytes() / Math.max(1, uses.size());
    }

    /**
     * Says whether a replica is to evict its oldest segment. Those with the most to give go first, so each keeps about as much.
     */
    public boolean asksOf(int shard, long evictableBytes) {
        offers.put(shard, evictableBytes);
        return evictableBytes > 0
                && isExceeded()
                && evictableBytes
                        >= offers.values().stream()
                                .mapToLong(Long::longValue)
                                .filter(offer -> offer > 0)
                                .average()
                                .orElse(0);
    }
}
