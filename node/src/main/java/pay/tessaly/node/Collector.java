package pay.tessaly.node;

import io.netty.channel.EventLoop;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import pay.tessaly.cluster.io.Fatal;
import pay.tessaly.http.EventLoops;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/**
 * An OpenTelemetry collector that takes OTLP over HTTP.
 *
 * @param url without {@link #PATH}
 */
record Collector(URI url, Headers headers) {
    static final String HEADERS_VARIABLE = "OTEL_EXPORTER_OTLP_HEADERS";

    private static final String PATH = "/v1/traces";
    private static final long TIMEOUT_MS = 10_000;

    /**
     * @param url with or without {@link #PATH}
     * @param headers in the form of {@link #HEADERS_VARIABLE}
     */
    static Collector of(URI url, String headers) {
        Map<String, String> parsed = new LinkedHashMap<>();
        // The possessive repeat takes no stack, however long a token is.
        for (String pair : headers.isBlank() ? new String[0] : headers.split(",")) {
            NodeOptions.require(
                    pair.matches(" *[\\w-]+ *=(?:[ -$&-~]|%[2-6]\\p{XDigit}|%7[0-9a-eA-E])*+"),
                    HEADERS_VARIABLE + " must be NAME=VALUE pairs in printable ASCII, with commas between them");
            String[] parts = pair.split("=", 2);
            parsed.put(
                    parts[0].strip().toLowerCase(Locale.ROOT),
                    URLDecoder.decode(parts[1].replace("+", "%2B"), StandardCharsets.UTF_8)
                            .strip());
        }
        parsed.put("content-type", "application/x-protobuf");
        return new Collector(
                URI.create(url.toString().replaceFirst('(' + PATH + ")?/*$", "")),
                Headers.of(parsed.entrySet().stream()
                        .flatMap(header -> Stream.of(header.getKey(), header.getValue()))
                        .toArray(String[]::new)));
    }

    /** Gives what posts one message and waits for its answer. Its sockets have their own thread, so they cost no reactor any time. */
    Function<byte[], Response> connect() {
        EventLoop loop = EventLoops.create("collector", 1).next();
        HttpClient client = HttpClient.forNotices(loop, url, Fatal::runOrHalt);
        return message -> {
            var answer = new CompletableFuture<Response>();
            loop.execute(() -> client.send(new Request("POST", PATH, headers, message), TIMEOUT_MS, answer::complete));
            return answer.join();
        };
    }

    /** The headers may hold a secret. */
    @Override
    public String toString() {
        return url.toString();
    }
}
