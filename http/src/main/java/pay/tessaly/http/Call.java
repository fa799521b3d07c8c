package pay.tessaly.http;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's call, from the moment it is sent until its one callback. */
final class Call {
    private static final Logger LOG = LoggerFactory.getLogger(Call.class);

    final long deadlineNs;
    private @Nullable Consumer<Response> onResponse;

    Call(long deadlineNs, Consumer<Response> onResponse) {
        this.deadlineNs = deadlineNs;
        this.onResponse = onResponse;
    }

    /** A callback that throws must not take the connection's other calls with it. */
    void finish(Response response) {
        Consumer<Response> callback = onResponse;
        if (callback == null) {
            return;
        }
        onResponse = null;
        try {
            callback.accept(response);
        } catch (RuntimeException e) {
            LOG.error("A call's callback failed", e);
        }
    }
}
