package pay.tessaly.load.traffic;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** One event loop's connections to the nodes, each opened on first use. */
final class Connections {
    /** After this much silence a request has no definite answer. */
    static final long SILENCE_MS = 5000;

    private static final String VERSION_HEADER = "tpay-settings-version";
    private static final String TRACE_HEADER = "traceparent";
    private static final byte[] NO_BODY = {};

    private final EventLoop loop;
    private final Nodes nodes;
    private final @Nullable HttpClient[][] clients;
    private final int[] turn;

    Connections(EventLoop loop, Nodes nodes, int perNode) {
        this.loop = loop;
        this.nodes = nodes;
        clients = new HttpClient[nodes.count()][perNode];
        turn = new int[nodes.count()];
    }

    static boolean isSaved(Response response) {
        return response.status() == 200 || response.status() == 202;
    }

    static boolean isRefused(Response response) {
        return response.status() == 429 || response.status() == 503;
    }

    static boolean isDefinite(Response response) {
        return response.status() == 503 || (response.status() != 0 && response.status() < 500);
    }

    void get(int node, String target, long timeoutMs, Consumer<Response> then) {
        get(node, target, null, timeoutMs, then);
    }

    void get(int node, String target, @Nullable String traceParent, long timeoutMs, Consumer<Response> then) {
        send(node, new Request("GET", target, headers(target, TRACE_HEADER, traceParent), NO_BODY), timeoutMs, then);
    }

    void write(
            int node,
            String method,
            String target,
            @Nullable String traceParent,
            byte[] body,
            Consumer<Response> then) {
        send(node, new Request(method, target, headers(target, TRACE_HEADER, traceParent), body), SILENCE_MS, then);
    }

    void sendAs(@Nullable String key, int node, String method, String target, byte[] body, Consumer<Response> then) {
        Headers headers = key == null ? nodes.headers(target) : Nodes.headersWith(key, "");
        send(node, new Request(method, target, headers, body), SILENCE_MS, then);
    }

    /** The usual headers, and this one if it has a value. */
    private Headers headers(String target, String extraName, @Nullable String extraValue) {
        if (extraValue == null) {
            return nodes.headers(target);
        }
        List<String> fields = new ArrayList<>();
        nodes.headers(target).forEach((name, value) -> Collections.addAll(fields, name, value));
        Collections.addAll(fields, extraName, extraValue);
        return Headers.of(fields.toArray(String[]::new));
    }

    /** An administrative change, which is sent again with the version that the node offers. */
    void administer(int node, String method, String target, byte[] body, String version, Consumer<Response> then) {
        send(
                node,
                new Request(method, target, headers(target, VERSION_HEADER, version), body),
                SILENCE_MS,
                response -> {
                    String offered = response.headers().get(VERSION_HEADER);
                    if (offered == null) {
                        then.accept(response);
                    } else {
                        administer(node, method, target, body, offered, then);
                    }
                });
    }

    private void send(int node, Request request, long timeoutMs, Consumer<Response> then) {
        int slot = turn[node];
        turn[node] = (slot + 1) % clients[node].length;
        HttpClient client = clients[node][slot];
        if (client == null) {
            client = new HttpClient(loop, nodes.url(node), null);
            client.setHuffman(nodes.usesHuffman());
            // New connections would land unevenly on a node's loops, and a run would measure that.
            client.setGreatestAge(Duration.ofDays(365));
            clients[node][slot] = client;
        }
        client.send(request, timeoutMs, response -> {
            // A 5xx may be one shard's trouble, which every node shares. Probes tell whether it is this node's.
            if (response.status() == 0) {
                nodes.failed(node);
            }
            then.accept(response);
        });
    }
}
