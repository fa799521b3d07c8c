package pay.tessaly.cluster.io;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import pay.tessaly.cluster.host.StoreException;

/**
 * A bucket's large uploads. One that hangs can't be told from one on a slow link, so it may keep its connection for many minutes. Repeats
 * therefore have connections of their own, and the copy that succeeds ends the others.
 */
final class LargeUploads implements StoreCallers {
    private static final int MAX_REPEATS = 8;

    private record Copy(String what, boolean isRepeat, CompletableFuture<?> call) {}

    private final StoreThreads firsts;
    private final StoreThreads repeats;
    private final List<Copy> underWay = new CopyOnWriteArrayList<>();

    LargeUploads(int connections) {
        // Only a virtual thread's interruption closes the socket that it waits for.
        firsts = new StoreThreads(connections - MAX_REPEATS, Thread.ofVirtual());
        repeats = new StoreThreads(MAX_REPEATS, Thread.ofVirtual());
    }

    @Override
    public synchronized <T> CompletableFuture<T> call(String what, StoreThreads.Io<T> io) {
        boolean isRepeat = copiesOf(what).findAny().isPresent();
        List<Copy> repeated = underWay.stream().filter(Copy::isRepeat).toList();
        if (isRepeat && repeated.size() >= MAX_REPEATS) {
            repeated.getFirst().call.cancel(true);
        }
        CompletableFuture<T> call = (isRepeat ? repeats : firsts).call(what, io);
        Copy copy = new Copy(what, isRepeat, call);
        underWay.add(copy);
        var _ = call.whenComplete((_, failure) -> {
            underWay.remove(copy);
            if (failure == null) {
                copiesOf(what).forEach(other -> other.call.cancel(true));
            }
        });
        return call.exceptionallyCompose(_ -> call.isCancelled()
                ? CompletableFuture.failedFuture(
                        new StoreException(StoreException.Kind.UNAVAILABLE, "can't " + what + ": it hangs"))
                : call);
    }

    private Stream<Copy> copiesOf(String what) {
        return underWay.stream().filter(copy -> copy.what.equals(what));
    }
}
