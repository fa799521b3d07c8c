package pay.tessaly.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.channels.UnresolvedAddressException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import javax.net.ssl.SSLHandshakeException;
import pay.tessaly.client.TessalyException.OutcomeUnknown;
import pay.tessaly.client.TessalyException.Rejected;
import pay.tessaly.client.TessalyException.Unavailable;
import tools.jackson.databind.JsonNode;

/**
 * Sends any call of the API, and repeats the very same bytes at one node after another until the answer is definite.
 * Threads may share it. An interrupted write has an unknown outcome.
 */
public final class Connection implements AutoCloseable {
    static final String RESUME = "/resume";

    /** Shorter than an attempt's timeout, so that a node which can't be reached is known to have got nothing. */
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    /** A long wait is made in parts, so that a node which has gone silent is soon noticed. */
    private static final Duration MAX_HOLD = Duration.ofSeconds(3);

    private final Nodes nodes;
    private final String key;
    private final String actor;
    private final Era era;
    private final Retries retries;
    private final HttpClient http;
    private final Function<URI, HttpRequest.Builder> requests;

    public Connection(List<URI> urls, String key, Retries retries) {
        this(urls, key, retries, HttpClient.newBuilder());
    }

    /** @param http may carry an {@code SSLContext} that trusts a private authority, or a proxy */
    public Connection(List<URI> urls, String key, Retries retries, HttpClient.Builder http) {
        this(urls, key, retries, http, HttpRequest::newBuilder);
    }

    /** @param requests begins each request to a URL, as with a header for a proxy */
    public Connection(
            List<URI> urls,
            String key,
            Retries retries,
            HttpClient.Builder http,
            Function<URI, HttpRequest.Builder> requests) {
        // The JDK's own complaint about a bad header would quote the key.
        if (!key.matches("[!-~]([ -~]*[!-~])?")) {
            throw new IllegalArgumentException("the key must be printable ASCII, with no white space around it");
        }
        this.nodes = new Nodes(urls, System::nanoTime);
        this.key = key;
        actor = "";
        era = Era.FIRST;
        this.retries = retries;
        this.requests = requests;
        this.http = http.version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT_TIMEOUT)
                .build();
    }

    private Connection(Connection shared, String actor, Era era) {
        this.era = era;
        nodes = shared.nodes;
        key = shared.key;
        this.actor = actor;
        retries = shared.retries;
        http = shared.http;
        requests = shared.requests;
    }

    /**
     * The same connections, with this {@code Tpay-Actor} on each call. Closing either closes both.
     *
     * @param person empty for none
     */
    public Connection actingFor(String person) {
        if (person.chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException("the actor must have no control character");
        }
        // The JDK's client would turn whatever isn't ASCII into question marks.
        String header = person.matches("(?!UTF-8'')[ -~]*")
                ? person
                : "UTF-8''" + URLEncoder.encode(person, StandardCharsets.UTF_8).replace("+", "%20");
        return new Connection(this, header, era);
    }

    /** The same connections, with this {@code Tpay-Era} on each call. Until then it is {@link Era#FIRST}. */
    public Connection inEra(Era era) {
        return new Connection(this, actor, era);
    }

    /** Returns a 2xx answer. An empty {@code json} sends no body. */
    public Reply send(String method, String target, String json) throws TessalyException, InterruptedException {
        return send(method, target, json, Duration.ZERO, retries.deadline());
    }

    /**
     * Sends a call about the checkout, refund or payout at {@code path}, and then follows it for as long as
     * {@code wait} says. Once the call has succeeded, no later failure becomes an error.
     *
     * @param action follows the path in the call itself, as {@code /cancel} does; it may be empty
     */
    public JsonNode sendAndWait(String method, String path, String action, String json, Wait wait)
            throws TessalyException, InterruptedException {
        return sendAndWait(
                method,
                path,
                action,
                json,
                wait,
                "",
                answer -> wait.isOverAt(answer.path("status").asString(""))
                        || (method.equals("PUT") && (answer.has("action") || needsCard(answer)))
                        || (action.equals(RESUME) && needsCard(answer)));
    }

    private static boolean needsCard(JsonNode answer) {
        return answer.path("status").asString("").equals("requires_payment_method");
    }

    /**
     * Captures or cancels one leg, and then follows its checkout until that leg has ended or the wait is over.
     *
     * @param action {@code /capture} or {@code /cancel}
     */
    public JsonNode sendAndAwaitLeg(String checkout, String seller, String action, String json, Wait wait)
            throws TessalyException, InterruptedException {
        return sendAndWait(
                "POST",
                Paths.checkout(checkout),
                Paths.path("/legs/{}", seller) + action,
                json,
                Wait.untilFinal(wait.limit()),
                Paths.path("&leg={}", seller),
                answer -> {
                    Checkout shown = Tessaly.JSON.treeToValue(answer, Checkout.class);
                    return shown.leg(seller).hasEnded() || shown.awaitsOtherLegs(seller);
                });
    }

    /** @param subject more of each read's query */
    private JsonNode sendAndWait(
            String method,
            String path,
            String action,
            String json,
            Wait wait,
            String subject,
            Predicate<JsonNode> isOver)
            throws TessalyException, InterruptedException {
        long endNanos = System.nanoTime() + wait.limit().toNanos();
        // A hold must leave time for its answer, or a saved write would end as unknown.
        Duration hold = min(min(wait.limit(), MAX_HOLD), retries.deadline().dividedBy(2));
        JsonNode latest = send(method, path + action + wait.query(hold), json, hold, retries.deadline())
                .json();
        while (!isOver.test(latest) && until(endNanos).toMillis() > 0) {
            Duration left = until(endNanos).plusMillis(1);
            hold = min(left, MAX_HOLD);
            // A shopper can't act on a challenge or a decline until the create has returned it.
            boolean mayBeChallenged = method.equals("PUT")
                    && (latest.has("three_d_secure") || latest.has("retry_until"))
                    && latest.path("status").asString("").equals("pending");
            String query = mayBeChallenged ? Wait.queryUntilAction(hold) : wait.query(hold) + subject;
            // No read waits past a challenge and yet ends at its decline, and a resume is safe at any time.
            boolean mayBeDeclined = action.equals(RESUME) && latest.has("retry_until") && latest.has("action");
            try {
                latest = send(
                                mayBeDeclined ? method : "GET",
                                path + (mayBeDeclined ? action : "") + query,
                                "",
                                hold,
                                left.plus(retries.attemptTimeout()))
                        .json();
            } catch (TessalyException savedAllTheSame) {
                break;
            }
            // An overloaded node answers without holding, and mustn't be asked again at once.
            if (!isOver.test(latest)) {
                Thread.sleep(min(retries.firstPause(), until(endNanos)));
            }
        }
        return latest;
    }

    private Reply send(String method, String target, String json, Duration hold, Duration deadline)
            throws TessalyException, InterruptedException {
        long endNanos = System.nanoTime() + deadline.toNanos();
        boolean isWrite = !method.equals("GET");
        CallMarks marks = new CallMarks();
        boolean mayBeSaved = false;
        int unreachableInARow = 0;
        for (int failures = 1; ; failures++) {
            nodes.takeProbe().ifPresent(this::probe);
            String node = nodes.next(target);
            Duration retryAfter = Duration.ZERO;
            IOException cause = null;
            String why;
            try {
                Reply reply = attempt(
                        marks,
                        method,
                        node + target,
                        json,
                        min(retries.attemptTimeout().plus(hold), until(endNanos)));
                if (reply.isSuccess()) {
                    if (nodes.served(node, target)) {
                        askWhatItOwns(node);
                    }
                    return reply;
                }
                if (marks.follow(reply)) {
                    continue;
                }
                why = reply.detail();
                if (!reply.isRetriable()) {
                    throw mayBeSaved && !reply.refusesEveryCopy() ? new OutcomeUnknown(why, null) : new Rejected(reply);
                }
                // A node's 429 or 503 speaks only for the copy that it got, and a balancer may have sent another.
                mayBeSaved |= isWrite;
                retryAfter = reply.retryAfter();
                unreachableInARow = 0;
            } catch (IOException e) {
                cause = e;
                boolean isUnknown = e instanceof UnknownHostException || isUnresolved(e);
                boolean neverSent = isUnknown
                        || e instanceof ConnectException
                        || e instanceof HttpConnectTimeoutException
                        || e instanceof SSLHandshakeException;
                why = (neverSent ? "can't connect to " : "no answer from ")
                        + node
                        + (isUnknown
                                ? " (its host is unknown)"
                                : e.getMessage() == null ? "" : " (" + e.getMessage() + ")");
                mayBeSaved |= isWrite && !neverSent;
                unreachableInARow = neverSent ? unreachableInARow + 1 : 0;
            } finally {
                nodes.ended(node);
            }
            nodes.failed(node, cause instanceof HttpTimeoutException);
            Duration pause = retries.pause(failures, retryAfter);
            // An attempt with no time to finish could only turn "saved nothing" into "unknown".
            if (pause.plus(hold).plus(retries.firstPause()).compareTo(until(endNanos)) >= 0
                    || (!retries.outlastsOutage() && unreachableInARow >= nodes.count())) {
                throw mayBeSaved ? new OutcomeUnknown(why, cause) : new Unavailable(why, cause);
            }
            Thread.sleep(pause);
        }
    }

    /** No call waits for it, and any failure, such as an older node's 404, only leaves the owners as they were. */
    private void askWhatItOwns(String node) throws UnknownHostException {
        askAside(node + Owners.PATH).thenAccept(answer -> nodes.learn(node, Tessaly.JSON.readTree(answer.body())));
    }

    /** Any status will do, since a call that is refused loses no time. */
    private void probe(String node) {
        try {
            askAside(node + "/readyz").thenRun(() -> nodes.answeredProbe(node));
        } catch (UnknownHostException failsAtOnce) {
            nodes.failed(node, false);
        }
    }

    private CompletionStage<HttpResponse<String>> askAside(String url) throws UnknownHostException {
        return http.sendAsync(authorized(url).timeout(retries.attemptTimeout()).build(), BodyHandlers.ofString());
    }

    private HttpRequest.Builder authorized(String url) throws UnknownHostException {
        return requests.apply(NodeUrls.toCall(url)).header("Authorization", "Bearer " + key);
    }

    /** The request's own timeout ends with the headers, so a body that stalls needs this one. */
    private Reply attempt(CallMarks marks, String method, String url, String json, Duration timeout)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = marks.addTo(authorized(url))
                .header("Content-Type", "application/json")
                .method(method, json.isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(json));
        if (!era.equals(Era.FIRST)) {
            request.header("Tpay-Era", era.name());
        }
        if (!actor.isEmpty()) {
            request.header("Tpay-Actor", actor);
        }
        CompletableFuture<HttpResponse<String>> answer = http.sendAsync(request.build(), BodyHandlers.ofString());
        try {
            HttpResponse<String> response = answer.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            return new Reply(response.statusCode(), response.body(), response.headers());
        } catch (TimeoutException e) {
            throw new HttpTimeoutException("silent for " + timeout.toMillis() + " ms");
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
        } finally {
            answer.cancel(true);
        }
    }

    private static boolean isUnresolved(Throwable failure) {
        return failure instanceof UnresolvedAddressException
                || (failure.getCause() != null && isUnresolved(failure.getCause()));
    }

    private static Duration until(long nanos) {
        return Duration.ofNanos(Math.max(0, nanos - System.nanoTime()));
    }

    private static Duration min(Duration one, Duration other) {
        return one.compareTo(other) <= 0 ? one : other;
    }

    @Override
    public void close() {
        http.close();
    }

    /** Unlike {@link #close}, it waits for no call. Those that are under way fail, with their outcomes unknown. */
    public void closeNow() {
        http.shutdownNow();
    }
}
