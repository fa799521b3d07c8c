package pay.tessaly.cli.stripe;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.http.HttpDates;
import pay.tessaly.http.Proxies;
import pay.tessaly.stripe.StripeSettings;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** The check's only way to Stripe. It alone has the key, and it notes every exchange in the transcript. */
final class StripeAccess implements Closeable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int READ_TRIES = 5;

    private final URI url;
    private final String key;
    private final Transcript transcript;
    private volatile long dateMs;
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(TIMEOUT)
            .build();

    StripeAccess(URI url, String key, Transcript transcript) {
        this.url = url;
        this.key = key;
        this.transcript = transcript;
    }

    /**
     * @param idempotencyKey empty for a read
     * @param note what the transcript says of it
     */
    CompletableFuture<HttpResponse<String>> send(String target, String idempotencyKey, String form, String note) {
        HttpRequest.Builder request = Proxies.requestTo(
                        URI.create(url.toString().replaceFirst("/+$", "") + target))
                .timeout(TIMEOUT)
                .header("Authorization", "Bearer " + key)
                .header("Stripe-Version", StripeSettings.API_VERSION);
        if (!idempotencyKey.isEmpty()) {
            request.header("Idempotency-Key", idempotencyKey)
                    .header("Content-Type", "application/x-www-form-urlencoded")
                    .POST(BodyPublishers.ofString(form));
        }
        return http.sendAsync(request.build(), BodyHandlers.ofString()).thenApply(answer -> {
            dateMs = HttpDates.parse(answer.headers().firstValue("date").orElse(null), dateMs);
            transcript.add(target, idempotencyKey, form, note, answer);
            return answer;
        });
    }

    /** When Stripe last answered, by its own clock. */
    long nowS() {
        return dateMs / 1000;
    }

    JsonNode get(String target) throws InterruptedException {
        return call(target, "");
    }

    /** Makes an object that needs no parameters. */
    JsonNode create(String target) throws InterruptedException {
        return call(target, UUID.randomUUID().toString());
    }

    private JsonNode call(String target, String idempotencyKey) throws InterruptedException {
        for (int tries = 1; ; tries++) {
            HttpResponse<String> answer;
            try {
                answer = send(target, idempotencyKey, "", "the check's own").join();
            } catch (CompletionException unreachable) {
                throw new CommandFailure(
                        "Stripe can't be reached at " + url + ": " + unreachable.getCause(), unreachable);
            }
            if (answer.statusCode() == 200) {
                return parse(answer.body());
            } else if (answer.statusCode() == 401) {
                throw new CommandFailure("Stripe refuses " + StripeSettings.KEY_VARIABLE);
            } else if (tries == READ_TRIES || (answer.statusCode() != 429 && answer.statusCode() < 500)) {
                throw new CommandFailure("Stripe answered " + target + " with status " + answer.statusCode());
            }
            Thread.sleep(Duration.ofSeconds(tries));
        }
    }

    /** All that were created at this second or later. */
    List<JsonNode> list(String name, long fromS) throws InterruptedException {
        List<JsonNode> all = new ArrayList<>();
        JsonNode page;
        do {
            String after = all.isEmpty()
                    ? ""
                    : "&starting_after=" + all.getLast().path("id").asString();
            page = get("/v1/" + name + "?limit=100&created%5Bgte%5D=" + fromS + after);
            page.path("data").forEach(all::add);
        } while (page.path("has_more").asBoolean(false));
        return all;
    }

    static JsonNode parse(String body) {
        try {
            return JsonMapper.shared().readTree(body);
        } catch (JacksonException _) {
            return MissingNode.getInstance();
        }
    }

    @Override
    public void close() throws IOException {
        http.shutdownNow();
    }
}
