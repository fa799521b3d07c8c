package pay.tessaly.http;

import java.util.function.Consumer;

/** Answers requests. It is called on the connection's event loop and must not block. */
@FunctionalInterface
public interface Handler {
    /** Call {@code respond} once on the same loop, now or later, or never. It is harmless if the client has left. */
    void handle(Request request, Consumer<Response> respond);
}
