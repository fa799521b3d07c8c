package pay.tessaly.cli.adapter;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.Output;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.gateway.HttpSettlements;
import pay.tessaly.engine.gateway.StatedProfile;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.http.EventLoops;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.HttpServer;
import pay.tessaly.http.Protocol;
import pay.tessaly.http.Request;
import pay.tessaly.http.WebUrls;
import pay.tessaly.node.GatewayOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;

@Command(
        name = "check-gateway",
        description =
                "Check an adapter against the protocol and its profile. It makes payments, so use the gateway's test"
                        + " account, and put its key in TPAY_GATEWAY_KEY. It exits 1 if a check fails.",
        footer = {"", "Example: tpay check-gateway http://127.0.0.1:7000 --token tok_visa"})
public final class CheckGatewayCommand implements Callable<Integer> {
    /** The least that a node waits for an answer. */
    private static final long TIMEOUT_MS = 5000;

    private static final int MAX_SAMPLES = 1000;
    private static final int REACH_TRIES = 3;

    @Parameters(paramLabel = "URL", description = "The adapter, as nodes are given it in --gateway.")
    private URI url;

    @Mixin
    private GatewayOptions declared;

    @Mixin
    private Sandbox sandbox;

    @Option(
            names = "--samples",
            defaultValue = "10",
            paramLabel = "N",
            description = "Payments for each promise of the profile (default: ${DEFAULT-VALUE}).")
    private int samples;

    @Option(
            names = "--watch",
            defaultValue = "60",
            paramLabel = "SECONDS",
            description =
                    "How long to age a key, and to watch for an operation that is too late (default: ${DEFAULT-VALUE}).")
    private int watchS;

    @Option(
            names = "--callback-port",
            paramLabel = "PORT",
            description =
                    "Take the adapter's callbacks on this loopback port, and check them with TPAY_WEBHOOK_SECRET.")
    private @Nullable Integer callbackPort;

    @Option(names = "--strict", description = "Also exit 1 if a check is untested or limited.")
    private boolean strict;

    @Mixin
    private Output output;

    @Override
    public Integer call() {
        Map<String, Finding> findings;
        try {
            findings = run(System::getenv);
        } catch (IllegalArgumentException wrong) {
            throw new CommandFailure(String.valueOf(wrong.getMessage()), wrong);
        }
        ArrayNode rows = Json.MAPPER.createArrayNode();
        findings.forEach((name, finding) -> rows.addObject()
                .put("check", name)
                .put("result", Json.name(finding.verdict()))
                .put("detail", finding.detail()));
        output.list(rows);
        return findings.values().stream()
                        .map(Finding::verdict)
                        .anyMatch(verdict ->
                                verdict == Finding.Verdict.FAILED || (strict && verdict != Finding.Verdict.PASSED))
                ? 1
                : 0;
    }

    /** The findings by their checks' names. */
    public Map<String, Finding> run(UnaryOperator<@Nullable String> environment) {
        try {
            url = WebUrls.parseBase(url.toString());
        } catch (IllegalArgumentException wrong) {
            throw CommandFailure.misuse("the adapter's URL " + wrong.getMessage());
        }
        if (samples < 1 || samples > MAX_SAMPLES || watchS < 1) {
            throw CommandFailure.misuse("--samples must be 1 to " + MAX_SAMPLES + ", and --watch at least 1");
        }
        GatewayProfile weaker = declared.profile();
        long mostKeyTtlMs = declared.keyTtlMs();
        EventLoopGroup loops = EventLoops.create("check", 1);
        try {
            EventLoop loop = loops.next();
            // It uses the nodes' own HTTP client, so that it also shows whether the two can talk.
            HttpClient client = new HttpClient(loop, url, null, Protocol.NEGOTIATED);
            DateCheck dates = new DateCheck(
                    (request, timeoutMs, then) -> loop.execute(() -> client.send(request, timeoutMs, then)));
            Adapter adapter =
                    new Adapter(dates, secret(environment, "TPAY_GATEWAY_KEY"), GatewayProfile.STANDARD, TIMEOUT_MS);
            requireReachable(adapter);
            CallbackCheck callbacks = null;
            if (callbackPort != null) {
                CallbackCheck taker = new CallbackCheck(new WebhookSecret(secret(environment, "TPAY_WEBHOOK_SECRET")));
                HttpServer.start(loops, new InetSocketAddress("127.0.0.1", callbackPort), null, _ -> taker);
                callbacks = taker;
            }
            Map<String, Finding> findings = runAll(checks(adapter, weaker, mostKeyTtlMs));
            findings.put("date", dates.finding());
            findings.put(
                    "callbacks", callbacks == null ? Finding.untested("give --callback-port") : callbacks.finding());
            return findings;
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    private void requireReachable(Adapter adapter) {
        Request firstRow = HttpSettlements.request(0, 1, adapter.key());
        int status = 0;
        for (int tries = 0; status == 0 && tries < REACH_TRIES; tries++) {
            status = adapter.exchange(firstRow).status();
        }
        if (status == 0 || status == 401) {
            throw new CommandFailure(url + (status == 0 ? " doesn't answer" : " refuses TPAY_GATEWAY_KEY"));
        }
    }

    /** Without a profile it goes on with the usual one, so that one run shows all that the adapter lacks. */
    private Map<String, Supplier<Finding>> checks(Adapter bare, @Nullable GatewayProfile weaker, long mostKeyTtlMs) {
        Map<String, Supplier<Finding>> checks = new LinkedHashMap<>();
        StatedProfile stated;
        try {
            stated = AccountCheck.profileOf(bare);
        } catch (Breach missing) {
            checks.put("profile", () -> new Finding(Finding.Verdict.FAILED, String.valueOf(missing.getMessage())));
            checks.put("account", () -> Finding.untested("the profile names the account"));
            addCallChecks(bare, mostKeyTtlMs, checks);
            return checks;
        }
        GatewayProfile promises =
                weaker == null ? stated.promises() : stated.promises().and(weaker);
        sandbox.oneCapture = promises.oneCapture();
        Adapter unnamed = new Adapter(bare.endpoint(), bare.key(), promises, TIMEOUT_MS);
        checks.put("profile", () -> Finding.passed("it is served; the checks below can disprove it, but not prove it"));
        checks.put("account", new AccountCheck(unnamed, sandbox, stated.account())::run);
        addCallChecks(
                AccountCheck.naming(unnamed, stated.account()), Math.min(stated.keyTtlMs(), mostKeyTtlMs), checks);
        return checks;
    }

    private void addCallChecks(Adapter adapter, long keyTtlMs, Map<String, Supplier<Finding>> checks) {
        var protocol = new ProtocolChecks(adapter, sandbox);
        var profile = new ProfileChecks(adapter, sandbox, samples, watchS * 1000L, keyTtlMs);
        var times = new FeedTimesCheck(protocol);
        checks.put("credentials", protocol::credentials);
        checks.put("rejections", protocol::rejections);
        checks.put("idempotency", protocol::idempotency);
        checks.put("lengths", protocol::lengths);
        checks.put("limits", sandbox.oneCapture ? protocol::limitsOfOneCapture : protocol::limits);
        checks.put("voids", protocol::voids);
        checks.put("holds", new HoldsCheck(adapter, sandbox)::run);
        checks.put("declines", protocol::declines);
        checks.put("challenge", protocol::challenge);
        checks.put("passed_at", new PassCheck(adapter, sandbox.passedAuthorization)::run);
        checks.put("settlements", protocol::settlements);
        checks.put("created_at", times::createdAt);
        checks.put("watermark", times::watermark);
        // It goes first and alone, since it looks at the feed's last operations, and the others make many.
        Finding failures = findingOf(new FailureCheck(protocol)::run);
        checks.put("failures", () -> failures);
        checks.put("disputes", new DisputeCheck(protocol)::run);
        checks.put("closes_keys", new ClosingCheck(adapter, sandbox, watchS * 1000L)::run);
        checks.put("key_ttl", profile::keyTtl);
        checks.put("search_lag_ms", profile::searchLag);
        checks.put("lists_captures", profile::listsCaptures);
        checks.put("held_up_ms", profile::heldUp);
        checks.put("promises_bounds", profile::storedErrors);
    }

    private static Map<String, Finding> runAll(Map<String, Supplier<Finding>> checks) {
        List<Finding> results = Parallel.all(checks.values().stream()
                .<Supplier<Finding>>map(check -> () -> findingOf(check))
                .toList());
        Map<String, Finding> findings = new LinkedHashMap<>();
        checks.keySet().forEach(name -> findings.put(name, results.get(findings.size())));
        return findings;
    }

    private static Finding findingOf(Supplier<Finding> check) {
        try {
            return check.get();
        } catch (Breach breach) {
            return new Finding(Finding.Verdict.FAILED, String.valueOf(breach.getMessage()));
        }
    }

    private static String secret(UnaryOperator<@Nullable String> environment, String variable) {
        String value = environment.apply(variable);
        if (value == null || value.isBlank()) {
            throw new CommandFailure("set " + variable + " in the environment");
        }
        return value;
    }
}
