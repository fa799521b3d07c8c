package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.trace.v1.Span;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Secrets;

/** Real nodes, and a collector on loopback that is down at first. */
class SpanExportIT {
    private static final String TRACE = "4bf92f3577b34da6a3ce929d0e0e4736";
    private static final String CALLER = "00f067aa0ba902b7";
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s", "amount": 500}]}""";
    private static final List<String> NAMES = List.of(
            "PUT /v1/checkouts/{id}",
            "queue",
            "commit",
            "checkout",
            "gateway authorization",
            "gateway capture",
            "post");
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Secrets secrets = Secrets.fresh();
    private final Map<ByteString, Span> spans = new ConcurrentHashMap<>();
    private final Set<String> calls = ConcurrentHashMap.newKeySet();
    private final CountDownLatch refused = new CountDownLatch(1);
    private volatile boolean isUp;

    @TempDir
    @SuppressWarnings("NullAway.Init")
    Path folder;

    private void collect(HttpExchange exchange) throws IOException {
        calls.add(exchange.getRequestURI() + " " + exchange.getRequestHeaders().getFirst("api-key"));
        var request = ExportTraceServiceRequest.parseFrom(exchange.getRequestBody());
        boolean takes = isUp;
        if (takes) {
            request.getResourceSpansList().stream()
                    .flatMap(node -> node.getScopeSpansList().stream())
                    .flatMap(scope -> scope.getSpansList().stream())
                    .forEach(span -> spans.put(span.getSpanId(), span));
        }
        exchange.sendResponseHeaders(takes ? 200 : 503, -1);
        exchange.close();
        refused.countDown();
    }

    @Test
    void aCheckoutsSpansContinueTheCallersTraceOnceTheCollectorIsUp() throws Exception {
        HttpServer collector = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        collector.createContext("/", this::collect);
        collector.start();
        Map<String, String> variables = Map.of(
                "TPAY_OTLP_URL",
                "http://127.0.0.1:" + collector.getAddress().getPort(),
                "OTEL_EXPORTER_OTLP_HEADERS",
                "api-key=a+b%3D");
        Instant start = Instant.now();
        try (var cluster =
                new LocalCluster(LocalCluster.Spec.plain(folder, Ports.random(3), secrets), false, variables)) {
            cluster.start();
            complete(cluster.nodeUrls().getFirst());
            assertThat(refused.await(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
            isUp = true;
            Instant deadline = Instant.now().plus(PATIENCE);
            while (!isWhole()) {
                assertThat(Instant.now()).as("%s", spans.values()).isBefore(deadline);
                Thread.sleep(100);
            }
        } finally {
            collector.stop(0);
        }

        assertThat(calls).containsExactly("/v1/traces a+b=");
        assertThat(spans.values()).allSatisfy(span -> {
            assertThat(hex(span.getTraceId())).isEqualTo(TRACE);
            assertThat(hex(span.getParentSpanId()).equals(CALLER))
                    .isEqualTo(span.getKind() == Span.SpanKind.SPAN_KIND_SERVER);
            assertThat(Instant.EPOCH.plusNanos(span.getStartTimeUnixNano())).isBetween(start, Instant.now());
            assertThat(span.getEndTimeUnixNano()).isGreaterThanOrEqualTo(span.getStartTimeUnixNano());
        });
    }

    private boolean isWhole() {
        return spans.values().stream().map(Span::getName).toList().containsAll(NAMES)
                && spans.values().stream()
                        .map(Span::getParentSpanId)
                        .allMatch(parent ->
                                spans.containsKey(parent) || hex(parent).equals(CALLER));
    }

    /** A new cluster may move a leader or have yet to reach its level, and either cuts a trace short. So several checkouts are made. */
    private void complete(URI node) throws IOException, InterruptedException {
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            Instant deadline = Instant.now().plus(PATIENCE);
            for (int number = 0, completed = 0; completed < 5; number++) {
                HttpResponse<String> answer = http.send(
                        HttpRequest.newBuilder(node.resolve("/v1/checkouts/c" + number + "?wait=30"))
                                .PUT(HttpRequest.BodyPublishers.ofString(ORDER))
                                .header("authorization", "Bearer " + secrets.adminKey())
                                .header("traceparent", "00-" + TRACE + '-' + CALLER + "-01")
                                .build(),
                        HttpResponse.BodyHandlers.ofString());
                assertThat(Instant.now()).as(answer.body()).isBefore(deadline);
                completed += answer.statusCode() == 200 ? 1 : 0;
            }
        }
    }

    private static String hex(ByteString id) {
        return HexFormat.of().formatHex(id.toByteArray());
    }
}
