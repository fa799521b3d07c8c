package pay.tessaly.cluster.restore;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;

/** Calls a store, waits, and repeats a call that fails or hangs. What it gives up on is a {@link RestoreException}. */
public final class BlockingStore {
    /** With the two waits below doubling, errors are borne for 25 s, and silence for 17 minutes. */
    private static final int MAX_TRIES = 9;

    private static final long FIRST_PAUSE_MS = 100;
    private static final long FIRST_LIMIT_MS = 2000;

    private final ObjectStore store;
    private final Foreground foreground;

    public BlockingStore(ObjectStore store, Foreground foreground) {
        this.store = store;
        this.foreground = foreground;
    }

    Foreground foreground() {
        return foreground;
    }

    List<String> list(String folder) {
        return start(() -> store.list(folder)).get();
    }

    /** Any copy that is there already counts. */
    void putIfAbsent(String name, Encodable content) {
        byte[] bytes = content.toBytes();
        var _ = start(() -> store.putIfAbsent(name, bytes)).get();
    }

    <T> Optional<T> find(String name, Function<Decoder, T> form) {
        return prefetch(name, form).get();
    }

    <T> T get(String name, Function<Decoder, T> form) {
        return find(name, form).orElseThrow(() -> missing(name));
    }

    /** Starts the call now. The result waits for it. */
    <T> Supplier<Optional<T>> prefetch(String name, Function<Decoder, T> form) {
        Supplier<Optional<byte[]>> fetched = start(() -> store.get(name));
        return () -> {
            try {
                return fetched.get().map(Decoder::new).map(form);
            } catch (MalformedException wrong) {
                throw new RestoreException("the object " + name + " can't be read: " + wrong.getMessage());
            }
        };
    }

    static RestoreException missing(String name) {
        return RestoreException.incomplete("the object " + name + " is missing from the archive");
    }

    private <T> Supplier<T> start(Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> first = call.get();
        return () -> outcome(first, call);
    }

    private <T> T outcome(CompletableFuture<T> first, Supplier<CompletableFuture<T>> again) {
        CompletableFuture<T> call = first;
        for (int tries = 1; ; tries++) {
            foreground.await(call, FIRST_LIMIT_MS << (tries - 1));
            String problem = "the archive's store doesn't answer";
            if (call.isCompletedExceptionally()) {
                StoreException failure = StoreException.behind(call.exceptionNow());
                problem = String.valueOf(failure.getMessage());
                if (failure.kind() != StoreException.Kind.UNAVAILABLE) {
                    throw new RestoreException(problem);
                }
            } else if (call.isDone()) {
                return call.join();
            }
            if (tries == MAX_TRIES) {
                throw new RestoreException(problem);
            }
            foreground.sleep(FIRST_PAUSE_MS << (tries - 1));
            call = again.get();
        }
    }
}
