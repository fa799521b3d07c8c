package pay.tessaly.cluster.io;

import java.util.concurrent.CompletableFuture;

/** Runs a real store's blocking calls. */
interface StoreCallers {
    /** @param what such as "read NAME" */
    <T> CompletableFuture<T> call(String what, StoreThreads.Io<T> io);
}
