package pay.tessaly.server.events;

import java.net.URI;
import java.util.function.Consumer;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** An HTTP client for a webhook's host, on one lane. */
public interface Receiver {
    @FunctionalInterface
    interface Factory {
        /** @param origin a URL without a path */
        Receiver open(int lane, URI origin);
    }

    /** Answers once, later, on the lane. */
    void send(Request request, long timeoutMs, Consumer<Response> then);

    void close();
}
