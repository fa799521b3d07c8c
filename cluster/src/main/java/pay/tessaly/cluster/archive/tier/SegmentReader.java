package pay.tessaly.cluster.archive.tier;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.Segment;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.store.StoredSegments;

/**
 * Reads evicted history for one node. It asks every store that may have the segment at once, and in each goes on to the clusters that
 * this one was restored from, and then to the second copies. A segment never changes, so this needs no lease.
 */
public final class SegmentReader implements StoredSegments {
    /** Which of a segment's two copies is meant. */
    private interface Folder {
        String of(Names cluster, int shard);
    }

    /** Looks for a copy that one cluster has written. */
    private interface Reading {
        CompletableFuture<Optional<byte[]>> of(Tiering.Store owner);
    }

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
        List<Tiering.Store> archives = Tiering.stores(view.newest());
        CompletableFuture<?>[] all = Stream.concat(
                        archives.stream().map(store -> readEither(store, part)),
                        Stream.ofNullable(Tiering.spareStore(view.newest()))
                                .filter(store -> !archives.contains(store))
                                .map(store -> readSecondStore(archives.getFirst(), store.url(), part)))
                .map(reading -> reading.thenAccept(found -> found.ifPresent(first::complete)))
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

    private CompletableFuture<Optional<byte[]>> readEither(Tiering.Store store, StoredSegments.Part part) {
        return Segment.eitherCopy(readFrom(store, Names::history, part), () -> readFrom(store, Names::spares, part));
    }

    @Override
    public CompletableFuture<Boolean> secure(StoredSegments.Part whole, byte[] records) {
        Placement placement = view.newest();
        Tiering.Store spares = requireNonNull(Tiering.spareStore(placement));
        return gives(readFrom(Tiering.stores(placement).getFirst(), Names::history, whole), records)
                .thenCompose(isSame ->
                        isSame ? keepSpare(spares, whole, records) : CompletableFuture.completedFuture(false));
    }

    private CompletableFuture<Boolean> keepSpare(Tiering.Store store, StoredSegments.Part whole, byte[] records) {
        String name = nameOf(whole).under(new Names(store.clusterId()).spares(whole.shard()));
        return gives(readOwn(store, Names::spares, whole), records)
                .exceptionally(_ -> false)
                .thenCompose(isThere -> isThere
                        ? CompletableFuture.completedFuture(true)
                        : stores.apply(store.url())
                                .put(name, new Segment(whole.from(), records).toBytes())
                                .thenCompose(_ -> gives(readOwn(store, Names::spares, whole), records)));
    }

    private static CompletableFuture<Boolean> gives(CompletableFuture<Optional<byte[]>> reading, byte[] records) {
        return reading.thenApply(found -> found.isPresent() && Arrays.equals(found.get(), records));
    }

    /** Only the archive says which clusters came before. */
    private CompletableFuture<Optional<byte[]>> readSecondStore(
            Tiering.Store archive, String url, StoredSegments.Part part) {
        return readFrom(archive, owner -> readOwn(new Tiering.Store(owner.clusterId(), url), Names::spares, part));
    }

    private CompletableFuture<Optional<byte[]>> readFrom(Tiering.Store store, Folder folder, StoredSegments.Part part) {
        return readFrom(store, owner -> readOwn(owner, folder, part));
    }

    private CompletableFuture<Optional<byte[]>> readFrom(Tiering.Store store, Reading reading) {
        return reading.of(store)
                .thenCompose(found -> found.isPresent()
                        ? CompletableFuture.completedFuture(found)
                        : readFromPredecessor(store, reading));
    }

    private CompletableFuture<Optional<byte[]>> readOwn(Tiering.Store store, Folder folder, StoredSegments.Part part) {
        Segment.Name name = nameOf(part);
        int length = (int) (part.to() - part.from());
        return stores.apply(store.url())
                .get(
                        name.under(folder.of(new Names(store.clusterId()), part.shard())),
                        name.offsetOf(part.from()),
                        length)
                // One that stands for a predecessor's may have the same name, and has no records.
                .thenApply(found -> found.filter(records -> records.length == length));
    }

    private CompletableFuture<Optional<byte[]>> readFromPredecessor(Tiering.Store store, Reading reading) {
        Tiering.Store known = predecessors.get(store);
        if (known != null) {
            return readFrom(known, reading);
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
                    return readFromPredecessor(store, reading);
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
