package pay.tessaly.gatewaysimulator.rules;

import java.net.URI;
import java.util.function.Consumer;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** The clock, timers and network of one thread that runs the gateway. It is called on that thread only. */
public interface Surroundings {
    /** Microseconds since the epoch, never decreasing. */
    long nowUs();

    /** Runs the task later, never before this returns. */
    void schedule(long delayUs, Runnable task);

    /** Posts a callback to the node with this base URL, and reports its answer once; status 0 means none. */
    void post(URI node, Request request, long timeoutMs, Consumer<Response> onResponse);
}
