package pay.tessaly.gatewaysimulator.rules;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.Response;

/** A call that has taken effect and is waiting out its latency. */
public interface Work {
    Response FAILURE = new Refusal(500, "internal_error", "the gateway failed").response();

    /** What the call is about, or empty. */
    String reference();

    /** Ends the call and gives its answer, or null for none. */
    @Nullable
    Response finish();

    /** A call whose ending changes nothing. */
    record Answer(String reference, Supplier<Response> answer) implements Work {
        @Override
        public Response finish() {
            return answer.get();
        }
    }
}
