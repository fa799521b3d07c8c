package pay.tessaly.load.history;

import java.io.IOException;

/** Takes records as they are read. It may block, to pass them on. */
public interface Sink<T> {
    void accept(T record) throws IOException, InterruptedException;
}
