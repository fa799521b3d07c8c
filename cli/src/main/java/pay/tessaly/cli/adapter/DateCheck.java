package pay.tessaly.cli.adapter;

import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.health.TimeWitnesses;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.http.HttpDates;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** Looks at the {@code Date} of each answer that the other checks get. A 5xx may be a proxy's, and needs none. */
final class DateCheck implements HttpGateway.Endpoint {
    private static final long NO_DATE = -1;

    private final HttpGateway.Endpoint adapter;
    private volatile @Nullable String fault;

    DateCheck(HttpGateway.Endpoint adapter) {
        this.adapter = adapter;
    }

    @Override
    public void send(Request request, long timeoutMs, Consumer<Response> then) {
        adapter.send(request, timeoutMs, answer -> {
            if (fault == null && answer.status() != 0 && answer.status() < 500) {
                fault = faultOf(request, answer);
            }
            then.accept(answer);
        });
    }

    private static @Nullable String faultOf(Request request, Response answer) {
        long dateMs = HttpDates.parse(answer.headers().get("date"), NO_DATE);
        if (dateMs == NO_DATE) {
            return "the answer %d to %s %s has no Date header that can be read, and nodes wait for one when they start"
                    .formatted(answer.status(), request.method(), request.target());
        }
        long aheadMs = dateMs - Instant.now().toEpochMilli();
        return Math.abs(aheadMs) > TimeWitnesses.TOLERANCE_MS
                ? "its Date is %d s from this machine's clock, so one of the two is wrong".formatted(aheadMs / 1000)
                : null;
    }

    Finding finding() {
        String found = fault;
        return found == null
                ? Finding.passed("each answer has the right time in its Date")
                : new Finding(Finding.Verdict.FAILED, found);
    }
}
