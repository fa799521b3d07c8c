package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.recovery.Era;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls the API, at a machine drawn at random unless one is named. */
public final class Client {
    public static final String ADMIN_KEY = "admin-key";

    private static final String VERSION_HEADER = "tpay-settings-version";
    private static final JsonMapper JSON = new JsonMapper();

    /** Room for {@code ?wait=} of a few seconds. */
    private static final long TIMEOUT_MS = 10_000;

    private static final long PATIENCE_MS = 60_000;

    private final World world;
    private final Timeline time;
    private String era = "";
    private String requestId = "";
    private boolean claimsAllAreNew;
    private boolean samples;
    private boolean allowsRefusals = true;
    /** By path, the era of each payment's first attempt. */
    private final Map<String, String> firstSentIn = new HashMap<>();

    Client(World world) {
        this.world = world;
        time = world.time();
    }

    /** Its repeats now claim to be new, so that the rules behind that of the era are reached. */
    public void claimAllAreNew() {
        claimsAllAreNew = true;
    }

    /** Half of its requests now ask to be traced. */
    public void sampleTraces() {
        samples = true;
    }

    /** Its calls from now on bear this id, or none if it is empty. Those that are alike are then copies of one request. */
    public void nameRequests(String id) {
        requestId = id;
    }

    /** From now on a 429, 503 or 504 fails the run. */
    public void allowNoRefusal() {
        allowsRefusals = false;
    }

    /** A capture that meets a cancel must wait for the void's outcome, however healthy the cluster is. */
    private static boolean isClustersRefusal(Reply reply) {
        return (reply.isRefusal() || reply.status() == 504)
                && !reply.text("detail").contains("outcome waits for the gateway");
    }

    private String traceParent() {
        return "00-%032x-%016x-0%d".formatted(time.nowUs() + 1, 1, time.chance(0.5) ? 1 : 0);
    }

    private String eraOf(String method, String target) {
        String path = target.split("\\?", 2)[0];
        if (method.equals("PUT")) {
            firstSentIn.computeIfAbsent(path, _ -> presentEra());
        }
        String first = firstSentIn.get(path);
        return first == null || claimsAllAreNew ? presentEra() : first;
    }

    private String presentEra() {
        era = world.placement().map(Era::of).orElse(era);
        return era;
    }

    public void call(String method, String target, String json, Consumer<Reply> then) {
        call(world.anyMachine(), method, target, json, then);
    }

    public void call(Machine machine, String method, String target, String json, Consumer<Reply> then) {
        callWithKey(ADMIN_KEY, machine, method, target, json, then);
    }

    public void callWithKey(
            String key, Machine machine, String method, String target, String json, Consumer<Reply> then) {
        long version = world.placement().map(Placement::version).orElse(0L);
        send(key, Long.toString(version), machine, method, target, json, then);
    }

    /** @param version of the settings. It is read from the world, which saves the round trip that asks for it */
    private void send(
            String key,
            String version,
            Machine machine,
            String method,
            String target,
            String json,
            Consumer<Reply> then) {
        List<String> fields = new ArrayList<>(List.of(
                "authorization",
                "Bearer " + key,
                "content-type",
                "application/json",
                "tpay-era",
                eraOf(method, target),
                VERSION_HEADER,
                version));
        if (!requestId.isEmpty()) {
            Collections.addAll(fields, "tpay-request-id", requestId);
        }
        if (samples) {
            Collections.addAll(fields, "traceparent", traceParent());
        }
        Request request = new Request(method, target, Headers.of(fields.toArray(String[]::new)), json.getBytes(UTF_8));
        long sentUs = time.nowUs();
        time.trace(() -> "a client calls " + machine + ": " + describe(request));
        world.exchange(machine::handle, request, TIMEOUT_MS, response -> {
            time.witness(Arrays.hashCode(response.body()));
            boolean isJson =
                    String.valueOf(response.headers().get("content-type")).contains("json");
            JsonNode body = isJson ? JSON.readTree(response.body()) : JSON.stringNode(response.bodyText());
            Reply reply = new Reply(request, response.status(), body, sentUs, time.nowUs());
            time.trace(() -> machine + " answers " + reply);
            Violation.unless(
                    !reply.isRefusal()
                            || (body.path("retriable").asBoolean(false)
                                    && response.headers().get("retry-after") != null),
                    "a refusal doesn't say that it is retriable: %s",
                    reply);
            String offered = response.headers().get(VERSION_HEADER);
            if (offered == null) {
                Violation.unless(
                        allowsRefusals || !isClustersRefusal(reply), "a healthy cluster turned a call away: %s", reply);
                then.accept(reply);
            } else {
                send(key, offered, machine, method, target, json, then);
            }
        });
    }

    /** Sends the call again until its answer is definite. */
    public void insist(String method, String target, String json, Consumer<Reply> then) {
        insist(world::anyMachine, method, target, json, then);
    }

    private void insist(Supplier<Machine> machines, String method, String target, String json, Consumer<Reply> then) {
        call(machines.get(), method, target, json, reply -> {
            if (reply.isRetriable()) {
                time.afterMs(time.between(100, 1500), () -> insist(machines, method, target, json, then));
            } else {
                then.accept(reply);
            }
        });
    }

    /** Like {@link #insist}, but lets time pass until the answer is there. It is not for use inside an event. */
    public Reply await(String method, String target, String json) {
        return await(world::anyMachine, method, target, json);
    }

    /** @param machines gives the one for each attempt */
    public Reply await(Supplier<Machine> machines, String method, String target, String json) {
        List<Reply> replies = new ArrayList<>();
        insist(machines, method, target, json, replies::add);
        Violation.unless(
                time.passUntil(() -> !replies.isEmpty(), PATIENCE_MS),
                "%s %s got no answer in a minute",
                method,
                target);
        return replies.getFirst();
    }

    /** Awaits a read that must succeed. */
    public JsonNode get(String target) {
        Reply reply = await("GET", target, "");
        Violation.unless(reply.isSuccess(), "a read failed: %s", reply);
        return reply.body();
    }

    static String describe(Request request) {
        return request.method() + ' ' + request.target() + ' ' + new String(request.body(), UTF_8);
    }
}
