package pay.tessaly.http;

import java.util.function.Consumer;

/** What a server gives its handler to answer with. */
public interface Responder extends Consumer<Response> {
    /**
     * For a handler that holds its answer back by choice. The task runs at most once, on the loop, and should answer at
     * once: the client has left or has closed its end, or the server is stopping.
     */
    void whenHurried(Runnable task);
}
