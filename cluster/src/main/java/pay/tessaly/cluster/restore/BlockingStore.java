package pay.tessaly.cluster.restore;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;

/** Calls a store, waits, and repeats a call that fails or hangs. What it gives up on is a {@link RestoreException}. */
public final class BlockingStore {
    /** With the wait for each doubling, silence is borne for four minutes after the store last answered any call. */
    private static final int MAX_SILENCES = 9;

    /** With the pauses below, errors are borne for 51 s. */
    private static final int MAX_ERRORS = 66;

    /** A pause stops growing at 800 ms, so that a restore goes on soon after an outage ends. */
    private static final int MAX_PAUSE_DOUBLINGS = 3;

    private static final long FIRST_PAUSE_MS = 100;
    private static final long FIRST_LIMIT_MS = 500;

    private final ObjectStore store;
    private final Foreground foreground;
    private final AtomicLong answered = new AtomicLong();

    public BlockingStore(ObjectStore store, Foreground foreground) {
        this.store = store;
        this.foreground = foreground;
    }

    Foreground foreground() {
        return foreground;
    }

    List<String> list(String folder) {
        return join(startList(folder));
    }

    CompletableFuture<List<String>> startList(String folder) {
        return new Call<>(() -> store.list(folder)).start();
    }

    /** Any copy that is there already counts, and makes it return false. */
    boolean putIfAbsent(String name, Encodable content) {
        byte[] bytes = content.toBytes();
        return join(new Call<>(() -> store.putIfAbsent(name, bytes)).start());
    }

    <T> Optional<T> find(String name, Function<Decoder, T> form) {
        return join(startFind(name, form));
    }

    <T> CompletableFuture<Optional<T>> startFind(String name, Function<Decoder, T> form) {
        return new Call<>(() -> store.get(name))
                .start()
                .thenApply(found -> found.map(bytes -> decode(name, bytes, form)));
    }

    <T> T get(String name, Function<Decoder, T> form) {
        return find(name, form).orElseThrow(() -> missing(name));
    }

    /** Fetches them side by side. */
    <T> List<Optional<T>> findAll(List<String> names, Function<Decoder, T> form) {
        List<CompletableFuture<Optional<T>>> calls =
                names.stream().map(name -> startFind(name, form)).toList();
        return calls.stream().map(this::join).toList();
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

    <T> T join(CompletableFuture<T> call) {
        while (!call.isDone()) {
            foreground.await(call, FIRST_LIMIT_MS);
        }
        if (call.isCompletedExceptionally()) {
            throw call.exceptionNow() instanceof RestoreException known
                    ? known
                    : new RestoreException(StoreException.behind(call.exceptionNow()));
        }
        return call.join();
    }

    /** It repeats by itself, so no call waits for another's tries. A late try goes on beside the next, and the first to succeed counts. */
    private final class Call<T> {
        private final CompletableFuture<T> result = new CompletableFuture<>();
        private final AtomicInteger tries = new AtomicInteger();
        private final Supplier<CompletableFuture<T>> request;
        private final AtomicInteger unanswered = new AtomicInteger();
        private volatile long answeredBefore;
        private volatile String problem = "the archive's store doesn't answer";

        Call(Supplier<CompletableFuture<T>> request) {
            this.request = request;
        }

        CompletableFuture<T> start() {
            send(0, 0);
            return result;
        }

        /** On a slow link its turn may yet come. */
        private void giveUpUnlessOthersMove() {
            long now = answered.get();
            if (now == answeredBefore || unanswered.get() == 0) {
                result.completeExceptionally(new RestoreException(problem));
            } else {
                answeredBefore = now;
                foreground.schedule(FIRST_LIMIT_MS << MAX_SILENCES, unlessDone(this::giveUpUnlessOthersMove));
            }
        }

        /** A timer mustn't keep a fetched object in memory. */
        private Runnable unlessDone(Runnable task) {
            AtomicReference<Runnable> next = new AtomicReference<>(task);
            var _ = result.thenRun(() -> next.set(() -> {}));
            return () -> requireNonNull(next.get()).run();
        }

        private void send(int silences, int errors) {
            int triesBefore = silences + errors;
            if (result.isDone() || !tries.compareAndSet(triesBefore, triesBefore + 1)) {
                return;
            }
            if (silences == MAX_SILENCES || errors == MAX_ERRORS) {
                giveUpUnlessOthersMove();
                return;
            }
            AtomicBoolean hasFailed = new AtomicBoolean();
            foreground.schedule(FIRST_LIMIT_MS << silences, unlessDone(() -> {
                if (!hasFailed.get()) {
                    send(silences + 1, errors);
                }
            }));
            answeredBefore = answered.get();
            unanswered.incrementAndGet();
            var _ = request.get().whenComplete((value, failure) -> {
                unanswered.decrementAndGet();
                Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                if (cause == null) {
                    answered.incrementAndGet();
                    result.complete(value);
                } else if (cause instanceof StoreException known && known.kind() == StoreException.Kind.UNAVAILABLE) {
                    problem = String.valueOf(known.getMessage());
                    hasFailed.set(true);
                    foreground.schedule(
                            FIRST_PAUSE_MS << Math.min(errors, MAX_PAUSE_DOUBLINGS),
                            unlessDone(() -> send(silences, errors + 1)));
                } else {
                    result.completeExceptionally(cause);
                }
            });
        }
    }
}
