package pay.tessaly.cluster.objects;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import pay.tessaly.cluster.host.ObjectStore;

/** Compresses and encrypts what is written to another store, and checks what is read from it. Names stay in the clear. */
public final class EncryptedStore implements ObjectStore {
    private final ObjectStore store;
    private final ArchiveKey key;
    private final Executor workers;

    /** @param workers do the computing. With several threads, a small object needn't wait for a large one. */
    public EncryptedStore(ObjectStore store, ArchiveKey key, Executor workers) {
        this.store = store;
        this.key = key;
        this.workers = workers;
    }

    @Override
    public CompletableFuture<Void> put(String name, byte[] content) {
        return wrap(name, content).thenCompose(stored -> store.put(name, stored));
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String name, byte[] content) {
        return wrap(name, content).thenCompose(stored -> store.putIfAbsent(name, stored));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String name) {
        return store.get(name)
                .thenApplyAsync(found -> found.map(stored -> Envelope.unwrap(key, name, stored)), workers);
    }

    /** It takes two calls: for the start of the object's table, and for the blocks that have the range. */
    @Override
    public CompletableFuture<Optional<byte[]>> get(String name, int from, int length) {
        return store.get(name, 0, Envelope.headBytes(from + length))
                .thenComposeAsync(
                        found -> {
                            if (found.isEmpty()) {
                                return CompletableFuture.completedFuture(found);
                            }
                            Envelope.Range range = new Envelope.Range(key, name, found.get(), from, length);
                            return store.get(name, range.storedFrom(), range.storedBytes())
                                    .thenApplyAsync(blocks -> blocks.map(stored -> range.unwrap(stored, 0)), workers);
                        },
                        workers);
    }

    @Override
    public CompletableFuture<List<String>> list(String folder, String after) {
        return store.list(folder, after);
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        return store.delete(name);
    }

    @Override
    public void startAfresh(String folder) {
        store.startAfresh(folder);
    }

    private CompletableFuture<byte[]> wrap(String name, byte[] content) {
        return CompletableFuture.supplyAsync(() -> Envelope.wrap(key, name, content), workers);
    }
}
