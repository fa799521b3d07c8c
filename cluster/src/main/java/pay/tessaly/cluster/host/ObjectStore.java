package pay.tessaly.cluster.host;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * A bucket, or a folder that all nodes share. An object appears whole or not at all, is durable once its write has
 * succeeded, and from then on is seen by every read and listing. A name is made of parts between slashes, none of which
 * starts with a dot, and no object's name is also a folder's.
 *
 * <p>Any thread may call, and no call blocks. Its future completes on any thread, or fails with a
 * {@link StoreException}, or never completes: the caller sets the time limit, and repeats. A write that failed or went
 * unanswered may still take effect, at any later time. Nobody may change the bytes that were passed or returned.
 */
public interface ObjectStore {
    /** What is wrong with a store whose {@link #putIfAbsent} succeeds twice. */
    String IGNORES_CONDITIONS =
            "the store ignores conditional writes (If-None-Match), so two restores could both be promoted; use one that honours them";

    /** From this size on, a transfer may be late only because the link is slow. */
    int LARGE_BYTES = 32 << 10;

    /** Replaces any object of that name. */
    CompletableFuture<Void> put(String name, byte[] content);

    /** False if the name is taken, which may be by an earlier try of the same write. */
    CompletableFuture<Boolean> putIfAbsent(String name, byte[] content);

    /** Empty only if the store says that it has no such object. */
    CompletableFuture<Optional<byte[]>> get(String name);

    /** A range that starts within an object, cut short at its end. However many of these wait, they hold up no other call. */
    CompletableFuture<Optional<byte[]>> get(String name, int from, int length);

    /**
     * The last parts of the names of the objects and folders directly inside a folder, sorted as text. The top is "". A
     * folder whose objects have all been deleted may still be listed.
     */
    default CompletableFuture<List<String>> list(String folder) {
        return list(folder, "");
    }

    /** Only those whose last parts sort after this text. A bucket then needn't go through the others. */
    CompletableFuture<List<String>> list(String folder, String after);

    /** Succeeds also if there is no such object. */
    CompletableFuture<Void> delete(String name);

    /** What was written inside this folder may be gone, and that is no longer a sign of a lost volume. For a new archive it is the top. */
    default void startAfresh(String folder) {}

    /** Hands the outcome to a loop. The future's own methods would swallow an exception that must stop the node. */
    static <T> void then(
            CompletableFuture<T> call, Executor loop, Consumer<T> onSuccess, Consumer<StoreException> onFailure) {
        call.whenComplete((value, failure) -> loop.execute(() -> {
            if (failure == null) {
                onSuccess.accept(value);
            } else {
                onFailure.accept(StoreException.behind(failure));
            }
        }));
    }
}
