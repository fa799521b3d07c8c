package pay.tessaly.http;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's call, from the moment it is sent until its one callback. Over HTTP/2 it is its own stream, since the
 * collector pauses for each object that a waiting call keeps.
 */
final class Call extends Http2Stream {
    final long deadlineNs;
    int status;
    Headers headers = Headers.NONE;
    private final Executor guard;
    private @Nullable Consumer<Response> onResponse;

    Call(long deadlineNs, Executor guard, Consumer<Response> onResponse) {
        this.deadlineNs = deadlineNs;
        this.guard = guard;
        this.onResponse = onResponse;
    }

    void finish(Response response) {
        Consumer<Response> callback = onResponse;
        if (callback != null) {
            // The collector would keep whatever a call refers to that has waited long enough to be old.
            headers = Headers.NONE;
            onResponse = null;
            guard.execute(() -> callback.accept(response));
        }
    }
}
