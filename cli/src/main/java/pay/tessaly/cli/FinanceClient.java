package pay.tessaly.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintStream;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.AdminClient.Answer;
import pay.tessaly.cli.local.CommandFailure;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls for the finance commands. All of them are idempotent, so they are repeated through a failover. */
final class FinanceClient {
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final int MAX_ATTEMPTS = 40;
    private static final int PAGE_ITEMS = 1000;
    private static final PrintStream OUT = new PrintStream(System.out, true, UTF_8);

    private final AdminClient node;

    FinanceClient(NodeAccess access) {
        node = access.client();
    }

    /** Fills each {@code {}} with a segment, escaped. */
    static String path(String pattern, String... segments) {
        String path = pattern;
        for (String segment : segments) {
            path = path.replaceFirst("\\{}", URLEncoder.encode(segment, UTF_8));
        }
        return path;
    }

    /** Names and values in turn. Those without a value are left out. */
    static Map<String, Object> fields(@Nullable Object... namesAndValues) {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            Object value = namesAndValues[i + 1];
            if (value != null) {
                fields.put(String.valueOf(namesAndValues[i]), value);
            }
        }
        return fields;
    }

    JsonNode get(String path, Map<String, Object> parameters) throws InterruptedException {
        return send("GET", path + query(parameters), "").json();
    }

    JsonNode put(String path, Map<String, Object> body) throws InterruptedException {
        return send("PUT", path, JsonMapper.shared().writeValueAsString(body)).json();
    }

    JsonNode call(String method, String path) throws InterruptedException {
        return send(method, path, "").json();
    }

    /** Prints each item of a paged list as a line of JSON. */
    void printList(String path, String list) throws InterruptedException {
        pages(path, Map.of(), page -> page.json().path(list).forEach(OUT::println), FinanceClient::nextOf);
    }

    /** Prints each page as a line of JSON. */
    void printPages(String path, Map<String, Object> parameters) throws InterruptedException {
        pages(path, parameters, page -> OUT.println(page.text()), FinanceClient::nextOf);
    }

    void printCsv(String path, Map<String, Object> parameters) throws InterruptedException {
        pages(path, parameters, page -> OUT.print(page.text()), page -> page.header("next-cursor"));
    }

    static void print(JsonNode answer) {
        OUT.println(answer.toPrettyString());
    }

    static void pause() throws InterruptedException {
        Thread.sleep(PAUSE);
    }

    private static String nextOf(Answer page) {
        return page.json().path("next").asString("");
    }

    private void pages(
            String path, Map<String, Object> parameters, Consumer<Answer> each, Function<Answer, String> next)
            throws InterruptedException {
        Map<String, Object> paged = new LinkedHashMap<>(parameters);
        paged.put("limit", PAGE_ITEMS);
        String cursor = "";
        do {
            paged.put("after", cursor);
            Answer page = send("GET", path + query(paged), "");
            each.accept(page);
            cursor = next.apply(page);
        } while (!cursor.isEmpty());
    }

    private static String query(Map<String, Object> parameters) {
        return parameters.entrySet().stream()
                .map(each ->
                        each.getKey() + '=' + URLEncoder.encode(each.getValue().toString(), UTF_8))
                .collect(Collectors.joining("&", "?", ""));
    }

    /** A node that gives no answer at all isn't waited for, since its address may be wrong. */
    private Answer send(String method, String target, String body) throws InterruptedException {
        Answer answer = node.send(method, target, body);
        for (int attempt = 1; attempt < MAX_ATTEMPTS && answer.status() != 0 && answer.isRetriable(); attempt++) {
            pause();
            answer = node.send(method, target, body);
        }
        if (answer.status() / 100 != 2) {
            throw new CommandFailure(answer.detail());
        }
        return answer;
    }
}
