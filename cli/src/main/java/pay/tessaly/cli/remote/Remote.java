package pay.tessaly.cli.remote;

import static pay.tessaly.client.Paths.path;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.client.Connection;
import pay.tessaly.client.Reply;
import pay.tessaly.client.TessalyException;
import pay.tessaly.client.Wait;
import pay.tessaly.http.Trust;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** A command's calls to a running cluster. They ride out a failover, and any error ends the command with its cause. */
public record Remote(Connection connection) {
    /** How often a command that follows some long work asks about it. */
    public static final Duration POLL = Duration.ofMillis(250);

    private static final int PAGE_ITEMS = 1000;

    private interface Call<T> {
        T make() throws TessalyException, InterruptedException;
    }

    /** Names and values in turn. Those without a value are left out. */
    public static Map<String, Object> fields(@Nullable Object... namesAndValues) {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            Object value = namesAndValues[i + 1];
            if (value != null) {
                fields.put(String.valueOf(namesAndValues[i]), value);
            }
        }
        return fields;
    }

    public static String json(Map<String, Object> fields) {
        return JsonMapper.shared().writeValueAsString(fields);
    }

    public JsonNode get(String path) throws InterruptedException {
        return call("GET", path);
    }

    public JsonNode get(String path, Map<String, Object> parameters) throws InterruptedException {
        return fetch(path, parameters).json();
    }

    /** For an answer that may be CSV. */
    public Reply fetch(String path, Map<String, Object> parameters) throws InterruptedException {
        return send("GET", path + query(parameters), "");
    }

    public JsonNode put(String path, Map<String, Object> body) throws InterruptedException {
        return call("PUT", path, body);
    }

    public JsonNode call(String method, String path) throws InterruptedException {
        return send(method, path, "").json();
    }

    public JsonNode call(String method, String path, Map<String, Object> body) throws InterruptedException {
        return send(method, path, json(body)).json();
    }

    public JsonNode callAndWait(String method, String path, String action, String body, Wait wait)
            throws InterruptedException {
        return explaining(() -> connection.sendAndWait(method, path, action, body, wait));
    }

    public JsonNode callAndAwaitLeg(String checkout, String seller, String action, String body, Wait wait)
            throws InterruptedException {
        return explaining(() -> connection.sendAndAwaitLeg(checkout, seller, action, body, wait));
    }

    /** Follows a list to its end. A page names the next in its JSON or, if it is CSV, in a header. */
    public void pages(String path, Map<String, Object> parameters, Consumer<Reply> each) throws InterruptedException {
        Map<String, Object> paged = new LinkedHashMap<>(parameters);
        paged.put("limit", PAGE_ITEMS);
        while (true) {
            Reply page = fetch(path, paged);
            each.accept(page);
            Output.requireWritten();
            JsonNode json = page.json();
            String cursor = json.path("next").asString(page.header("next-cursor"));
            if (cursor.isEmpty() || !json.path("more").asBoolean(true)) {
                return;
            }
            paged.put("after", cursor);
        }
    }

    /** Like {@link #get}, but what doesn't exist reads as missing. */
    public JsonNode find(String path) throws InterruptedException {
        return getUnless(path, rejected -> rejected.status() == 404 ? MissingNode.getInstance() : null);
    }

    /** @param instead gives what stands for a rejection that is expected, or null */
    public JsonNode getUnless(String path, Function<TessalyException.Rejected, @Nullable JsonNode> instead)
            throws InterruptedException {
        return explaining(() -> {
            try {
                return connection.send("GET", path, "").json();
            } catch (TessalyException.Rejected rejected) {
                return Optional.ofNullable(instead.apply(rejected)).orElseThrow(() -> rejected);
            }
        });
    }

    public Reply send(String method, String target, String body) throws InterruptedException {
        return explaining(() -> connection.send(method, target, body));
    }

    private static String query(Map<String, Object> parameters) {
        return parameters.entrySet().stream()
                .map(each -> path("{}={}", each.getKey(), each.getValue().toString()))
                .collect(Collectors.joining("&", "?", ""));
    }

    private static <T> T explaining(Call<T> call) throws InterruptedException {
        try {
            return call.make();
        } catch (TessalyException failure) {
            String cause = String.valueOf(failure.getMessage());
            throw switch (failure) {
                case TessalyException.OutcomeUnknown _ ->
                    CommandFailure.unsettled("the outcome is unknown: " + cause + ". Run the same command again");
                case TessalyException.Rejected rejected
                when rejected.code().equals("awaiting_approval") -> CommandFailure.unsettled(cause);
                case TessalyException.Rejected rejected ->
                    new CommandFailure(
                            rejected.status() == 401
                                    ? "the cluster doesn't accept this key"
                                    : cause.replace("the header Tpay-Era: ", "--era "));
                case TessalyException.Unavailable _ ->
                    new CommandFailure(
                            failure.getCause() instanceof SSLException
                                    ? cause + ". If its authority is private, set " + Trust.VARIABLE + " to its ca.crt"
                                    : cause);
            };
        }
    }
}
