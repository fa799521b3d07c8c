package pay.tessaly.gateway.rules;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.Response;

/**
 * A call that has taken effect and is waiting out its latency.
 *
 * @param reference what the call is about, or empty
 * @param finish ends the call and gives its answer, or null for none
 */
record Work(String reference, Supplier<@Nullable Response> finish) {
    static final Response FAILURE = new Refusal(500, "internal_error", "the gateway failed").response();
}
