package pay.tessaly.http;

import java.util.function.Consumer;

/**
 * A callback that needs no object of its own while its call waits for an answer over HTTP/2. A collection pauses for each such
 * object, and a node in a sale has tens of thousands of calls open. The office and the holder should be shared by many calls.
 */
public record Ticket<T>(Office<T> office, T holder, long first, long second) implements Consumer<Response> {
    /** Takes the answers to its tickets. */
    public interface Office<T> {
        void answer(T holder, long first, long second, Response response);
    }

    @Override
    public void accept(Response response) {
        office.answer(holder, first, second, response);
    }
}
