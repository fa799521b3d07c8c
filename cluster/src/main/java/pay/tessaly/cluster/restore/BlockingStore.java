package pay.tessaly.cluster.restore;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;

/** Calls a store, waits, and repeats a call that fails or hangs. What it gives up on is a {@link RestoreException}. */
public final class BlockingStore {
    /** With the two waits below doubling, errors are borne for 51 s, and silence for five minutes. */
    private static final int MAX_TRIES = 9;

    private static final long FIRST_PAUSE_MS = 100;
    private static final long FIRST_LIMIT_MS = 500;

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
        return callAll(List.of(folder), store::list).getFirst();
    }

    /** Any copy that is there already counts. */
    void putIfAbsent(String name, Encodable content) {
        byte[] bytes = content.toBytes();
        var _ = callAll(List.of(name), each -> store.putIfAbsent(each, bytes));
    }

    <T> Optional<T> find(String name, Function<Decoder, T> form) {
        return findAll(List.of(name), form).getFirst();
    }

    <T> T get(String name, Function<Decoder, T> form) {
        return find(name, form).orElseThrow(() -> missing(name));
    }

    /** Fetches them side by side. */
    <T> List<Optional<T>> findAll(List<String> names, Function<Decoder, T> form) {
        List<Optional<byte[]>> fetched = callAll(names, store::get);
        return IntStream.range(0, names.size())
                .mapToObj(at -> fetched.get(at).map(bytes -> decode(names.get(at), bytes, form)))
                .toList();
    }

    private static <T> T decode(String name, byte[] bytes, Function<Decoder, T> form) {
        try {
            return form.apply(new Decoder(bytes));
        } catch (MalformedException wrong) {
            throw new RestoreException("the object " + name + " can't be read: " + wrong.getMessage());
        }
    }

    static RestoreException missing(String name) {
        return RestoreException.incomplete("the object " + name + " is missing from the archive");
    }

    private <T> List<T> callAll(List<String> names, Function<String, CompletableFuture<T>> request) {
        List<Call<T>> calls = names.stream()
                .map(name -> new Call<>(() -> request.apply(name)))
                .toList();
        List<Call<T>> open = calls;
        for (int tries = 0; !open.isEmpty(); tries++) {
            if (tries == MAX_TRIES) {
                throw new RestoreException(open.getFirst().problem);
            }
            foreground.await(
                    CompletableFuture.allOf(open.stream().map(Call::send).toArray(CompletableFuture<?>[]::new)),
                    FIRST_LIMIT_MS << tries);
            foreground.await(
                    CompletableFuture.allOf(
                            open.stream().map(call -> call.result).toArray(CompletableFuture<?>[]::new)),
                    FIRST_PAUSE_MS << tries);
            open = open.stream().filter(call -> !call.result.isDone()).toList();
        }
        return calls.stream().map(Call::value).toList();
    }

    /** A try that is late goes on beside the next, and the first to succeed counts. */
    private static final class Call<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        volatile String problem = "the archive's store doesn't answer";
        private final Supplier<CompletableFuture<T>> request;

        Call(Supplier<CompletableFuture<T>> request) {
            this.request = request;
        }

        /** The future ends with this try, or with the call. */
        CompletableFuture<?> send() {
            return CompletableFuture.anyOf(result, request.get().whenComplete(this::take));
        }

        private void take(T value, @Nullable Throwable failure) {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            if (cause == null) {
                result.complete(value);
            } else if (cause instanceof StoreException known && known.kind() == StoreException.Kind.UNAVAILABLE) {
                problem = String.valueOf(known.getMessage());
            } else {
                result.completeExceptionally(cause);
            }
        }

        T value() {
            if (result.isCompletedExceptionally()) {
                throw new RestoreException(String.valueOf(
                        StoreException.behind(result.exceptionNow()).getMessage()));
            }
            return result.join();
        }
    }
}
