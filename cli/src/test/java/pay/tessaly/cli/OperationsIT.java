package pay.tessaly.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.answerTo;
import static pay.tessaly.cli.Patience.eventually;
import static pay.tessaly.cli.Patience.finalAnswerTo;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Secrets;
import pay.tessaly.engine.secret.WebhookSecret;
import tools.jackson.databind.json.JsonMapper;

/** Keys, secrets, pausing, metrics, logs and TLS, on one cluster of real processes that uses TLS throughout. */
class OperationsIT {
    private static final Secrets SECRETS = Secrets.fresh();
    private static final String TOKEN = "tok_never_in_a_log";
    private static final String CARD = "4242424242424242";
    private static final String TRACE = "4bf92f3577b34da6a3ce929d0e0e4736";
    private static final String ORDER = """
            {"shopper": "u-1", "currency": "USD", "payment_method": "%s", "legs": [{"seller": "s-1", "amount": 500}]}""".formatted(TOKEN);
    private static final String MANUAL_ORDER = ORDER.replace("\"legs\"", "\"capture\": \"manual\", \"legs\"");
    private static final List<String> UNLOGGABLE = new ArrayList<>(List.of(
            TOKEN, CARD, SECRETS.adminKey(), SECRETS.clusterSecret(), SECRETS.gatewayKey(), SECRETS.webhookSecret()));

    @TempDir
    @SuppressWarnings("NullAway.Init")
    static Path folder;

    private static LocalCluster cluster;
    private static AdminClient admin;
    private static HttpClient http;

    @BeforeAll
    static void start() throws Exception {
        cluster = new LocalCluster(LocalCluster.Spec.plain(folder, Ports.random(3), SECRETS), true);
        cluster.start();
        admin = cluster.admin(cluster.nodes().getFirst());
        http = HttpClient.newHttpClient();
    }

    @AfterAll
    static void stopAndReadEveryLog() throws IOException {
        cluster.close();
        assertThat(cluster.crashes()).isEmpty();
        assertThat(logs()).isNotEmpty().doesNotContain(UNLOGGABLE);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # scope,   checkout, its read, books, payout, keys, refund, search, metrics
            checkout,  200,      200,      403,   403,    403,  200,    403,    403
            support,   403,      200,      403,   403,    403,  200,    200,    403
            finance,   403,      200,      200,   200,    403,  403,    200,    200
            read-only, 403,      200,      200,   403,    403,  403,    200,    200
            metrics,   403,      403,      403,   403,    403,  403,    403,    200
            admin,     200,      200,      200,   200,    200,  200,    200,    200
            """)
    void aKeyDoesWhatItsScopeAllows(
            String scope, int checkout, int read, int books, int payout, int keys, int refund, int search, int metrics)
            throws Exception {
        finish("PUT", "/v1/checkouts/scoped?wait=10", ORDER);
        AdminClient holder = new AdminClient(url(0), createKey("scope-" + scope, scope));
        assertThat(List.of(
                        finalAnswerTo(() -> holder.send("PUT", "/v1/checkouts/scoped", ORDER)),
                        finalAnswerTo(() -> holder.get("/v1/checkouts/scoped")),
                        finalAnswerTo(() -> holder.get("/v1/checkouts/scoped/entries")),
                        finalAnswerTo(() -> holder.get("/v1/trial-balance")),
                        finalAnswerTo(() -> holder.send(
                                "PUT", "/v1/sellers/s-2/payouts/p-1", "{\"currency\": \"USD\", \"amount\": 1}")),
                        finalAnswerTo(() -> holder.get("/v1/keys")),
                        finalAnswerTo(() -> holder.send("PUT", "/v1/checkouts/scoped/full-refunds/f?wait=20", "{}")),
                        finalAnswerTo(() -> holder.get("/v1/search/checkouts?shopper=u")),
                        holder.get("/metrics")))
                .extracting(AdminClient.Answer::status)
                .containsExactly(checkout, read, books, books, payout, keys, refund, search, metrics);
    }

    @Test
    void aRevokedKeyStaysRevokedOnEveryNodeAndWasNeverStored() throws Exception {
        String key = tpay(0, Map.of(), "keys", "create", "leaked", "--scope=read-only")
                .strip();
        UNLOGGABLE.add(key);
        onEveryNode(node -> new AdminClient(node, key).get("/v1/node").status() == 200);
        tpay(0, Map.of(), "keys", "revoke", "leaked");
        onEveryNode(node -> new AdminClient(node, key).get("/v1/node").status() == 401);
        assertThat(tpay(1, Map.of(), "keys", "create", "leaked", "--scope=admin"))
                .contains("has or had this name");
        assertThat(tpay(0, Map.of(), "keys", "list")).containsPattern("leaked +read-only +true");
        eventually(() -> assertThat(storedBytes()).contains("key/leaked/"));
        assertThat(storedBytes()).doesNotContain(key.substring(4));
    }

    @Test
    void aRenewedCertificateIsServedWithNoRestart() throws Exception {
        Tpay.start(folder, "certs", "--dir=certs", "--days=3000", "n1=127.0.0.1")
                .expectExit(0);
        Instant soonest = Instant.now().plus(Duration.ofDays(2999));
        SmallCluster.await("n1 shows its new certificate", () -> {
            try (SSLSocket socket = (SSLSocket)
                    SSLContext.getDefault().getSocketFactory().createSocket(url(0).getHost(), url(0).getPort())) {
                X509Certificate shown = (X509Certificate) socket.getSession().getPeerCertificates()[0];
                return shown.getNotAfter().toInstant().isAfter(soonest);
            }
        });
    }

    @Test
    void theWebhookSecretRotatesWithAnOverlap() throws Exception {
        String next = Secrets.fresh().webhookSecret();
        UNLOGGABLE.add(next);
        assertThat(callBack(url(1), next)).isEqualTo(401);
        tpay(0, Map.of("TPAY_NEW_WEBHOOK_SECRET", next), "rotate-webhook-secret");
        onEveryNode(node -> callBack(node, next) == 204 && callBack(node, SECRETS.webhookSecret()) == 204);
        tpay(0, Map.of("TPAY_NEW_WEBHOOK_SECRET", next), "rotate-webhook-secret", "--overlap=0");
        onEveryNode(node -> callBack(node, next) == 204 && callBack(node, SECRETS.webhookSecret()) == 401);
        tpay(0, Map.of("TPAY_NEW_WEBHOOK_SECRET", next), "rotate-webhook-secret");
        assertThat(callBack(url(0), SECRETS.webhookSecret()))
                .as("after a repeat with an overlap")
                .isEqualTo(401);
        eventually(() -> assertThat(storedBytes()).contains("webhook-secret"));
        assertThat(storedBytes()).doesNotContain(next.substring(6));
    }

    @Test
    void aPauseRefusesNewCheckoutsAndLetsOpenOnesFinish() throws Exception {
        eventually(() -> assertThat(admin.send("PUT", "/v1/checkouts/open?wait=10&until=authorized", MANUAL_ORDER)
                        .text())
                .contains("\"authorized\""));
        assertThat(tpay(0, Map.of(), "pause"))
                .containsPattern("checkouts: +paused")
                .containsPattern("payouts: +open");
        onEveryNode(node -> new AdminClient(node, SECRETS.adminKey())
                .get("/v1/intake")
                .text()
                .contains("paused"));

        HttpResponse<String> refusal = traced("PUT", "/v1/checkouts/refused", ORDER);
        assertThat(refusal.statusCode()).isEqualTo(503);
        assertThat(refusal.headers().firstValue("retry-after")).isPresent();
        assertThat(answerTo(() -> admin.get("/v1/checkouts/refused")).status()).isEqualTo(404);
        assertThat(answerTo(() -> admin.send("PUT", "/v1/checkouts/open", MANUAL_ORDER))
                        .status())
                .isEqualTo(202);
        finish("POST", "/v1/checkouts/open/capture?wait=10", "");
        assertThat(admin.get("/metrics").text())
                .contains(
                        "tpay_refusals_total{cause=\"new checkouts are paused\",status=\"503\"} 1.0",
                        "tpay_intake_paused{kind=\"checkouts\"} 1.0");
        SmallCluster.await("the refusal is logged", () -> isLogged("request_refused", "refused"));
        assertThat(logs().lines())
                .anySatisfy(line -> assertThat(line)
                        .contains("\"admin_change\"", "\"key\":\"admin\"", "/pause", "\"subject\":\"checkouts\""));

        tpay(0, Map.of(), "resume");
        onEveryNode(node -> new AdminClient(node, SECRETS.adminKey())
                .send("PUT", "/v1/checkouts/refused?wait=20", ORDER)
                .isOk());
    }

    @Test
    void anUnknownOutcomeAndItsCompensationAreMeasuredAndLoggedWithTheTrace() throws Exception {
        cluster.gateway().pause();
        try {
            // Only the leader's memory has the trace, and a repeat tells a new leader.
            SmallCluster.await(
                    "the unknown outcome is logged",
                    () -> traced("PUT", "/v1/checkouts/stuck", ORDER).statusCode() == 202
                            && isLogged("outcome_unknown", "stuck"));
            eventually(() -> assertThat(sum("tpay_unknown_outcomes")).isEqualTo(1));
            eventually(() -> assertThat(sum("tpay_unknown_outcome_age_seconds")).isPositive());
            answerTo(() -> admin.send("POST", "/v1/checkouts/stuck/cancel", ""));
        } finally {
            cluster.gateway().resume();
        }
        SmallCluster.await(
                "the compensation is logged",
                () -> traced("PUT", "/v1/checkouts/stuck", ORDER).statusCode() == 200
                        && isLogged("checkout_compensated", "stuck"));
        eventually(() -> assertThat(sum("tpay_unknown_outcomes")).isZero());
        eventually(() ->
                assertThat(sum("tpay_checkouts_total{outcome=\"canceled\"}")).isEqualTo(1));
        assertThat(sum("tpay_gateway_calls_total{result=\"no_answer\"}")).isPositive();
    }

    @Test
    void everyMetricThatAnAlertUsesExistsAndEveryAlertHasARunbook() throws Exception {
        finish("PUT", "/v1/checkouts/measured?wait=10", ORDER);
        // A webhook's series exists only with the webhook. Nothing here opens a break, so it is sent nothing.
        admin.require(
                "PUT",
                "/v1/webhooks/measured",
                "{\"url\": \"%s/healthz\", \"types\": [\"break.opened\"]}".formatted(url(0)));
        SmallCluster.await(
                "the webhook is measured", () -> admin.get("/metrics").text().contains("webhook=\"measured\""));
        Path root = Path.of(System.getProperty("tpay.launcher")).getParent();
        String rules = Files.readString(root.resolve("deploy/alerts.yml"));
        String metrics = admin.get("/metrics").text();
        assertThat(Pattern.compile("tpay_\\w+").matcher(rules).results())
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).contains(name.group()));
        assertThat(Pattern.compile("alert: (\\w+)").matcher(rules).results())
                .isNotEmpty()
                .allSatisfy(alert -> assertThat(root.resolve("docs/operating/runbook.md"))
                        .content()
                        .contains("## " + alert.group(1) + "\n"));
        assertThat(new AdminClient(url(0), "wrong").get("/metrics").status()).isEqualTo(401);
    }

    /** What these leave in the logs is checked when the cluster has stopped. */
    @Test
    void badRequestsThatHoldSecretsAreRefused() throws Exception {
        for (String body :
                List.of(ORDER.replace(TOKEN, CARD), ORDER.replace("legs", TOKEN), ORDER.substring(0, 80), TOKEN)) {
            assertThat(traced("PUT", "/v1/checkouts/bad", body).statusCode()).isIn(400, 422);
        }
        assertThat(new AdminClient(url(0), SECRETS.clusterSecret())
                        .get("/v1/checkouts/x?key=" + SECRETS.adminKey())
                        .status())
                .isEqualTo(401);
        assertThat(new AdminClient(url(0), TOKEN)
                        .get("/v1/" + SECRETS.adminKey())
                        .status())
                .isEqualTo(401);
        URI plain = URI.create(url(0).toString().replace("https", "http"));
        assertThat(new AdminClient(plain, SECRETS.adminKey())
                        .send("PUT", "/v1/checkouts/bad", ORDER)
                        .status())
                .isZero();
        assertThat(logs())
                .doesNotContain(HexFormat.of().formatHex(SECRETS.adminKey().getBytes(UTF_8)));
    }

    @Test
    void aCommandThatDoesNotTrustTheAuthoritySaysSo() throws Exception {
        assertThat(tpay(1, Map.of("TPAY_CA", ""), "keys", "list")).contains("set TPAY_CA");
    }

    @Test
    void aNodeWithTheSecretButAnotherAuthoritysCertificateIsTurnedAway() throws Exception {
        Tpay.start(folder, "certs", "--dir=other", "n9=127.0.0.1").expectExit(0);
        // It trusts the cluster too, so only the cluster's check of its certificate can keep it out.
        Files.write(
                folder.resolve("other/n9/ca.crt"),
                Files.readAllBytes(folder.resolve("certs/ca.crt")),
                StandardOpenOption.APPEND);
        String seed = answerTo(() -> admin.get("/v1/cluster"))
                .json()
                .at("/nodes/0/address")
                .asString();
        int port = Ports.random(3).first();
        Map<String, String> secrets = Map.of(
                "TPAY_ADMIN_KEY",
                SECRETS.adminKey(),
                "TPAY_CLUSTER_SECRET",
                SECRETS.clusterSecret(),
                "TPAY_GATEWAY_KEY",
                "g",
                "TPAY_WEBHOOK_SECRET",
                SECRETS.webhookSecret());
        try (Tpay stranger = Tpay.start(
                folder,
                secrets,
                "node",
                "--name=n9",
                "--data=n9",
                "--tls=other/n9",
                "--join=" + seed,
                "--http=127.0.0.1:" + (port + 101),
                "--listen=127.0.0.1:" + (port + 201),
                "--gateway=" + cluster.gatewayUrl())) {
            stranger.await("(is turned away)");
            assertThat(answerTo(() -> admin.get("/v1/cluster")).json().path("nodes"))
                    .hasSize(3);
        }
    }

    @Test
    void aNodeRefusesAnAdminKeyThatCouldBeGuessed() throws Exception {
        assertThat(Tpay.start(
                                folder,
                                Map.of("TPAY_ADMIN_KEY", "fifteen-letters"),
                                "node",
                                "--name=n8",
                                "--data=n8",
                                "--join=127.0.0.1:1",
                                "--http=127.0.0.1:1",
                                "--listen=127.0.0.1:1",
                                "--gateway=" + cluster.gatewayUrl())
                        .expectExit(1))
                .contains("at least 16 characters");
    }

    private static void finish(String method, String path, String body) throws InterruptedException {
        AdminClient.Answer answer = finalAnswerTo(() -> admin.send(method, path, body));
        assertThat(answer.json().path("status").asString()).as(answer.text()).isEqualTo("completed");
    }

    private interface Check {
        boolean holds(URI node) throws Exception;
    }

    private static void onEveryNode(Check check) throws Exception {
        for (URI node : cluster.nodeUrls()) {
            for (int tries = 0; !check.holds(node); tries++) {
                assertThat(tries).as("tries at %s", node).isLessThan(300);
                Thread.sleep(100);
            }
        }
    }

    private static boolean isLogged(String event, String checkout) throws IOException {
        return logs().lines()
                .filter(line -> line.startsWith("{") && line.endsWith("}"))
                .map(JsonMapper.shared()::readTree)
                .anyMatch(line -> line.path("event").asString().equals(event)
                        && line.path("checkout").asString().equals(checkout)
                        && line.path("trace_id").asString().equals(TRACE));
    }

    private static double sum(String series) throws InterruptedException {
        double sum = 0;
        for (LocalNode node : cluster.nodes()) {
            String line = cluster.admin(node)
                    .get("/metrics")
                    .text()
                    .lines()
                    .filter(each -> each.startsWith(series + ' '))
                    .findFirst()
                    .orElseThrow();
            sum += Double.parseDouble(line.substring(series.length()));
        }
        return sum;
    }

    private static String createKey(String name, String scope) throws InterruptedException {
        String key = admin.require("POST", "/v1/keys", "{\"name\": \"%s\", \"scope\": \"%s\"}".formatted(name, scope))
                .path("key")
                .asString();
        UNLOGGABLE.add(key);
        return key;
    }

    private static HttpResponse<String> traced(String method, String path, String body) throws Exception {
        return http.send(
                HttpRequest.newBuilder(url(0).resolve(path))
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .headers(
                                "authorization",
                                "Bearer " + SECRETS.adminKey(),
                                "traceparent",
                                "00-" + TRACE + "-00f067aa0ba902b7-01")
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private static int callBack(URI node, String secret) throws Exception {
        String body = """
                {"operation": {"id": "op_1", "type": "capture", "reference": "foreign", "status": "succeeded", "amount": 1, "currency": "USD"}}""";
        String nowS = Long.toString(Instant.now().getEpochSecond());
        return http.send(
                        HttpRequest.newBuilder(node.resolve("/v1/gateway/events"))
                                .POST(HttpRequest.BodyPublishers.ofString(body))
                                .headers(
                                        "webhook-id",
                                        "w-1",
                                        "webhook-timestamp",
                                        nowS,
                                        "webhook-signature",
                                        new WebhookSecret(secret).sign("w-1", nowS, body.getBytes(UTF_8)))
                                .build(),
                        HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }

    private static String tpay(int status, Map<String, String> variables, String... arguments) throws Exception {
        Map<String, String> environment =
                new HashMap<>(Map.of("TPAY_ADMIN_KEY", SECRETS.adminKey(), "TPAY_CA", "certs/ca.crt"));
        environment.putAll(variables);
        String[] all = Stream.concat(Stream.of(arguments), Stream.of("--url=" + url(0)))
                .toArray(String[]::new);
        return Tpay.start(folder, environment, all).expectExit(status);
    }

    private static URI url(int node) {
        return cluster.nodeUrls().get(node);
    }

    private static String logs() throws IOException {
        StringBuilder all = new StringBuilder();
        for (LocalNode node : cluster.nodes()) {
            all.append(Files.readString(folder.resolve(node.name() + ".log")));
        }
        return all.toString();
    }

    private static String storedBytes() throws IOException {
        return new String(
                Files.readAllBytes(cluster.nodes().getFirst().data().resolve("node")), StandardCharsets.ISO_8859_1);
    }
}
