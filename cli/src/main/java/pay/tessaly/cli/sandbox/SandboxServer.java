package pay.tessaly.cli.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.MessageDigest;
import pay.tessaly.cli.local.CommandFailure;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Takes the sandbox's controls from the nodes, one at a time: on loopback only, and only with the admin key. */
public final class SandboxServer implements Closeable {
    private static final String HOST = "127.0.0.1";
    private static final int MAX_BODY_BYTES = 4096;
    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private final HttpServer server;
    private final byte[] authorization;

    /** Takes a port, so that the nodes can be told it before they start. */
    public SandboxServer(String adminKey) throws IOException {
        server = HttpServer.create(new InetSocketAddress(HOST, 0), 0);
        authorization = ("Bearer " + adminKey).getBytes(UTF_8);
    }

    public URI url() {
        return URI.create("http://" + HOST + ":" + server.getAddress().getPort());
    }

    public void serve(Sandbox sandbox) {
        server.createContext("/", exchange -> {
            try (exchange) {
                answer(sandbox, exchange);
            }
        });
        server.start();
    }

    private void answer(Sandbox sandbox, HttpExchange exchange) throws IOException {
        String presented = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
        if (!MessageDigest.isEqual(presented.getBytes(UTF_8), authorization)) {
            send(exchange, 401, "the sandbox needs the admin key");
            return;
        }
        try {
            switch (exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath()) {
                case "GET /" -> {}
                case "PUT /" -> sandbox.change(body(exchange, Sandbox.Change.class));
                case "POST /surprises" -> sandbox.spring(body(exchange, Sandbox.Surprise.class));
                default -> throw new CommandFailure("the sandbox has no such call");
            }
            send(exchange, 200, JSON.writeValueAsString(sandbox.state()));
        } catch (JacksonException _) {
            send(exchange, 422, "the body has an unknown field, or a value of the wrong type");
        } catch (CommandFailure refusal) {
            send(exchange, 422, String.valueOf(refusal.getMessage()));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static <T> T body(HttpExchange exchange, Class<T> type) throws IOException {
        T body = JSON.readValue(exchange.getRequestBody().readNBytes(MAX_BODY_BYTES), type);
        if (body == null) {
            throw new CommandFailure("the body must be a JSON object");
        }
        return body;
    }

    private static void send(HttpExchange exchange, int status, String text) throws IOException {
        byte[] bytes = text.getBytes(UTF_8);
        exchange.sendResponseHeaders(status, bytes.length);
        exchange.getResponseBody().write(bytes);
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
