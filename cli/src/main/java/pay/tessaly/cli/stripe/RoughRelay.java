package pay.tessaly.cli.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Stands between the scratch nodes and Stripe. It sends each write twice at once, and drops its first answer. Those are the faults that
 * the connector counts on Stripe to survive, and that only Stripe itself can show it does.
 *
 * <p>It also renames the cluster's labels. Otherwise {@code init} would take the scratch payments for those of a lost cluster.
 */
final class RoughRelay implements Closeable {
    /** What the labels start with at Stripe, in place of the connector's own prefix. */
    static final String LABEL = "tpaycheck_";

    private static final String OWN_LABEL = "tpay_";
    private static final List<String> PASSED_HEADERS =
            List.of("idempotency-key", "idempotent-replayed", "content-type");

    private final StripeAccess stripe;
    private final byte[] authorization;
    private final HttpServer server;
    private final Set<String> seenWrites = ConcurrentHashMap.newKeySet();
    private final AtomicInteger raced = new AtomicInteger();

    /** @param nodesKey what the nodes show in place of the real key */
    RoughRelay(int port, String nodesKey, StripeAccess stripe) throws IOException {
        this.stripe = stripe;
        authorization = ("Bearer " + nodesKey).getBytes(UTF_8);
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", exchange -> {
            try (exchange) {
                relay(exchange);
            }
        });
        server.start();
    }

    int racedWrites() {
        return raced.get();
    }

    private void relay(HttpExchange exchange) throws IOException {
        String shown = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
        String target = exchange.getRequestURI().toString();
        if (!MessageDigest.isEqual(shown.getBytes(UTF_8), authorization) || !target.startsWith("/v1/")) {
            exchange.sendResponseHeaders(401, -1);
            return;
        }
        String key = Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Idempotency-Key"), "");
        String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8)
                .replace("metadata%5B" + OWN_LABEL, "metadata%5B" + LABEL);
        try {
            if (!key.isEmpty() && seenWrites.add(target + ' ' + form)) {
                race(target, key, form);
                exchange.sendResponseHeaders(502, -1);
            } else {
                pass(stripe.send(target, key, form, "relayed").join(), exchange);
            }
        } catch (CompletionException _) {
            exchange.sendResponseHeaders(502, -1);
        }
    }

    /** A write that rests on its intent's state has a random key, and its twin has another, as a second leader's copy would. */
    private void race(String target, String key, String form) {
        String twinKey = target.startsWith("/v1/payment_intents/") && !key.startsWith("pi_")
                ? UUID.randomUUID().toString()
                : key;
        raced.incrementAndGet();
        CompletableFuture.allOf(
                        stripe.send(target, key, form, "answer dropped"),
                        stripe.send(target, twinKey, form, "racing twin"))
                .join();
    }

    private static void pass(HttpResponse<String> answer, HttpExchange exchange) throws IOException {
        PASSED_HEADERS.forEach(name -> answer.headers()
                .firstValue(name)
                .ifPresent(value -> exchange.getResponseHeaders().set(name, value)));
        byte[] body = answer.body().replace('"' + LABEL, '"' + OWN_LABEL).getBytes(UTF_8);
        exchange.sendResponseHeaders(answer.statusCode(), body.length == 0 ? -1 : body.length);
        exchange.getResponseBody().write(body);
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
