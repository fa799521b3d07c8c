package pay.tessaly.cluster.archive.upload;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import pay.tessaly.cluster.archive.layout.Ancestry;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.Segment;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;
import pay.tessaly.cluster.objects.StoreAddress;
import pay.tessaly.cluster.placement.Placement;

/**
 * A spare folder, whose calls fail unless it has the object that was written when it was named. The mount point of a missing volume
 * would otherwise take the second copies onto the node's own disk.
 */
public final class MountedSpare implements ObjectStore {
    private final ObjectStore store;
    private final String url;
    private final List<Names> clusters;

    private MountedSpare(ObjectStore store, String url, List<Names> clusters) {
        this.store = store;
        this.url = url;
        this.clusters = clusters;
    }

    /** A bucket is given as it is, so one that was emptied is filled again. */
    public static ObjectStore at(String url, Function<String, ObjectStore> stores, Placement placement) {
        return StoreAddress.isFolder(url)
                ? new MountedSpare(
                        stores.apply(url), url, Ancestry.of(placement).clusters())
                : stores.apply(url);
    }

    private <T> CompletableFuture<T> ifMounted(Supplier<CompletableFuture<T>> call) {
        return Segment.firstCopy(clusters, cluster -> store.get(cluster.opened()))
                .thenCompose(mark -> mark.isPresent()
                        ? call.get()
                        : CompletableFuture.failedFuture(new StoreException(
                                StoreException.Kind.UNAVAILABLE,
                                url + " lacks " + clusters.getFirst().opened()
                                        + " on this node; is it mounted? If it was emptied, name it again with"
                                        + " `tpay archive keep-local SIZE --spare`")));
    }

    @Override
    public CompletableFuture<Void> put(String name, byte[] content) {
        return ifMounted(() -> store.put(name, content));
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String name, byte[] content) {
        return ifMounted(() -> store.putIfAbsent(name, content));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String name) {
        return ifMounted(() -> store.get(name));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String name, int from, int length) {
        return ifMounted(() -> store.get(name, from, length));
    }

    @Override
    public CompletableFuture<List<String>> list(String folder, String after) {
        return ifMounted(() -> store.list(folder, after));
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        return ifMounted(() -> store.delete(name));
    }
}
