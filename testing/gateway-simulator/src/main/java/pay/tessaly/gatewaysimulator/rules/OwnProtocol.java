package pay.tessaly.gatewaysimulator.rules;

import java.time.Instant;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** The calls of the protocol that nodes speak to an adapter. */
final class OwnProtocol implements Dialect {
    private static final int SETTLEMENT_ROWS_MAX = 100_000;
    private static final Response THROTTLED = new Refusal(429, "rate_limited", "too many calls").response();
    private static final Response THROTTLED_WITH_HINT =
            new Response(429, Headers.of("content-type", "application/json", "retry-after", "1"), THROTTLED.body());

    private final Worker worker;
    private final Book book;
    private final Writes writes;
    private final OperationJson json;

    OwnProtocol(Worker worker, Callbacks callbacks) {
        this.worker = worker;
        this.book = worker.gateway().book;
        this.writes = new Writes(worker, callbacks);
        this.json = new OperationJson(book);
    }

    @Override
    public CallKind kindOf(Request request) {
        return CallKind.of(request);
    }

    @Override
    public Response unauthorized() {
        return SimulatedGateway.UNAUTHORIZED;
    }

    @Override
    public Response throttled() {
        return worker.dice().chance(0.5) ? THROTTLED : THROTTLED_WITH_HINT;
    }

    @Override
    public Work begin(CallKind kind, Request request, Weather weather, Fault fault, long latencyUs) {
        try {
            OperationType type = kind.creates();
            if (type != null) {
                return writes.begin(type, request, weather, fault, latencyUs);
            }
            Work read = read(kind, request);
            return fault.answers500() ? new Work.Answer(read.reference(), () -> Work.FAILURE) : read;
        } catch (Refusal refusal) {
            return new Work.Answer("", refusal::response);
        }
    }

    /** Each row is written with its operation's outcome, so the feed is always whole. */
    private Response settlements(long after, int limit) {
        String watermark = Instant.ofEpochMilli(worker.nowUs() / 1000).toString();
        byte[] rows = book.feed.csvIfKept(after, limit);
        return rows == null
                ? new Refusal(410, "forgotten", "these rows are forgotten").response()
                : new Response(
                        200, Headers.of("content-type", "text/csv; charset=utf-8", "tpay-watermark", watermark), rows);
    }

    /** A read has no effect until it finishes, when it shows the state of that moment. */
    private Work read(CallKind kind, Request request) {
        return switch (kind) {
            case READ -> {
                Operation operation = book.find(Query.path(request).substring(CallKind.READ_PREFIX.length()));
                if (operation == null) {
                    throw Refusal.notFound("there is no such operation");
                }
                yield new Work.Answer(operation.labels().reference(), () -> json.read(operation, listedUpToUs()));
            }
            case SEARCH -> {
                String reference = Query.of(request).text("reference");
                yield new Work.Answer(
                        reference,
                        () -> json.list(book.search(
                                reference,
                                worker.nowUs(),
                                worker.gateway().breaches().searchLagMs() * 1000)));
            }
            case HOLDS -> {
                Query query = Query.of(request);
                int page = query.text("after").isEmpty() ? 0 : (int) query.number("after", 0, 0, book.log.pages());
                yield new Work.Answer("", () -> json.holds(page));
            }
            case PROFILE -> new Work.Answer("", worker.gateway()::statedProfile);
            case CLOSE_KEY -> writes.close(request);
            case SETTLEMENTS -> {
                Query query = Query.of(request);
                long after = query.number("after", 0, 0, Long.MAX_VALUE);
                int limit = (int) query.number("limit", 1000, 1, SETTLEMENT_ROWS_MAX);
                yield new Work.Answer("", () -> settlements(after, limit));
            }
            default -> throw Refusal.notFound("there is no such call");
        };
    }

    private long listedUpToUs() {
        long lagMs = worker.gateway().breaches().captureLagMs();
        return lagMs == 0 ? Long.MAX_VALUE : worker.nowUs() - lagMs * 1000;
    }

    @Override
    public String referenceOf(CallKind kind, Request request) {
        try {
            OperationType type = kind.creates();
            return type == null
                    ? read(kind, request).reference()
                    : Order.parse(type, request.body(), book.oneCapture)
                            .labels()
                            .reference();
        } catch (Refusal invalid) {
            return "";
        }
    }
}
