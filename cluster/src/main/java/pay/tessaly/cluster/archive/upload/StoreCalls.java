package pay.tessaly.cluster.archive.upload;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;
import pay.tessaly.cluster.route.Backoff;

/**
 * Calls the store from one loop, and repeats each call until it succeeds under the {@link ArchiveLease} or is no longer wanted.
 * One that is late is
 * repeated beside the first, since a store's slowest answers are mostly bad luck. A large one needs the {@link SpareCopy} for that.
 */
public final class StoreCalls {
    private static final long FIRST_PATIENCE_MS = 100;
    private static final long MAX_PATIENCE_MS = 10_000;
    private static final int PATIENCE_GROWTH = 4;
    private static final long LASTING_MS = 5000;
    private static final int MAX_FAILED_READS = 5;
    private static final int MAX_READS = 30;

    /** A large object is given as much longer as it takes at 4 MB a second. */
    private static final int BYTES_PER_MS = 4000;

    private final Loop loop;
    private final ObjectStore store;
    private final BooleanSupplier wanted;
    private final ArchiveLease lease;
    private final SpareCopy spare;
    private final CallFailures failures;

    StoreCalls(
            Loop loop,
            ObjectStore store,
            BooleanSupplier wanted,
            ArchiveLease lease,
            SpareCopy spare,
            CallFailures failures) {
        this.spare = spare;
        this.loop = loop;
        this.store = store;
        this.wanted = wanted;
        this.lease = lease;
        this.failures = failures;
    }

    public void put(String name, byte[] content, Runnable then) {
        new Call<>(() -> store.put(name, content), content.length, _ -> then.run()).send();
    }

    /** @param unsettled counts the copies that may yet take effect: those that are unanswered, or have failed */
    void put(String name, byte[] content, AtomicInteger unsettled, Runnable then) {
        new Call<>(
                        () -> {
                            unsettled.incrementAndGet();
                            return store.put(name, content).thenRun(unsettled::decrementAndGet);
                        },
                        content.length,
                        _ -> then.run())
                .send();
    }

    /** An object that is there already counts as written. */
    public void putIfAbsent(String name, byte[] content, Runnable then) {
        new Call<>(() -> store.putIfAbsent(name, content), content.length, _ -> then.run()).send();
    }

    public void get(String name, Consumer<Optional<byte[]>> then) {
        new Call<>(() -> store.get(name), 0, then).send();
    }

    /** Empty if it is missing or damaged, or can't be read although the store answers other calls. */
    public void getIfIntact(String name, Consumer<Optional<byte[]>> then) {
        AtomicInteger reads = new AtomicInteger();
        AtomicInteger failed = new AtomicInteger();
        new Call<Optional<byte[]>>(
                        () -> reads.incrementAndGet() > MAX_READS
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : store.get(name)
                                        .exceptionally(failure -> emptyIfSpoiled(failure, failed.incrementAndGet())),
                        0,
                        then)
                .send();
    }

    private static Optional<byte[]> emptyIfSpoiled(Throwable failure, int failedReads) {
        StoreException known = StoreException.behind(failure);
        if (known.kind() != StoreException.Kind.DAMAGED && failedReads < MAX_FAILED_READS) {
            throw known;
        }
        return Optional.empty();
    }

    public void list(String folder, Consumer<List<String>> then) {
        new Call<>(() -> store.list(folder), 0, then).send();
    }

    void list(String folder, String after, Consumer<List<String>> then) {
        new Call<>(() -> store.list(folder, after), 0, then).send();
    }

    public void delete(String name, Runnable then) {
        var call = new Call<>(() -> store.delete(name), 0, _ -> then.run());
        call.mayHoldCutsUp = false;
        call.send();
    }

    /** Tries once to delete an object, or an empty folder. */
    public void drop(String name) {
        var _ = store.delete(name);
    }

    private final class Call<T> {
        private final long transferMs;
        private final boolean isLarge;
        private final long startedMs = loop.nowMs();
        private final Consumer<T> then;

        /** Null once it is over, so that a timer keeps no object in memory. */
        private @Nullable Supplier<CompletableFuture<T>> request;

        private long patienceMs = FIRST_PATIENCE_MS;
        private int sends;
        private int unanswered;
        private boolean keepsFailing;
        private boolean mayHoldCutsUp = true;

        Call(Supplier<CompletableFuture<T>> request, int bytes, Consumer<T> then) {
            this.request = request;
            this.then = then;
            transferMs = bytes / BYTES_PER_MS;
            isLarge = bytes >= ObjectStore.LARGE_BYTES;
        }

        void send() {
            if (request == null || !wanted.getAsBoolean()) {
                endFailing();
                return;
            }
            int number = ++sends;
            // Each call that hangs holds a copy of its object, so only the lease's looks try a silent store.
            if (!lease.isValid(loop.nowMs()) || lease.isSilent(loop.nowMs())) {
                repeatAfter(FIRST_PATIENCE_MS, number);
                return;
            }
            boolean isSpare = isLarge && unanswered > 0;
            if (isSpare && !spare.take(loop.nowMs())) {
                repeatAfter(FIRST_PATIENCE_MS, number);
                return;
            }
            unanswered++;
            CompletableFuture<T> sent = request.get()
                    .whenComplete((_, _) -> loop.execute(() -> {
                        unanswered--;
                        if (isSpare) {
                            spare.giveBack();
                        }
                    }));
            ObjectStore.then(sent, loop, this::succeed, failure -> {
                noteFailure(String.valueOf(failure.getMessage()));
                // An error is no sign of slowness. Else a try that hangs as an outage ends would be waited for long
                // after it.
                patienceMs = FIRST_PATIENCE_MS;
                repeatAfter(Backoff.pauseMs(loop.nowMs() - startedMs, loop.random()), number);
            });
            repeatAfter(patienceMs + transferMs, number);
            patienceMs = Math.min(MAX_PATIENCE_MS, patienceMs * PATIENCE_GROWTH);
        }

        private void noteFailure(String why) {
            failures.note(why);
            if (request != null && wanted.getAsBoolean() && loop.nowMs() - startedMs >= LASTING_MS) {
                keepsFailing = true;
                failures.noteLasting(this, why, mayHoldCutsUp);
            }
        }

        private void endFailing() {
            if (keepsFailing) {
                failures.noteOver(this);
            }
        }

        private void repeatAfter(long delayMs, int number) {
            loop.schedule(delayMs, () -> {
                if (sends == number) {
                    send();
                }
            });
        }

        /** A restore reads the archive once every lease is over, so it has whatever was stored under one. */
        private void succeed(T result) {
            if (request != null && wanted.getAsBoolean() && lease.isValid(loop.nowMs())) {
                request = null;
                endFailing();
                then.accept(result);
            }
        }
    }
}
