package pay.tessaly.simulation.world;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import pay.tessaly.cluster.host.ObjectStore;

/** The objects under a prefix, as a store of their own. It has the faults of the whole, so a story can take two stores down at once. */
record StorePart(ObjectStore whole, String prefix) implements ObjectStore {
    @Override
    public CompletableFuture<Void> put(String name, byte[] content) {
        return whole.put(prefix + name, content);
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String name, byte[] content) {
        return whole.putIfAbsent(prefix + name, content);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String name) {
        return whole.get(prefix + name);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String name, int from, int length) {
        return whole.get(prefix + name, from, length);
    }

    @Override
    public CompletableFuture<List<String>> list(String folder, String after) {
        return whole.list(prefix + folder, after);
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        return whole.delete(prefix + name);
    }
}
