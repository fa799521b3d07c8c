package pay.tessaly.simulation.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import pay.tessaly.engine.gateway.StatedProfile;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Plays one script in which a leader learns of a hold, but can't commit it. The shopper must pay once, or nothing. */
public final class EarlyCaptureCalls implements Scenario {
    static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "%s", "timeout_s": %d, "legs": [
             {"seller": "a", "amount": 100}, {"seller": "b", "amount": 200}, {"seller": "c", "amount": 400},
             {"seller": "d", "amount": 800}]}""";

    private static final long TOTAL = 1500;
    private static final String PATH = "/v1/checkouts/early";
    private static final String HOLDS = "/v1/authorizations";
    private static final String CAPTURES = "/v1/captures";
    private static final String CALM = "\"async\": 0";
    private static final String STORED_ERROR = "\"error_500_after\": 1";
    private static final Response NOTHING_FOUND = json(200, "{\"operations\": []}");

    private final World world;
    private final Timeline time;
    private final Stage stage;
    private final List<Request> calls = new ArrayList<>();
    private String token = "tok";

    public EarlyCaptureCalls(World world) {
        this.world = world;
        time = world.time();
        stage = new Stage(world);
        world.gateway().onCall((_, request) -> calls.add(request));
    }

    @Override
    public void inspect() {
        List<Runnable> scripts = List.of(
                this::cancelJustAhead,
                this::undoneUnderANewLeader,
                this::undoneUnderANewLeader,
                this::outageOutlastsTheKeys,
                this::silenceAndALaggingSearch,
                this::holdFromASearch,
                this::holdFromASecondKey,
                this::holdTurnsUpLater);
        stage.settle();
        time.any(scripts).run();
    }

    /** The cancel is proposed before the gateway answers, and commits afterwards. */
    private void cancelJustAhead() {
        Machine leader = submit(CALM, 900);
        stopCommits(leader);
        world.client().call(leader, "POST", PATH + "/cancel", "", _ -> {});
        stage.passMs(20);
        setWeather(anyCaptureWeather());
        stage.passMs(100);
        setWeather(CALM);
        Violation.unless(
                succeeded(OperationType.AUTHORIZATION).size() == 1
                        && calls.stream().noneMatch(each -> each.target().equals(CAPTURES)),
                "there is no hold, or a capture followed the cancel");
        stage.letThrough(_ -> true);
        expect("compensated", "cancels just ahead of a hold");
    }

    /** The new leader hears of the hold only after a cancel or a timeout, and its void is slow to get through. */
    private void undoneUnderANewLeader() {
        boolean timesOut = time.chance(0.5);
        token = time.any(List.of("tok", "tok_slow_capture"));
        stopCommits(submit(CALM, timesOut ? 2 : 900));
        awaitEarlyCaptures(anyCaptureWeather());
        refuse(_ -> true);
        changeLeader();
        if (!timesOut) {
            cancelUntilSaved();
        }
        time.passMs(3000);
        refuse(request -> request.target().equals("/v1/voids"));
        time.passMs(time.any(List.of(0, 20_000)));
        expect("compensated", timesOut ? "timeouts under a new leader" : "cancels under a new leader");
    }

    private void cancelUntilSaved() {
        List<Reply> replies = new ArrayList<>();
        world.client().call("POST", PATH + "/cancel", "", replies::add);
        time.passUntil(() -> !replies.isEmpty(), 20_000);
        Reply reply = replies.getFirst();
        if (reply.isRetriable() && !reply.text("detail").contains("confirm the void")) {
            time.passMs(100);
            cancelUntilSaved();
        }
    }

    private void outageOutlastsTheKeys() {
        world.gateway().control("PUT", "/sim/breaches", "{\"key_ttl_ms\": 20000}");
        stopCommits(submit(CALM, 900));
        awaitEarlyCaptures(CALM);
        refuse(_ -> true);
        changeLeader();
        time.passMs(30_000);
        expect("completed", "outages that outlast the keys");
    }

    /** Silence proves nothing, so the authorization gets no second key. */
    private void silenceAndALaggingSearch() {
        stopCommits(submit(CALM, 900));
        awaitEarlyCaptures(CALM);
        world.gateway().intercept(request -> isSearch(request) ? NOTHING_FOUND : json(502, "{}"));
        changeLeader();
        time.passMs(50_000);
        expect("completed", "silences with a lagging search");
    }

    /** The new leader's search lags, so it makes a second hold and commits that. */
    private void holdFromASearch() {
        Machine leader = submit(STORED_ERROR, 900);
        stage.passMs(20);
        setWeather(CALM);
        world.gateway().intercept(request -> isSearch(request) ? null : json(500, "{\"code\": \"internal_error\"}"));
        stage.await(() -> calls.stream().anyMatch(EarlyCaptureCalls::isSearch), "a search");
        stopCommits(leader);
        hideFromSearches();
        stage.passMs(400);
        changeLeader();
        awaitEnd("completed", "holds from a search");
    }

    /** The new leader's search shows only the first key's hold, which it commits. */
    private void holdFromASecondKey() {
        hideFromSearches();
        Machine leader = submit(STORED_ERROR, 900);
        stage.passMs(20);
        setWeather(CALM);
        stage.await(
                () -> calls.stream()
                        .map(each -> each.headers().get("idempotency-key"))
                        .anyMatch(key -> key != null && key.endsWith(":2")),
                "a second key");
        stopCommits(leader);
        stage.passMs(400);
        world.gateway().control("PUT", "/sim/breaches", "{\"search_lag_ms\": " + (time.nowMs() - firstHoldMs()) + '}');
        refuse(request -> request.target().equals(HOLDS));
        changeLeader();
        awaitEnd("completed", "holds from a second key");
    }

    /** The new leader gives the authorization up, and the captured hold shows only once the checkout is compensated. */
    private void holdTurnsUpLater() {
        stopCommits(submit(CALM, 900));
        awaitEarlyCaptures(anyCaptureWeather());
        world.gateway()
                .intercept(request -> isSearch(request)
                        ? NOTHING_FOUND
                        : request.target().equals(StatedProfile.PATH) ? null : json(404, "{}"));
        changeLeader();
        time.passMs(70_000);
        refuse(_ -> false);
        time.passMs(150_000);
        expect("compensated", "captured holds that turn up later");
    }

    /** Returns the leader, at the moment that it has sent the authorization. */
    private Machine submit(String weather, int timeoutS) {
        Machine leader = stage.leader();
        setWeather(weather);
        world.client().call(leader, "PUT", PATH, ORDER.formatted(token, timeoutS), _ -> {});
        stage.await(() -> calls.stream().anyMatch(each -> each.target().equals(HOLDS)), "the authorization");
        return leader;
    }

    private String anyCaptureWeather() {
        return time.any(
                List.of(CALM, "\"async\": 1", "\"drop_request\": 0.5", "\"late\": 0.7, \"late_ms\": [9000, 18000]"));
    }

    private void awaitEarlyCaptures(String weather) {
        stage.passMs(20);
        setWeather(weather);
        stage.await(() -> calls.stream().anyMatch(each -> each.target().equals(CAPTURES)), "an early capture");
        stage.passMs(20);
        setWeather(CALM);
    }

    private void stopCommits(Machine leader) {
        stage.letThrough(message -> !message.involves(leader));
    }

    private void changeLeader() {
        stage.passMs(3000);
        stage.leader();
        stage.letThrough(_ -> true);
    }

    private void setWeather(String fields) {
        world.gateway()
                .setWeather(Weather.parse(
                        "{\"latency_ms\": {\"p50\": 100, \"p99\": 100}, \"lose_callback\": 1, " + fields + '}'));
    }

    private void refuse(Predicate<Request> which) {
        world.gateway().intercept(request -> which.test(request) ? json(503, "{}") : null);
    }

    /** A search that is on its way still gets through. */
    private void hideFromSearches() {
        stage.passMs(15);
        world.gateway().intercept(request -> isSearch(request) ? NOTHING_FOUND : null);
    }

    private static boolean isSearch(Request request) {
        return request.target().startsWith("/v1/operations?");
    }

    private static Response json(int status, String body) {
        return new Response(status, Headers.JSON, body.getBytes(UTF_8));
    }

    private long firstHoldMs() {
        return succeeded(OperationType.AUTHORIZATION).getFirst().createdUs() / 1000 - Timeline.EPOCH_MS;
    }

    private void expect(String status, String story) {
        refuse(_ -> false);
        awaitEnd(status, story);
    }

    /** The status must be true when it is first seen, and when every request has run. */
    private void awaitEnd(String status, String story) {
        JsonNode checkout = world.client().get(PATH);
        for (int waits = 0; waits < 12 && !checkout.has("finished_at"); waits++) {
            checkout = world.client().get(PATH + "?wait=5");
        }
        Violation.unless(checkout.path("status").asString().equals(status), "in %s, it ends as %s", story, checkout);
        boolean completed = status.equals("completed");
        checkCharge(completed ? TOTAL : 0, story);
        refuse(_ -> false);
        time.passMs(45_000);
        checkCharge(completed ? TOTAL : 0, story);
        Set<String> voided = succeeded(OperationType.VOID).stream()
                .map(OperationRecord::parent)
                .collect(Collectors.toSet());
        long held = succeeded(OperationType.AUTHORIZATION).stream()
                .filter(hold -> !voided.contains(hold.id()))
                .count();
        Violation.unless(held == (completed ? 1 : 0), "in %s, %d holds stay", story, held);
        time.count(story, 1);
    }

    private void checkCharge(long expected, String story) {
        long charged = sum(OperationType.CAPTURE) - sum(OperationType.REFUND);
        Violation.unless(charged == expected, "in %s, the shopper pays %d for %d", story, charged, expected);
    }

    private long sum(OperationType type) {
        return succeeded(type).stream().mapToLong(OperationRecord::amount).sum();
    }

    private List<OperationRecord> succeeded(OperationType type) {
        return world.gateway().operations().stream()
                .filter(each -> each.type() == type && each.status() == OperationStatus.SUCCEEDED)
                .toList();
    }
}
