package pay.tessaly.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.engine.connector.Errand;
import pay.tessaly.engine.connector.Errand.Failure;
import pay.tessaly.engine.json.Json;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Makes one errand's requests, and fails it on every answer that means the same for all calls. No body is ever logged, since an
 * intent's holds its client secret, and an error's may repeat a key or a card.
 */
record Api(Errand errand) {
    /** A call that is open during an upgrade is repeated by the new build, so a new version must leave every request's body as it is. */
    static final String VERSION = "2026-09-30.endive";

    private static final Logger LOG = LoggerFactory.getLogger(Api.class);
    private static final List<Integer> REFUSALS = List.of(400, 402, 404);
    private static final String KEY = "idempotency-key";
    private static final int LOCK_TRIES = 4;
    private static final long FIRST_LOCK_PAUSE_MS = 50;

    /**
     * A success, a 400, 402 or 404 that Stripe has explained, its own 500, or whatever else it has stored under the key.
     *
     * @param isStored whether Stripe has said that it is what the key gave before, and so what the key will always give
     * @param namesKey whether it has the request's key. One that has another's is no answer
     */
    record Answer(int status, JsonNode body, boolean isStored, boolean namesKey) {
        boolean is(String object) {
            return status == 200 && body.path("object").asString("").equals(object);
        }

        JsonNode error() {
            return body.path("error");
        }

        boolean isRefusal() {
            return REFUSALS.contains(status);
        }

        /** Stripe stores whatever a request that has begun to run ends with. This one will never get further, and may have done anything. */
        boolean isStoredError() {
            return isStored && status != 200 && !isRefusal();
        }
    }

    /** The most exact of an error's names. */
    static String codeOf(JsonNode error, String otherwise) {
        return error.path("decline_code").asString(error.path("code").asString(otherwise));
    }

    /** Whether it can stand in a path. An operator may type one, and a row may be garbled. */
    static boolean isId(String text) {
        return text.matches("[a-z]{2,4}_\\w{1,250}");
    }

    /** For a write that the object's state keeps from happening twice. A fixed key would only store a 500 for good. */
    String newKey() {
        byte[] key = new byte[16];
        errand.random().nextBytes(key);
        return HexFormat.of().formatHex(key);
    }

    void post(String path, Form form, String key, Consumer<Answer> then) {
        Headers headers = Headers.of(
                "authorization",
                "Bearer " + errand.secret(),
                "stripe-version",
                VERSION,
                "content-type",
                "application/x-www-form-urlencoded",
                KEY,
                key);
        send(new Request("POST", "/v1/" + path, headers, form.encoded().getBytes(UTF_8)), 1, then);
    }

    /** Gives an object of this kind, or fails. */
    void get(String path, Form form, String object, Consumer<JsonNode> then) {
        Headers headers = Headers.of("authorization", "Bearer " + errand.secret(), "stripe-version", VERSION);
        String query = form.encoded().isEmpty() ? "" : '?' + form.encoded();
        send(Request.get("/v1/" + path + query, headers), 1, answer -> {
            if (answer.is(object)
                    && (!List.of("list", "search_result").contains(object)
                            || answer.body.path("data").isArray())) {
                then.accept(answer.body);
            } else if (answer.status == 404 && codeOf(answer.error(), "").equals("resource_missing")) {
                errand.fail(Failure.NO_SUCH_OPERATION);
            } else {
                errand.fail(Failure.UNKNOWN);
            }
        });
    }

    /** Gives all of a short list, oldest first. */
    void listAll(String path, Function<Form, Form> filter, Consumer<List<JsonNode>> then) {
        listOn(path, filter, "", new ArrayList<>(), then);
    }

    private void listOn(
            String path,
            Function<Form, Form> filter,
            String after,
            List<JsonNode> found,
            Consumer<List<JsonNode>> then) {
        get(path, filter.apply(Form.pageAfter(after)), "list", page -> {
            page.path("data").forEach(found::add);
            if (cursorAfter(page).isEmpty()) {
                then.accept(found.reversed());
            } else {
                listOn(path, filter, cursorAfter(page), found, then);
            }
        });
    }

    /** Empty after the last page. */
    static String cursorAfter(JsonNode page) {
        JsonNode data = page.path("data");
        return page.path("has_more").asBoolean(false)
                ? data.path(data.size() - 1).path("id").asString("")
                : "";
    }

    /** A field that names another object holds its id, or the whole object if it was expanded. */
    static String idIn(JsonNode field) {
        return field.isObject() ? field.path("id").asString("") : field.asString("");
    }

    private void send(Request request, int tries, Consumer<Answer> then) {
        errand.send(request, (response, believeDate) -> {
            JsonNode body = parse(response);
            JsonNode error = body.path("error");
            int status = response.status();
            if (body.has("object") || error.has("type")) {
                believeDate.run();
            }
            if (status == 400 && error.isObject() && !error.has("code")) {
                LOG.warn(
                        "Stripe refuses {} {} with no code; its dashboard has the reason under {}",
                        request.method(),
                        pathOf(request),
                        response.headers().get("request-id"));
            }
            String key = request.headers().get(KEY);
            String named = key == null ? null : response.headers().get(KEY);
            boolean isStored = "true".equals(response.headers().get("idempotent-replayed"));
            var answer = new Answer(status, body, isStored, named != null);
            if (named != null && !named.equals(key)) {
                errand.fail(Failure.UNKNOWN);
            } else if (error.path("type").asString("").equals("idempotency_error")) {
                errand.fail(status == 409 ? Failure.BUSY : Failure.REJECTED);
            } else if ((status == 200 && body.isObject())
                    || (error.isObject() && (answer.isRefusal() || answer.isStored || status == 500))) {
                then.accept(answer);
            } else if (status == 429 && codeOf(error, "").equals("lock_timeout")) {
                // It is no sign of too many requests, so it mustn't slow the other payments down.
                if (tries == LOCK_TRIES
                        || !errand.after(FIRST_LOCK_PAUSE_MS << tries, () -> send(request, tries + 1, then))) {
                    errand.fail(Failure.BUSY);
                }
            } else {
                errand.fail(failureOf(request, response));
            }
        });
    }

    /** Stripe's 502, 503 and 504 don't say that nothing was done. */
    private static Failure failureOf(Request request, Response response) {
        return switch (response.status()) {
            case 401 -> Failure.KEY_REFUSED;
            case 403 -> {
                LOG.warn("the Stripe key lacks the permission for {} {}", request.method(), pathOf(request));
                yield Failure.REJECTED;
            }
            case 409 -> Failure.BUSY;
            case 429 -> Failure.THROTTLED;
            default -> response.equals(Response.NOT_SENT) ? Failure.NOT_SENT : Failure.UNKNOWN;
        };
    }

    private static String pathOf(Request request) {
        return request.target().split("\\?", 2)[0];
    }

    private static JsonNode parse(Response response) {
        try {
            return Json.MAPPER.readTree(response.body());
        } catch (JacksonException _) {
            return MissingNode.getInstance();
        }
    }
}
