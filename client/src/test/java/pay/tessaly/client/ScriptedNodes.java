package pay.tessaly.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Nodes that answer from one script, in the order that requests arrive. The last line repeats. */
final class ScriptedNodes implements AutoCloseable {
    interface Line {
        void play(HttpExchange exchange) throws IOException;
    }

    record Seen(int port, String request, String id, String body, long atNanos) {}

    static final Line SILENCE = exchange -> {};
    static final Line HANG_UP = HttpExchange::close;
    static final Line HALF_A_BODY = exchange -> {
        exchange.sendResponseHeaders(200, 100);
        exchange.getResponseBody().write('{');
        exchange.getResponseBody().flush();
    };

    final List<Seen> seen = new CopyOnWriteArrayList<>();
    private final List<HttpServer> servers = new ArrayList<>();
    private final List<Line> script;

    ScriptedNodes(int count, Line... script) throws IOException {
        this.script = List.of(script);
        for (int i = 0; i < count; i++) {
            HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
            server.createContext("/", this::answer);
            server.start();
            servers.add(server);
        }
    }

    static Line reply(int status, String body) {
        return exchange -> {
            byte[] bytes = body.getBytes(UTF_8);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
            exchange.close();
        };
    }

    static Line problem(int status, String code) {
        return reply(
                status,
                "{\"code\": \"%s\", \"detail\": \"it is %s\", \"retriable\": %s}"
                        .formatted(code, code, status == 429 || status > 500));
    }

    static Line overloadedFor(int seconds) {
        return exchange -> {
            exchange.getResponseHeaders().add("Retry-After", Integer.toString(seconds));
            problem(429, "overloaded").play(exchange);
        };
    }

    List<URI> urls() {
        return servers.stream()
                .map(server ->
                        URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
                .toList();
    }

    void stop(int node) {
        servers.get(node).stop(0);
    }

    private synchronized void answer(HttpExchange exchange) throws IOException {
        Line line = script.get(Math.min(seen.size(), script.size() - 1));
        seen.add(new Seen(
                exchange.getLocalAddress().getPort(),
                exchange.getRequestMethod() + " " + exchange.getRequestURI(),
                exchange.getRequestHeaders().getFirst("Tpay-Request-Id"),
                new String(exchange.getRequestBody().readAllBytes(), UTF_8),
                System.nanoTime()));
        line.play(exchange);
    }

    @Override
    public void close() {
        servers.forEach(server -> server.stop(0));
    }
}
