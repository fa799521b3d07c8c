package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.connector.Connector;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.gateway.StatedProfile;
import pay.tessaly.engine.gateway.Watermark;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.gatewaysimulator.model.DumpPage;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.gatewaysimulator.rules.SimulatedGateway;
import pay.tessaly.gatewaysimulator.rules.Surroundings;
import pay.tessaly.gatewaysimulator.stripe.FakeStripe;
import pay.tessaly.http.Handler;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpDates;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.stripe.StripeConnector;

/** The simulated gateway's rules, on simulated time and wires. */
public final class CardGateway implements Surroundings {
    public static final String KEY = "gateway-key";
    static final String WEBHOOK_SECRET = "whsec_c2ltdWxhdGlvbg==";

    /** Sees each call of a node's, and what it got, if only a timeout. */
    public interface Exchanges {
        void asked(Machine caller, Request request);

        void answered(Machine caller, Request request, Response response);
    }

    private final World world;
    private final Timeline time;
    private final SimulatedGateway gateway;
    private final Handler handler;
    private Handler rules;
    private @Nullable Connector connector;
    private final List<BiConsumer<Machine, Request>> listeners = new ArrayList<>();

    private final List<BiConsumer<Machine, Request>> startListeners = new ArrayList<>();
    private final List<Exchanges> exchanges = new ArrayList<>();

    private Function<Request, @Nullable Response> interceptor = _ -> null;
    private BiFunction<Request, Response, Response> rewriter = (_, answer) -> answer;
    private ToLongFunction<Request> answerHeldMs = _ -> 0;
    private long interceptedDelayMs;
    private long turnUs;
    private long nextTurnUs;
    private long dateErrorMs;
    private boolean showsClosing;
    private String key = KEY;
    final long salt;

    CardGateway(World world) {
        this(world, world.time().random().nextLong());
    }

    /** @param salt gateways with the same one give their operations the same ids */
    CardGateway(World world, long salt) {
        this.salt = salt;
        this.world = world;
        time = world.time();
        gateway = new SimulatedGateway(KEY, WEBHOOK_SECRET, salt, 1);
        rules = gateway.handler(this);
        handler = (sent, respond) -> {
            Request request = underFirstKey(sent);
            Response instead = interceptor.apply(request);
            if (instead == null && turnUs > 0 && request.target().matches("/v1/(?!settlements).*")) {
                nextTurnUs = Math.max(time.nowUs(), nextTurnUs + turnUs);
                time.afterUs(nextTurnUs - time.nowUs(), () -> rules.handle(request, respond));
            } else if (instead == null) {
                long heldMs = answerHeldMs.applyAsLong(request);
                rules.handle(
                        request, heldMs <= 0 ? respond : answer -> time.afterMs(heldMs, () -> respond.accept(answer)));
            } else if (interceptedDelayMs > 0) {
                time.afterMs(interceptedDelayMs, () -> respond.accept(instead));
            } else {
                respond.accept(instead);
            }
        };
        gateway.schedule(
                new Schedule(
                        List.of(Weather.INSTANT),
                        1,
                        null,
                        world.shape().keyTtlMs() / 1000.0,
                        time.random().nextLong(),
                        List.of(URI.create("http://cluster"))),
                nowUs());
        // Two gateways with one salt are still two accounts.
        state("{\"closes_keys\": %s, \"account\": \"acct-%x-%d\"}"
                .formatted(world.declaresClosing(), salt, world.nextAccount()));
    }

    /** Changes these fields of the profile that it serves, and nothing that it does. With {@code withheld} it serves none. */
    public void state(String json) {
        Response answer = control("PUT", "/sim/profile", json);
        Violation.unless(answer.status() == 200, "the gateway can't state %s: %s", json, answer.bodyText());
    }

    /** Must come before the cluster is founded. It then speaks Stripe's API with no rate limits, and the nodes have the connector. */
    public void playStripe() {
        gateway.playAs(new FakeStripe(WEBHOOK_SECRET));
        rules = gateway.handler(this);
        connector = new StripeConnector(WEBHOOK_SECRET, Set.of("EUR", "GBP", "JPY", "ISK"));
        setTerms("{\"rate\": 0, \"endpoint_rate\": 0, \"currencies\": [\"usd\", \"eur\", \"gbp\", \"jpy\", \"isk\"]}");
        allowOneCapture();
    }

    /** If so, the nodes assume no time bounds of it. */
    public boolean playsProvider() {
        return connector != null;
    }

    /** Changes these of the terms of the provider that it plays. */
    public void setTerms(String json) {
        Response answer = control("PUT", "/sim/provider", json);
        Violation.unless(answer.status() == 200, "the provider can't take %s: %s", json, answer.bodyText());
    }

    @Nullable
    Connector connector() {
        return connector;
    }

    public String account() {
        return gateway.account();
    }

    public static URI urlOf(int place) {
        return URI.create("https://gateway-" + place);
    }

    /** The body that adds it to the cluster. */
    public static String resourceOf(int place) {
        return "{\"url\":\"%s\",\"key\":\"%s\",\"webhook_secret\":\"%s\"}".formatted(urlOf(place), KEY, WEBHOOK_SECRET);
    }

    /** Nodes that start from now on are given a new key, and the first is revoked. */
    public void replaceKey() {
        key = "the-next-key";
    }

    String key() {
        return key;
    }

    private Request underFirstKey(Request request) {
        if (key.equals(KEY)) {
            return request;
        }
        String shown = ("Bearer " + key).equals(request.headers().get("authorization")) ? "Bearer " + KEY : "";
        List<String> fields = new ArrayList<>();
        request.headers()
                .forEach((name, value) -> fields.addAll(List.of(name, name.equals("authorization") ? shown : value)));
        return new Request(
                request.method(), request.target(), Headers.of(fields.toArray(String[]::new)), request.body());
    }

    static int placeAt(URI url) {
        return Integer.parseInt(url.getHost().substring("gateway-".length()));
    }

    public void setWeather(Weather weather) {
        gateway.schedule(Schedule.steady(weather), nowUs());
    }

    /** From now on, a request that this has an answer for never reaches the gateway's rules. */
    public void intercept(Function<Request, @Nullable Response> answers) {
        interceptor = answers;
    }

    /** From now on, nodes get what this makes of each answer. */
    public void rewriteAnswers(BiFunction<Request, Response, Response> adapter) {
        rewriter = adapter;
    }

    /** Until then its profile says that it closes no keys, so most runs play the protocol's least. */
    public void showClosing() {
        showsClosing = true;
        state("{\"closes_keys\": true}");
        world.watchGateway();
    }

    /** It must come before the cluster reads its profile. */
    public void allowOneCapture() {
        state("{\"one_capture\": true}");
        world.watchGateway();
    }

    /** Null unless its holds state an expiry. */
    public @Nullable Long holdMs() {
        return gateway.statement().holdMs();
    }

    public boolean hasOneCapture() {
        return gateway.statement().oneCapture();
    }

    boolean showsClosing() {
        return showsClosing;
    }

    /** From now on it takes so many calls a second, and lets the rest wait their turn. */
    public void queueBeyond(int perS) {
        turnUs = 1_000_000 / perS;
    }

    /** From now on a request runs at once, and its answer is kept back for this long. */
    public void holdAnswers(ToLongFunction<Request> heldMs) {
        answerHeldMs = heldMs;
    }

    public void delayIntercepted(long delayMs) {
        interceptedDelayMs = delayMs;
    }

    /** Posts a signed callback, as the gateway does when it retries an old one. */
    public void callBack(String json) {
        post(URI.create("http://cluster"), signedCallback(json), 5000, _ -> {});
    }

    Request signedCallback(String json) {
        byte[] body = json.getBytes(UTF_8);
        String timestamp = Long.toString(nowUs() / 1_000_000);
        String signature = new WebhookSecret(WEBHOOK_SECRET).sign("retry", timestamp, body);
        Headers headers =
                Headers.of("webhook-id", "retry", "webhook-timestamp", timestamp, "webhook-signature", signature);
        return new Request("POST", "/v1/gateway/events", headers, body);
    }

    /** Tells the listener of each call at the moment that a leader starts it. It leaves once a front reactor has taken it, if ever. */
    public void onStart(BiConsumer<Machine, Request> listener) {
        startListeners.add(listener);
    }

    /** Tells the listener of each call at the moment that it leaves its node. */
    public void onCall(BiConsumer<Machine, Request> listener) {
        listeners.add(listener);
    }

    public void onExchange(Exchanges watcher) {
        exchanges.add(watcher);
    }

    /** Calls the control API, under {@code /sim/}. */
    public Response control(String method, String target, String json) {
        List<Response> answers = new ArrayList<>();
        Headers headers = Headers.of("authorization", "Bearer " + KEY);
        handler.handle(new Request(method, target, headers, json.getBytes(UTF_8)), answers::add);
        return answers.getFirst();
    }

    /** Sends a node's request again under another key, as a broken adapter might. */
    public void repeat(Request request, String key) {
        Headers headers = Headers.of("authorization", "Bearer " + KEY, "idempotency-key", key);
        handler.handle(new Request(request.method(), request.target(), headers, request.body()), _ -> {});
    }

    /** The whole settlement feed, planted breaks included. It lets time pass, so it is not for use inside an event. */
    public String settlements() {
        if (connector != null) {
            return control("GET", "/sim/feed", "").bodyText();
        }
        List<Response> answers = new ArrayList<>();
        Request request = Request.get("/v1/settlements?limit=100000", Headers.of("authorization", "Bearer " + KEY));
        world.exchange(handler, request, 5000, answers::add);
        time.passUntil(() -> !answers.isEmpty(), 10_000);
        return answers.getFirst().status() == 200 ? answers.getFirst().bodyText() : settlements();
    }

    /** Whether no request is held up or running, and no operation is pending. */
    public boolean isIdle() {
        return gateway.stats().unsettled() == 0;
    }

    /** The true record of every operation. */
    public List<OperationRecord> operations() {
        List<OperationRecord> all = new ArrayList<>();
        for (int number = 0; ; number++) {
            DumpPage page = gateway.dump(number);
            all.addAll(page.operations());
            if (!page.more()) {
                return all;
            }
        }
    }

    HttpGateway.Endpoint watchingStarts(Machine caller, HttpGateway.Endpoint client) {
        return (request, timeoutMs, then) -> {
            startListeners.forEach(listener -> listener.accept(caller, request));
            client.send(request, timeoutMs, then);
        };
    }

    /** Listeners expect the protocol, so with a connector they are shown what goes into that. */
    HttpGateway.Endpoint watch(Machine caller, HttpGateway.Endpoint builtIn) {
        return (request, timeoutMs, then) -> {
            time.trace(() -> caller + " calls its connector: " + Client.describe(request));
            listeners.forEach(listener -> listener.accept(caller, request));
            exchanges.forEach(each -> each.asked(caller, request));
            builtIn.send(request, timeoutMs, response -> {
                time.trace(
                        () -> "the connector answers " + caller + ": " + response.status() + ' ' + response.bodyText());
                exchanges.forEach(each -> each.answered(caller, request, response));
                then.accept(response);
            });
        };
    }

    private HttpGateway.Endpoint providerEndpoint(Machine caller, Loop loop) {
        return (request, timeoutMs, then) -> {
            time.trace(() -> caller + " calls the provider: " + Client.describe(request));
            world.exchange(handler, request, timeoutMs, served -> {
                Response response = rewriter.apply(request, served);
                time.trace(
                        () -> "the provider answers " + caller + ": " + response.status() + ' ' + response.bodyText());
                Response sent = response.status() == 0 ? response : dated(response);
                Machine.deliverHttp(loop, () -> then.accept(sent));
            });
        };
    }

    HttpGateway.Endpoint endpoint(Machine caller, Loop loop) {
        if (connector != null) {
            return providerEndpoint(caller, loop);
        }
        return (request, timeoutMs, then) -> {
            time.trace(() -> caller + " calls the gateway: " + Client.describe(request));
            listeners.forEach(listener -> listener.accept(caller, request));
            exchanges.forEach(each -> each.asked(caller, request));
            world.exchange(handler, request, timeoutMs, served -> {
                Response response = rewriter.apply(request, served);
                time.trace(
                        () -> "the gateway answers " + caller + ": " + response.status() + ' ' + response.bodyText());
                exchanges.forEach(each -> each.answered(caller, request, response));
                Machine.deliverHttp(loop, () -> then.accept(dated(request, response)));
            });
        };
    }

    /** From now on the {@code Date} of its answers is this far from the true time. */
    public void setDateErrorMs(long errorMs) {
        dateErrorMs = errorMs;
    }

    /** Only the smallest read of the feed and the profile are asked for their dates, and formatting one for each call would slow every run. */
    private Response dated(Request request, Response response) {
        if (!(request.target().endsWith("&limit=1") || request.target().equals(StatedProfile.PATH))
                || response.status() == 0) {
            return response;
        }
        return dated(response);
    }

    private Response dated(Response response) {
        List<String> fields = new ArrayList<>(List.of("date", HttpDates.format(nowUs() / 1000 + dateErrorMs)));
        response.headers()
                .forEach((name, value) -> Collections.addAll(
                        fields,
                        name,
                        name.equals(Watermark.HEADER)
                                ? Instant.parse(value).plusMillis(dateErrorMs).toString()
                                : value));
        return new Response(response.status(), Headers.of(fields.toArray(String[]::new)), response.body());
    }

    @Override
    public long nowUs() {
        return Timeline.EPOCH_MS * 1000 + time.nowUs();
    }

    @Override
    public void schedule(long delayUs, Runnable task) {
        time.afterUs(delayUs, task);
    }

    @Override
    public void post(URI node, Request request, long timeoutMs, Consumer<Response> onResponse) {
        time.trace(() -> "the gateway calls back: " + Client.describe(request));
        world.exchange(world.anyMachine()::handle, request, timeoutMs, onResponse);
    }
}
