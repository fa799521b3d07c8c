package pay.tessaly.http;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's call, from the moment it is sent until its one callback. Over HTTP/2 it is its own stream, but for the time that it is among the {@link RestingStreams}. */
final class Call extends Http2Stream {
    final long deadlineNs;
    boolean isHead;
    int status;
    Headers headers = Headers.NONE;
    private final Executor guard;
    private @Nullable Consumer<Response> onResponse;

    Call(long deadlineNs, Executor guard, Consumer<Response> onResponse) {
        this.deadlineNs = deadlineNs;
        this.guard = guard;
        this.onResponse = onResponse;
    }

    /** Null once it has finished. */
    @Nullable
    Consumer<Response> onResponse() {
        return onResponse;
    }

    void finish(Response response) {
        Consumer<Response> callback = onResponse;
        if (callback != null) {
            // A call that waited long is in the old space, where it would keep its headers alive even once it is dead.
            headers = Headers.NONE;
            onResponse = null;
            guard.execute(() -> callback.accept(response));
        }
    }
}
