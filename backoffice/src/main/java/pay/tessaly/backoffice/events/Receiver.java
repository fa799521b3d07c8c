package pay.tessaly.backoffice.events;

import java.net.URI;
import java.util.function.Consumer;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** An HTTP client for a webhook's host, on one reactor. */
public interface Receiver {
    @FunctionalInterface
    interface Factory {
        /** @param origin a URL without a path */
        Receiver open(int reactor, URI origin);
    }

    /** Answers once, later, on the reactor. */
    void send(Request request, long timeoutMs, Consumer<Response> then);

    void close();
}
