package pay.tessaly.cluster.archive.tier;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.archive.layout.Ancestry;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.Segment;
import pay.tessaly.cluster.archive.upload.MountedSpare;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.store.StoredSegments;

/**
 * Reads evicted history for one node. It asks every store that may have the segment at once, and looks in each under every cluster of
 * the {@link Ancestry}. A segment never changes, so this needs no lease.
 */
public final class SegmentReader implements StoredSegments {
    /** Which of a segment's two copies is meant. */
    private interface Folder {
        String of(Names cluster, int shard);
    }

    private final Function<String, ObjectStore> stores;
    private final View view;
    private final AtomicLong succeeded = new AtomicLong();
    private final AtomicLong failed = new AtomicLong();

    public SegmentReader(Function<String, ObjectStore> stores, View view) {
        this.stores = stores;
        this.view = view;
    }

    @Override
    public CompletableFuture<byte[]> read(StoredSegments.Part part) {
        CompletableFuture<byte[]> first = new CompletableFuture<>();
        // A silent store's call must not keep the bytes that another has given.
        AtomicReference<@Nullable CompletableFuture<byte[]>> unanswered = new AtomicReference<>(first);
        Consumer<Consumer<CompletableFuture<byte[]>>> once =
                answer -> Optional.ofNullable(unanswered.getAndSet(null)).ifPresent(answer);
        Placement placement = view.newest();
        List<String> archives = Tiering.stores(placement).stream()
                .map(Tiering.Store::url)
                .distinct()
                .toList();
        CompletableFuture<?>[] all = Stream.concat(
                        archives.stream().map(url -> readEither(stores.apply(url), part)),
                        Tiering.SPARE_STORE.findIn(placement).stream()
                                .filter(url -> !archives.contains(url))
                                .map(url -> readFrom(stores.apply(url), Names::spares, part)))
                .map(reading -> reading.thenAccept(
                        found -> found.ifPresent(bytes -> once.accept(waiting -> waiting.complete(bytes)))))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(all)
                .whenComplete((_, failure) -> once.accept(waiting -> waiting.completeExceptionally(
                        failure != null
                                ? failure
                                : new StoreException(
                                        StoreException.Kind.DAMAGED,
                                        "the object " + nameOf(part).in(new Names(view.clusterId()))
                                                + " is missing"))));
        var _ = first.whenComplete((_, failure) -> (failure == null ? succeeded : failed).incrementAndGet());
        return first;
    }

    private CompletableFuture<Optional<byte[]>> readEither(ObjectStore store, StoredSegments.Part part) {
        return Segment.eitherCopy(readFrom(store, Names::history, part), () -> readFrom(store, Names::spares, part));
    }

    @Override
    public CompletableFuture<Boolean> secure(StoredSegments.Part whole, byte[] records) {
        Placement placement = view.newest();
        ObjectStore archive = stores.apply(Tiering.stores(placement).getFirst().url());
        ObjectStore spares = MountedSpare.at(requireNonNull(Tiering.spareStore(placement)), stores, placement);
        return gives(readFrom(archive, Names::history, whole), records)
                .thenCompose(isSame ->
                        isSame ? keepSpare(spares, whole, records) : CompletableFuture.completedFuture(false));
    }

    /** In this cluster's own folder. A cluster that was restored from a backup needs nothing else of the lost one's, which may be deleted. */
    private CompletableFuture<Boolean> keepSpare(ObjectStore store, StoredSegments.Part whole, byte[] records) {
        String name = nameOf(whole).under(new Names(view.clusterId()).spares(whole.shard()));
        Supplier<CompletableFuture<Boolean>> isKept =
                () -> gives(store.get(name, nameOf(whole).offsetOf(whole.from()), records.length), records);
        return isKept.get()
                .exceptionally(_ -> false)
                .thenCompose(isThere -> isThere
                        ? CompletableFuture.completedFuture(true)
                        : store.put(name, new Segment(whole.from(), records).toBytes())
                                .thenCompose(_ -> isKept.get()));
    }

    private static CompletableFuture<Boolean> gives(CompletableFuture<Optional<byte[]>> reading, byte[] records) {
        return reading.thenApply(found -> found.isPresent() && Arrays.equals(found.get(), records));
    }

    private CompletableFuture<Optional<byte[]>> readFrom(ObjectStore store, Folder folder, StoredSegments.Part part) {
        Segment.Name name = nameOf(part);
        int length = (int) (part.to() - part.from());
        List<Ancestry.Owner> owners = Ancestry.of(view.newest()).ownersOf(part.shard()).stream()
                .filter(owner -> owner.shares(name))
                .toList();
        return Segment.firstCopy(
                owners,
                owner -> store.get(
                                name.under(folder.of(owner.names(), part.shard())), name.offsetOf(part.from()), length)
                        // One that stands for a predecessor's may have the same name, and has no records.
                        .thenApply(found -> found.filter(records -> records.length == length)));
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
