package pay.tessaly.gatewaysimulator.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Handler;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** Takes a call of the protocol through the weather: silence, capacity, one fault, then its latency. */
final class PaymentApi implements Handler {
    private static final Response PROXY_ERROR =
            new Response(500, Headers.of("content-type", "text/html"), "<h1>500</h1>".getBytes(UTF_8));

    private final Worker worker;
    private final Book book;
    private final Counters counters;
    private final Dialect dialect;

    /** Kept only while answers may be mixed up. */
    private @Nullable Response lastAnswer;

    PaymentApi(Worker worker, Dialect dialect) {
        this.worker = worker;
        this.book = worker.gateway().book;
        this.counters = worker.gateway().counters;
        this.dialect = dialect;
    }

    @Override
    public void handle(Request request, Consumer<Response> respond) {
        counters.calls.increment();
        CallKind kind = dialect.kindOf(request);
        Weather weather = worker.weather();
        if (weather.silent()) {
            drop(kind, request);
        } else if (!worker.gateway().accepts(request)) {
            answer(kind, dialect.unauthorized(), respond);
        } else if (kind != CallKind.PROFILE && worker.gateway().profile.isForAnotherAccount(request)) {
            answer(kind, Profile.OTHER_ACCOUNT, respond);
        } else if (!worker.gateway().hasCapacity(weather, worker.nowUs())) {
            answer(kind, dialect.throttled(), respond);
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
        Work work = dialect.begin(kind, request, weather, fault, latencyUs);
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

    private void drop(CallKind kind, Request request) {
        counters.answered(kind, Counters.NO_ANSWER);
        book.noteFault(dialect.referenceOf(kind, request));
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
