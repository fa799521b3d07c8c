package pay.tessaly.engine.gateway;

import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.core.JacksonException;

/** The settlement feed of the gateway protocol that the simulator speaks. */
public final class HttpSettlements implements Settlements {
    private static final long TIMEOUT_MS = 30_000;
    private static final long OPERATION_TIMEOUT_MS = 4000;

    /** About 500 rows. */
    private static final int LARGE_PAGE_BYTES = 1 << 16;

    /** A rate limit may refuse every request that follows another at once. So such a one is tried again, after pauses that double. */
    private static final long FIRST_PAUSE_MS = 250;

    private static final long LAST_PAUSE_MS = 2000;

    /** No page counts without a further request, so a rate limit that isn't outwaited stops the feed for good. */
    private static final long RATE_LIMIT_PATIENCE_MS = 60_000;

    private static final long NO_FURTHER_TRY = Long.MAX_VALUE;

    /** After a request is lost, the gateway counts as lossy until it has answered this many. */
    private static final int ANSWERS_TO_RECOVER = 10;

    /** Runs a task after a delay, where the endpoint answers. */
    public interface Timer {
        void schedule(long delayMs, Runnable task);
    }

    private final HttpGateway.Endpoint endpoint;
    private final String key;
    private final Timer timer;
    private final Executor parser;
    private final Executor reactor;
    private final Pages pages = new Pages();

    /** How many requests are waiting out a rate limit. */
    private int throttled;

    private BooleanSupplier isAwaited = () -> false;

    private int answersToRecover;
    private long lagMs;

    /**
     * @param parser parses a large page, so that it holds up no reactor
     * @param reactor the endpoint's, to which the parser hands back
     */
    public HttpSettlements(HttpGateway.Endpoint endpoint, String key, Timer timer, Executor parser, Executor reactor) {
        this.endpoint = endpoint;
        this.key = key;
        this.timer = timer;
        this.parser = parser;
        this.reactor = reactor;
    }

    /** It does all its work where the endpoint answers. */
    public HttpSettlements(HttpGateway.Endpoint endpoint, String key, Timer timer) {
        this(endpoint, key, timer, Runnable::run, Runnable::run);
    }

    @Override
    public void read(long afterSeq, int limit, Consumer<Iterator<Row>> then, Consumer<String> failed) {
        new FeedRead<>(pages, FeedRows::row, afterSeq, limit, then, failed).readOn();
    }

    /** Like {@link #read}, and slower. */
    public void readDated(long afterSeq, int limit, Consumer<Iterator<DatedRow>> then, Consumer<String> failed) {
        new FeedRead<>(pages, DatedRow::of, afterSeq, limit, then, failed).readOn();
    }

    @Override
    public void peek(long afterSeq, int limit, Consumer<Iterator<Row>> then, Consumer<String> failed) {
        send(request(afterSeq, limit, key), NO_FURTHER_TRY, failed, response -> {
            FeedPage page = FeedPage.parse(response.body(), afterSeq);
            then.accept(IntStream.range(0, Math.min(limit, page.records().size()))
                    .mapToObj(each ->
                            FeedRows.row(afterSeq + each + 1, page.records().get(each), page.columns()))
                    .iterator());
        });
    }

    @Override
    public void probe(long seq, Consumer<Boolean> then, Consumer<String> failed) {
        pages.fetch(
                seq - 1,
                1,
                true,
                answer -> {
                    if (answer.page().hasHeader()) {
                        then.accept(!answer.page().isWhole()
                                || !answer.page().records().isEmpty());
                    } else {
                        failed.accept("the answer has no header");
                    }
                },
                failed);
    }

    @Override
    public long lagMs() {
        return lagMs;
    }

    @Override
    public void hurryWhile(BooleanSupplier condition) {
        isAwaited = condition;
    }

    public static Request request(long afterSeq, int limit, String key) {
        return get("/v1/settlements?after=" + afterSeq + "&limit=" + limit, key);
    }

    private final class Pages implements FeedRead.Source {
        private int mostRows;

        /** If only the connection's close has ended an answer, it may have broken off anywhere. The longer of two then counts. */
        @Override
        public void fetch(
                long afterSeq, int limit, boolean isFurther, Consumer<FeedRead.Answer> then, Consumer<String> failed) {
            Request request = request(afterSeq, limit, key);
            Consumer<byte[]> parse = csv -> {
                Executor here = Runnable::run;
                boolean isLarge = csv.length > LARGE_PAGE_BYTES;
                (isLarge ? parser : here).execute(() -> {
                    FeedRead.Answer answer = FeedRead.Answer.parse(csv, afterSeq, limit);
                    (isLarge ? reactor : here).execute(() -> then.accept(answer));
                });
            };
            Consumer<Response> take = first -> {
                if (first.mayBeCut()) {
                    send(request, 0, failed, second -> parse.accept(longer(first.body(), second.body())));
                } else {
                    parse.accept(first.body());
                }
            };
            if (isFurther || throttled == 0) {
                send(request, isFurther ? 0 : NO_FURTHER_TRY, failed, take);
            } else {
                afterThrottled(() -> send(request, 0, failed, take));
            }
        }

        @Override
        public void noteServed(int rows) {
            mostRows = Math.max(mostRows, rows);
        }

        @Override
        public boolean hasServedMoreThan(int rows) {
            return mostRows > rows;
        }
    }

    /** A new read would take the turn that a request is waiting for, and could do so every time. */
    private void afterThrottled(Runnable task) {
        if (throttled == 0) {
            task.run();
        } else {
            timer.schedule(FIRST_PAUSE_MS, () -> afterThrottled(task));
        }
    }

    private static byte[] longer(byte[] first, byte[] second) {
        return first.length > second.length ? first : second;
    }

    /** @param waitedMs the sum of the pauses so far, or {@link #NO_FURTHER_TRY} */
    private void send(Request request, long waitedMs, Consumer<String> failed, Consumer<Response> then) {
        Consumer<Consumer<Response>> copy = taker -> endpoint.send(request, TIMEOUT_MS, response -> {
            answersToRecover =
                    response.equals(Response.NO_ANSWER) ? ANSWERS_TO_RECOVER : Math.max(0, answersToRecover - 1);
            taker.accept(response);
        });
        // The feed's end takes several requests in a row. In a brownout it would seldom be seen, and payouts in doubt
        // wait for it.
        boolean wouldLoseRead = waitedMs != NO_FURTHER_TRY && answersToRecover > 0;
        HedgedRequest.send(
                copy, timer, () -> throttled == 0 && (wouldLoseRead || isAwaited.getAsBoolean()), response -> {
                    if (response.status() == 200) {
                        lagMs = Watermark.lagMs(response.headers()).orElse(0);
                        then.accept(response);
                    } else if (response.status() != 0
                            && waitedMs < (response.status() == 429 ? RATE_LIMIT_PATIENCE_MS : LAST_PAUSE_MS)) {
                        long pauseMs = Math.min(waitedMs + FIRST_PAUSE_MS, LAST_PAUSE_MS);
                        int count = response.status() == 429 ? 1 : 0;
                        throttled += count;
                        timer.schedule(pauseMs, () -> {
                            throttled -= count;
                            send(request, waitedMs + pauseMs, failed, then);
                        });
                    } else {
                        failed.accept(response.status() == 0 ? "no answer" : "status " + response.status());
                    }
                });
    }

    @Override
    public void readOperation(String operation, Consumer<@Nullable GatewayOperation> then, Runnable failed) {
        endpoint.send(get(HttpGateway.pathOf(operation), key), OPERATION_TIMEOUT_MS, response -> {
            switch (response.status()) {
                case 200, 202 -> operationIn(response.body(), operation).ifPresentOrElse(then, failed);
                case 400, 404, 422 -> then.accept(null);
                default -> failed.run();
            }
        });
    }

    /** Another operation, or a body that can't be read, says nothing of this one. */
    private static Optional<GatewayOperation> operationIn(byte[] body, String operation) {
        try {
            GatewayOperation found = HttpAnswers.operation(body);
            return found.id().equals(operation) ? Optional.of(found) : Optional.empty();
        } catch (JacksonException | MalformedException _) {
            return Optional.empty();
        }
    }

    static Request get(String target, String key) {
        return Request.get(target, Headers.of("authorization", "Bearer " + key));
    }

    @Override
    public String toString() {
        return "HttpSettlements[" + endpoint + ", and a key]";
    }
}
