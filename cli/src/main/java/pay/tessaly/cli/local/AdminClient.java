package pay.tessaly.cli.local;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.channels.UnresolvedAddressException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import pay.tessaly.client.CallMarks;
import pay.tessaly.client.NodeUrls;
import pay.tessaly.client.Reply;
import pay.tessaly.http.Proxies;
import pay.tessaly.http.Trust;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Blocking calls to one node, for commands that operate a cluster. */
public final class AdminClient {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    /** A client keeps the trust that it was made with, and {@link Trust#add} may come later. */
    private static final Map<SSLContext, HttpClient> CLIENTS = new ConcurrentHashMap<>();

    private final URI url;
    private final String base;
    private final String key;

    /** A status of 0 means that no answer came. */
    public record Answer(int status, String text, HttpHeaders headers) {
        public Answer(int status, String text) {
            this(status, text, HttpHeaders.of(Map.of(), (_, _) -> true));
        }

        /** Empty if there is none. */
        public String header(String name) {
            return headers.firstValue(name).orElse("");
        }

        public boolean isOk() {
            return status == 200;
        }

        public boolean isRetriable() {
            return status == 0 || status == 429 || status >= 500;
        }

        public JsonNode json() {
            try {
                return JsonMapper.shared().readTree(text);
            } catch (JacksonException notJson) {
                return MissingNode.getInstance();
            }
        }

        public String detail() {
            return json().path("detail").asString(status == 0 ? text : "status " + status);
        }
    }

    public AdminClient(URI url, String key) {
        base = NodeUrls.base(url);
        this.url = url;
        this.key = key;
    }

    /** The body of a 200. Any other answer fails the command, with its cause. */
    public JsonNode require(String method, String path, String json) throws InterruptedException {
        Answer answer = send(method, path, json);
        if (!answer.isOk()) {
            throw new CommandFailure(answer.detail());
        }
        return answer.json();
    }

    public Answer get(String path) throws InterruptedException {
        return send("GET", path, "");
    }

    public Answer send(String method, String path, String json) throws InterruptedException {
        CallMarks marks = new CallMarks();
        Answer answer;
        do {
            answer = attempt(marks, method, path, json, _ -> {});
        } while (marks.follow(new Reply(answer.status(), answer.text(), answer.headers())));
        return answer;
    }

    /** For a read that may answer with bytes. They are handed over, and the answer then has no text. */
    public Answer download(String path, Consumer<byte[]> onBytes) throws InterruptedException {
        return attempt(new CallMarks(), "GET", path, "", onBytes);
    }

    private Answer attempt(CallMarks marks, String method, String path, String json, Consumer<byte[]> onBytes)
            throws InterruptedException {
        try {
            HttpRequest request = marks.addTo(requestTo(NodeUrls.toCall(base + path)))
                    .timeout(TIMEOUT)
                    .header("Authorization", "Bearer " + key)
                    .header("Content-Type", "application/json")
                    .method(method, json.isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(json))
                    .build();
            HttpResponse<byte[]> response = http().send(request, BodyHandlers.ofByteArray());
            if (response.statusCode() == 200
                    && response.headers().allValues("content-type").contains("application/octet-stream")
                    && path.contains("format=binary")) {
                onBytes.accept(response.body());
                return new Answer(200, "", response.headers());
            }
            var reply = new Reply(
                    response.statusCode(), new String(response.body(), StandardCharsets.UTF_8), response.headers());
            return path.startsWith("/v1/") && reply.isForeign()
                    ? new Answer(0, reply.detail())
                    : new Answer(reply.status(), reply.text(), reply.headers());
        } catch (IOException e) {
            if (hasCause(e, CertificateException.class)) {
                throw new CommandFailure(
                        "TLS with " + url + " failed; if its authority is private, set " + Trust.VARIABLE
                                + " to its ca.crt (" + e.getMessage() + ")",
                        e);
            }
            return new Answer(0, "no answer from " + url + " (" + inWords(e) + ")");
        }
    }

    /** How every command begins a request to a node. */
    public static HttpRequest.Builder requestTo(URI target) {
        try {
            return Proxies.requestTo(target);
        } catch (IllegalArgumentException unusable) {
            throw new CommandFailure(target.getAuthority() + " can't be called: " + unusable.getMessage(), unusable);
        }
    }

    /** The JDK gives these two no message. */
    private static String inWords(IOException failure) {
        if (!(failure instanceof ConnectException) || failure.getMessage() != null) {
            return failure.toString();
        }
        return hasCause(failure, UnresolvedAddressException.class) ? "the name is unknown" : "it takes no connections";
    }

    private static boolean hasCause(Throwable failure, Class<? extends Throwable> kind) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).anyMatch(kind::isInstance);
    }

    /** Ends all calls that are under way. A later call connects again. */
    public static void closeAll() {
        CLIENTS.values().forEach(HttpClient::shutdownNow);
        CLIENTS.clear();
    }

    private static HttpClient http() {
        try {
            return CLIENTS.computeIfAbsent(
                    SSLContext.getDefault(),
                    trust -> HttpClient.newBuilder()
                            .version(HttpClient.Version.HTTP_1_1)
                            .sslContext(trust)
                            .connectTimeout(TIMEOUT)
                            .build());
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
