package pay.tessaly.load.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.http.EventLoops;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpServer;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.load.Workloads;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.RunClock;
import pay.tessaly.load.plan.Part;
import pay.tessaly.load.plan.Plan;

/** The clients against a stand-in for a node, over real sockets. */
class TrafficTest {
    private static final String CHECKOUTS = "/v1/checkouts/";

    private final EventLoopGroup serverLoop = EventLoops.create("node", 1);
    private final EventLoopGroup clientLoops = EventLoops.create("clients", 3);
    private final Map<String, String> saved = new ConcurrentHashMap<>();
    private final Map<String, Integer> submits = new ConcurrentHashMap<>();

    private record Played(History history, Traffic.Measured measured) {
        long accepted() {
            return IntStream.range(0, history.plan().checkouts())
                    .filter(history::isAccepted)
                    .count();
        }
    }

    @AfterEach
    void stopLoops() {
        serverLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        clientLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    private Played play(String fields, Function<Request, Response> node) throws InterruptedException {
        History history = new History(new Plan(Workloads.with(fields), 200, Part.WHOLE, 2, 1));
        try (HttpServer server = HttpServer.start(
                serverLoop,
                new InetSocketAddress("127.0.0.1", 0),
                null,
                _ -> (request, respond) -> respond.accept(
                        request.target().startsWith(CHECKOUTS)
                                ? node.apply(request)
                                : empty(request.target().equals("/readyz") ? 200 : 503)))) {
            Nodes nodes = new Nodes(List.of(URI.create("http://127.0.0.1:" + server.port())), "key");
            RunClock clock = RunClock.startingAt(System.currentTimeMillis(), 0);
            return new Played(history, new Traffic(history, clock, nodes, List.of(), clientLoops, _ -> {}).play());
        }
    }

    private static Response empty(int status) {
        return new Response(status, Headers.of("retry-after", "1"), new byte[0]);
    }

    private static String id(Request request) {
        return request.target().substring(CHECKOUTS.length()).split("\\?")[0];
    }

    private int countSubmit(Request request) {
        return request.method().equals("PUT") ? submits.merge(id(request), 1, Integer::sum) : 0;
    }

    /** Completes every checkout at once, and never notices that an id is reused. */
    private Response lenient(Request request) {
        if (request.method().equals("PUT")) {
            saved.putIfAbsent(id(request), new String(request.body(), UTF_8).substring(1));
        }
        String rest = saved.get(id(request));
        String head = "{\"id\":\"" + id(request)
                + "\",\"status\":\"completed\",\"version\":1,\"finished_at\":\"2020-01-01T00:00:00.000Z\",";
        return rest == null ? empty(404) : new Response(200, Headers.JSON, (head + rest).getBytes(UTF_8));
    }

    @Test
    void aRefusalIsRetriedOnceAndIsADefiniteAnswer() throws InterruptedException {
        Played played = play("\"duration_s\": 0.5", request -> countSubmit(request) > 0 ? empty(429) : empty(404));
        assertThat(submits.values())
                .hasSize(played.history().plan().checkouts())
                .containsOnly(2);
        assertThat(played.accepted()).isZero();
        assertThat(played.measured().wholeRun().submits().percentileMs(100)).isFinite();
        assertThat(played.history().findings().brokenPromises()).isEmpty();
    }

    @Test
    void anUnknownOutcomeIsSentAgainAndTimedFromItsSchedule() throws InterruptedException {
        Played played =
                play("\"duration_s\": 0.5", request -> countSubmit(request) == 1 ? empty(504) : lenient(request));
        assertThat(played.accepted()).isEqualTo(played.history().plan().checkouts());
        assertThat(played.measured().wholeRun().submits().percentileMs(0)).isGreaterThanOrEqualTo(1000);
        assertThat(played.history().findings().brokenPromises()).isEmpty();
    }

    @Test
    void aRefundWhoseSubmitEndedInDoubtIsLookedForUntilItShows() throws InterruptedException {
        Map<String, String> refunds = new ConcurrentHashMap<>();
        Map<String, Integer> reads = new ConcurrentHashMap<>();
        Played played = play("\"duration_s\": 9, \"client\": {\"refunds_per_checkout\": 0.2}", request -> {
            if (!id(request).contains("/refunds/")) {
                return lenient(request);
            }
            if (request.method().equals("PUT")) {
                refunds.putIfAbsent(id(request), new String(request.body(), UTF_8).substring(1));
                return empty(countSubmit(request) == 1 ? 504 : 503);
            }
            String shown = "{\"status\":\"succeeded\",\"version\":2," + refunds.get(id(request));
            return reads.merge(id(request), 1, Integer::sum) == 1
                    ? empty(404)
                    : new Response(200, Headers.JSON, shown.getBytes(UTF_8));
        });
        assertThat(IntStream.range(0, played.history().transferCount()))
                .as("seen before the final sweep")
                .anyMatch(refund -> played.history().transfers().seenFinalUs(refund) < 9_000_000);
    }

    @Test
    void everyLostCheckoutIsNoticed() throws InterruptedException {
        Played played =
                play("\"duration_s\": 0.5", request -> request.method().equals("PUT") ? lenient(request) : empty(404));
        assertThat(played.history().findings().count(Promise.DURABLE))
                .isPositive()
                .isEqualTo(played.accepted());
    }

    @Test
    void ordersThatNoNodeAnswersForAreNotAllWaitedFor() throws InterruptedException {
        Played played = play("""
                "duration_s": 1, "arrival": [{"at_s": 0, "rate": 10}], "pass": {"final_within_s": 1},
                "client": {"marketplace": {"orders_per_checkout": 1}}""", request -> isOrder(request) ? empty(503) : lenient(request));
        assertThat(played.history().findings().brokenPromises()).contains(Promise.IN_TIME);
        assertThat(played.history().findings().gaps()).anyMatch(gap -> gap.contains("the rest were not read again"));
    }

    @Test
    void anOrderThatWasAlwaysRefusedIsOverdueAndNotLost() throws InterruptedException {
        Played played = play("""
                "duration_s": 0.5, "pass": {"final_within_s": 1}, "client": {"marketplace": {"orders_per_checkout": 1}}""", request -> empty(request.method().equals("PUT") ? 429 : 404));
        assertThat(played.history().findings().brokenPromises()).containsExactly(Promise.IN_TIME);
    }

    private boolean isOrder(Request request) {
        return request.method().equals("PUT")
                ? new String(request.body(), UTF_8).contains("metadata")
                : !saved.containsKey(id(request));
    }

    @Test
    void anAcceptedReuseIsNoticed() throws InterruptedException {
        Played played = play("\"duration_s\": 3, \"client\": {\"conflicting_reuse\": 1}", this::lenient);
        assertThat(played.history().findings().brokenPromises()).containsExactly(Promise.ID_REUSE);
    }
}
