package pay.tessaly.cluster.archive.tier;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.Segment;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.store.StoredSegments;

/**
 * Reads evicted history for one node. It asks every store that may have the segment at once, and in each goes on to the clusters that
 * this one was restored from. A segment never changes, so this needs no lease.
 */
public final class SegmentReader implements StoredSegments {
    private final Function<String, ObjectStore> stores;
    private final View view;
    private final Map<Tiering.Store, Tiering.Store> predecessors = new ConcurrentHashMap<>();
    private final AtomicLong succeeded = new AtomicLong();
    private final AtomicLong failed = new AtomicLong();

    public SegmentReader(Function<String, ObjectStore> stores, View view) {
        this.stores = stores;
        this.view = view;
    }

    @Override
    public CompletableFuture<byte[]> read(StoredSegments.Part part) {
        CompletableFuture<byte[]> first = new CompletableFuture<>();
        CompletableFuture<?>[] all = Tiering.stores(view.newest()).stream()
                .map(store -> readFrom(store, part).thenAccept(found -> found.ifPresent(first::complete)))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(all).whenComplete((_, failure) -> {
            if (!first.isDone()) {
                first.completeExceptionally(
                        failure != null
                                ? failure
                                : new StoreException(
                                        StoreException.Kind.DAMAGED,
                                        "the object " + nameOf(part).in(new Names(view.clusterId())) + " is missing"));
            }
        });
        var _ = first.whenComplete((_, failure) -> (failure == null ? succeeded : failed).incrementAndGet());
        return first;
    }

    private CompletableFuture<Optional<byte[]>> readFrom(Tiering.Store store, StoredSegments.Part part) {
        Segment.Name name = nameOf(part);
        int length = (int) (part.to() - part.from());
        return stores.apply(store.url())
                .get(name.in(new Names(store.clusterId())), name.offsetOf(part.from()), length)
                // One that stands for a predecessor's may have the same name, and has no records.
                .thenCompose(found -> found.isPresent() && found.get().length == length
                        ? CompletableFuture.completedFuture(found)
                        : readFromPredecessor(store, part));
    }

    private CompletableFuture<Optional<byte[]>> readFromPredecessor(Tiering.Store store, StoredSegments.Part part) {
        Tiering.Store known = predecessors.get(store);
        if (known != null) {
            return readFrom(known, part);
        }
        return stores.apply(store.url())
                .get(new Names(store.clusterId()).predecessor())
                .thenCompose(mark -> {
                    if (mark.isEmpty()) {
                        return CompletableFuture.completedFuture(mark);
                    }
                    predecessors.put(
                            store,
                            new Tiering.Store(Mark.read(new Decoder(mark.get())).by(), store.url()));
                    return readFromPredecessor(store, part);
                });
    }

    private static Segment.Name nameOf(StoredSegments.Part part) {
        return new Segment.Name(part.shard(), part.segmentFrom(), part.segmentTo());
    }

    public long succeeded() {
        return succeeded.get();
    }

    /** With those that took too long. */
    public long failed() {
        return failed.get();
    }
}
