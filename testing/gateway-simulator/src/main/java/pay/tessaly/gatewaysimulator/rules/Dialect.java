package pay.tessaly.gatewaysimulator.rules;

import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** The API that one thread of the gateway speaks. The weather is the same for every dialect, and is applied before it. */
public interface Dialect {
    CallKind kindOf(Request request);

    /** The reference that a request is about, or empty. It has no effect. */
    String referenceOf(CallKind kind, Request request);

    Response unauthorized();

    Response throttled();

    /** Lets a request take effect. Its answer is asked for when the latency has passed. */
    Work begin(CallKind kind, Request request, Weather weather, Fault fault, long latencyUs);

    /** A control call may have added operations to the book. */
    default void catchUp() {}
}
