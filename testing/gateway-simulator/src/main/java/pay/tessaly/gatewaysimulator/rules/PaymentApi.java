package pay.tessaly.gatewaysimulator.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Handler;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** Takes a call of the protocol through the weather: silence, capacity, one fault, then its latency. */
final class PaymentApi implements Handler {
    private static final int SETTLEMENT_ROWS_MAX = 100_000;
    private static final Response THROTTLED = new Refusal(429, "rate_limited", "too many calls").response();
    private static final Response THROTTLED_WITH_HINT =
            new Response(429, Headers.of("content-type", "application/json", "retry-after", "1"), THROTTLED.body());

    private static final Response PROXY_ERROR =
            new Response(500, Headers.of("content-type", "text/html"), "<h1>500</h1>".getBytes(UTF_8));

    private final Worker worker;
    private final Book book;
    private final Counters counters;
    private final Writes writes;
    private final OperationJson json;

    /** Kept only while answers may be mixed up. */
    private @Nullable Response lastAnswer;

    PaymentApi(Worker worker, Callbacks callbacks) {
        this.worker = worker;
        this.book = worker.gateway().book;
        this.counters = worker.gateway().counters;
        this.writes = new Writes(worker, callbacks);
        this.json = new OperationJson(book);
    }

    @Override
    public void handle(Request request, Consumer<Response> respond) {
        counters.calls.increment();
        CallKind kind = CallKind.of(request);
        Weather weather = worker.weather();
        if (weather.silent()) {
            drop(kind, request);
        } else if (!worker.gateway().accepts(request)) {
            answer(kind, SimulatedGateway.UNAUTHORIZED, respond);
        } else if (kind != CallKind.PROFILE && worker.gateway().profile.isForAnotherAccount(request)) {
            answer(kind, Profile.OTHER_ACCOUNT, respond);
        } else if (!worker.gateway().hasCapacity(weather, worker.nowUs())) {
            answer(kind, worker.dice().chance(0.5) ? THROTTLED : THROTTLED_WITH_HINT, respond);
        } else if (worker.dice().chance(worker.gateway().breaches().proxy500())) {
            respond.accept(PROXY_ERROR);
            admit(kind, request, weather, Fault.LATE, _ -> {});
        } else {
            admit(kind, request, weather, worker.dice().fault(weather), respond);
        }
    }

    private void admit(CallKind kind, Request request, Weather weather, Fault fault, Consumer<Response> respond) {
        if (fault == Fault.DROP_REQUEST) {
            drop(kind, request);
            return;
        }
        if (kind.canMoveMoney()) {
            counters.begun.increment();
        }
        if (fault == Fault.LATE) {
            double lateX =
                    Objects.requireNonNullElse(worker.gateway().breaches().lateX(), 1.0);
            worker.surroundings()
                    .schedule(
                            Math.round(lateX * worker.dice().lateUs(weather)),
                            () -> run(kind, request, weather, fault, respond));
        } else {
            run(kind, request, weather, fault, respond);
        }
    }

    private void run(CallKind kind, Request request, Weather weather, Fault fault, Consumer<Response> respond) {
        // A late call has spent its time already, and must not run later than the protocol allows.
        long latencyUs = fault == Fault.LATE ? 0 : worker.dice().latencyUs(weather);
        Work work = begin(kind, request, weather, fault, latencyUs);
        if (fault != Fault.NONE) {
            book.noteFault(work.reference());
        }
        worker.surroundings().schedule(latencyUs, () -> {
            Response response = work.finish();
            if (kind.canMoveMoney()) {
                counters.ended.increment();
            }
            if (response == null || fault == Fault.DROP_RESPONSE) {
                counters.answered(kind, Counters.NO_ANSWER);
            } else {
                worker.whenAudible(work::reference, () -> answer(kind, response, respond));
            }
        });
    }

    private Work begin(CallKind kind, Request request, Weather weather, Fault fault, long latencyUs) {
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
        return new Response(
                200,
                Headers.of("content-type", "text/csv; charset=utf-8", "tpay-watermark", watermark),
                book.feed.csv(after, limit));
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

    private void drop(CallKind kind, Request request) {
        counters.answered(kind, Counters.NO_ANSWER);
        book.noteFault(referenceOf(kind, request));
    }

    private String referenceOf(CallKind kind, Request request) {
        try {
            OperationType type = kind.creates();
            return type == null
                    ? read(kind, request).reference()
                    : Order.parse(type, request.body()).labels().reference();
        } catch (Refusal invalid) {
            return "";
        }
    }

    private void answer(CallKind kind, Response response, Consumer<Response> respond) {
        counters.answered(kind, response.status());
        respond.accept(kind == CallKind.SETTLEMENTS ? response : mixedUp(response));
    }

    private Response mixedUp(Response own) {
        double share = worker.gateway().breaches().wrongAnswer();
        Response earlier = lastAnswer;
        lastAnswer = share > 0 ? own : null;
        return earlier != null && worker.dice().chance(share) ? earlier : own;
    }
}
