package pay.tessaly.engine.gateway;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import pay.tessaly.base.MalformedException;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.core.JacksonException;

/**
 * The settlement feed of the gateway protocol that the simulator speaks. An answer that may have broken off needs a second one.
 * A rate limit may refuse that every time, so the first is kept, and the next read's answer can serve as the second.
 */
public final class HttpSettlements implements Settlements {
    private static final long TIMEOUT_MS = 30_000;
    private static final long OPERATION_TIMEOUT_MS = 4000;

    /** About 500 rows. */
    private static final int LARGE_PAGE_BYTES = 1 << 16;

    /** More than the reads that a node has under way. */
    private static final int MAX_KEPT = 16;

    private final HttpGateway.Endpoint endpoint;
    private final String key;
    private final Executor parser;
    private final Executor reactor;

    /** By their request's target. */
    private final SequencedMap<String, byte[]> unpairedPages = new LinkedHashMap<>();

    /** By their seq. */
    private final SequencedMap<Long, String> unendedRows = new LinkedHashMap<>();

    /**
     * @param parser cuts a large page into rows, so that it holds up no reactor
     * @param reactor the endpoint's, to which the parser hands back
     */
    public HttpSettlements(HttpGateway.Endpoint endpoint, String key, Executor parser, Executor reactor) {
        this.endpoint = endpoint;
        this.key = key;
        this.parser = parser;
        this.reactor = reactor;
    }

    /** It does all its work where the endpoint answers. */
    public HttpSettlements(HttpGateway.Endpoint endpoint, String key) {
        this(endpoint, key, Runnable::run, Runnable::run);
    }

    @Override
    public void read(long afterSeq, int limit, Consumer<Iterator<Row>> then, Consumer<String> failed) {
        fetch(
                afterSeq,
                limit,
                failed,
                csv -> cut(() -> new FeedPage(csv, afterSeq, limit), csv.length > LARGE_PAGE_BYTES, then, failed));
    }

    private void cut(Supplier<FeedPage> uncut, boolean isLarge, Consumer<Iterator<Row>> then, Consumer<String> failed) {
        Executor here = Runnable::run;
        (isLarge ? parser : here).execute(() -> {
            FeedPage page = uncut.get();
            long unsure = page.cut();
            (isLarge ? reactor : here).execute(() -> {
                if (unsure == 0) {
                    confirmEnd(page, then, failed);
                } else {
                    askAlone(page, unsure, () -> cut(() -> page, isLarge, then, failed), then, failed);
                }
            });
        });
    }

    private void askAlone(
            FeedPage page, long seq, Runnable cutOn, Consumer<Iterator<Row>> then, Consumer<String> failed) {
        Consumer<String> interrupted = why -> interrupt(page, why, then, failed);
        fetch(seq - 1, 1, interrupted, alone -> {
            if (page.cutAs(alone)) {
                fetch(seq, 1, interrupted, next -> {
                    page.requireNext(next);
                    then.accept(page);
                });
            } else {
                cutOn.run();
            }
        });
    }

    private void confirmEnd(FeedPage page, Consumer<Iterator<Row>> then, Consumer<String> failed) {
        long last = page.unendedSeq();
        if (last == 0 || page.lastRow().equals(unendedRows.get(last))) {
            then.accept(page);
            return;
        }
        Consumer<String> unanswered = why -> {
            keep(unendedRows, last, page.lastRow());
            interrupt(page, why, then, failed);
        };
        fetch(last - 1, 1, unanswered, alone -> {
            if (page.endsWhole(alone)) {
                keep(unendedRows, last, page.lastRow());
                then.accept(page);
            } else {
                interrupt(page, "row " + last + " is cut short", then, failed);
            }
        });
    }

    private static <K, V> void keep(SequencedMap<K, V> kept, K key, V value) {
        kept.putLast(key, value);
        if (kept.size() > MAX_KEPT) {
            kept.pollFirstEntry();
        }
    }

    private static void interrupt(FeedPage page, String why, Consumer<Iterator<Row>> then, Consumer<String> failed) {
        if (page.interrupt(why)) {
            then.accept(page);
        } else {
            failed.accept(why);
        }
    }

    /** A page that broke off between two rows would pass for the feed's end. So if it may have, the longer of two counts. */
    private void fetch(long afterSeq, int limit, Consumer<String> failed, Consumer<byte[]> then) {
        Request request = get("/v1/settlements?after=" + afterSeq + "&limit=" + limit);
        send(request, failed, answer -> {
            byte[] body = answer.body();
            byte[] earlier = unpairedPages.remove(request.target());
            if (!answer.mayBeCut()) {
                then.accept(body);
            } else if (earlier != null) {
                then.accept(longer(earlier, body));
            } else {
                Consumer<String> unanswered = why -> {
                    keep(unpairedPages, request.target(), body);
                    failed.accept(why);
                };
                send(request, unanswered, second -> then.accept(longer(body, second.body())));
            }
        });
    }

    private static byte[] longer(byte[] first, byte[] second) {
        return first.length > second.length ? first : second;
    }

    private void send(Request request, Consumer<String> failed, Consumer<Response> then) {
        endpoint.send(request, TIMEOUT_MS, response -> {
            if (response.status() == 200) {
                then.accept(response);
            } else {
                failed.accept(response.status() == 0 ? "no answer" : "status " + response.status());
            }
        });
    }

    @Override
    public void readReference(String operation, Consumer<String> then, Runnable failed) {
        endpoint.send(get(HttpGateway.pathOf(operation)), OPERATION_TIMEOUT_MS, response -> {
            switch (response.status()) {
                case 200, 202 -> referenceIn(response.body(), operation).ifPresentOrElse(then, failed);
                case 400, 404, 422 -> then.accept("");
                default -> failed.run();
            }
        });
    }

    /** Another operation, or a body that can't be read, says nothing of this one. */
    private static Optional<String> referenceIn(byte[] body, String operation) {
        try {
            GatewayOperation found = HttpAnswers.operation(body);
            return found.id().equals(operation) ? Optional.of(found.reference()) : Optional.empty();
        } catch (JacksonException | MalformedException _) {
            return Optional.empty();
        }
    }

    private Request get(String target) {
        return Request.get(target, Headers.of("authorization", "Bearer " + key));
    }

    @Override
    public String toString() {
        return "HttpSettlements[" + endpoint + ", and a key]";
    }
}
