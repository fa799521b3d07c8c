package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.adapter.CheckGatewayCommand;
import pay.tessaly.cli.adapter.Finding;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.gatewaysimulator.GatewayServer;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Weather;
import picocli.CommandLine;

/** Each case has a simulated gateway of its own, and they all run at once, since they mostly wait. */
class CheckGatewayIT {
    private static final String SECRET = "whsec_Y2hlY2stZ2F0ZXdheQ==";
    private static final Map<String, String> ENVIRONMENT =
            Map.of("TPAY_GATEWAY_KEY", "key", "TPAY_WEBHOOK_SECRET", SECRET);
    private static final String PROFILE =
            "{'held_up_ms': 500, 'search_lag_ms': 2000, 'lists_captures': true, 'promises_bounds': true, 'closes_keys': true}";

    /** The check that must fail, the simulator's breaches, its weather, and what the check must say. */
    private static final String BREACHES = """
            search_lag_ms   | {'search_lag_ms': 600000}        | {}                        | the search missed
            lists_captures  | {'capture_lag_ms': 600000}       | {}                        | didn't list its capture
            key_ttl         | {'key_ttl_ms': 3000}             | {}                        | a key gave op_
            idempotency     | {'key_ttl_ms': 0}                | {}                        | made 8 operations
            held_up_ms      | {'proxy_500': 0.2, 'late_x': 12} | {'late_ms': [400, 500]}   | got no answer and was absent
            promises_bounds | {'error_completes_ms': 4000}     | {'error_500_before': 0.2} | stored an error and was absent
            challenge       | {'void_spares_challenge': true}  | {}                        | could still pass
            limits          | {'wrong_answer': 1}              | {}                        | (was shown as|no operation|got status)
            """;

    @TempDir
    Path folder;

    @Test
    void passesTheSimulatorInBadWeatherAndCatchesEachBreach() throws Exception {
        Path profile = Files.writeString(folder.resolve("profile.json"), json(PROFILE));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<String[]> rows =
                    BREACHES.lines().map(line -> line.split(" +\\| ")).toList();
            List<Future<Map<String, Finding>>> runs = rows.stream()
                    .map(row -> threads.submit(() -> check(profile, row[1], row[2])))
                    .toList();

            assertThat(runCommand(profile)).doesNotContain("failed", "untested", "limited");
            for (int row = 0; row < rows.size(); row++) {
                assertThat(String.valueOf(runs.get(row).get().get(rows.get(row)[0])))
                        .contains("FAILED")
                        .containsPattern(rows.get(row)[3]);
            }
        }
    }

    @Test
    void failsAGatewayThatServesNoProfileOrIgnoresChargebacks() throws Exception {
        try (GatewayServer gateway = gateway("{}", "{}", List.of())) {
            takeBackACapture(gateway, "/sim/chargebacks");
            new AdminClient(urlOf(gateway), "key").require("PUT", "/sim/profile", "{\"withheld\": true}");

            Map<String, Finding> findings = CommandLine.populateCommand(
                            new CheckGatewayCommand(), urlOf(gateway).toString(), "--token=tok_visa", "--watch=1")
                    .run(ENVIRONMENT::get);

            assertThat(findings.keySet())
                    .filteredOn(name -> findings.get(name).verdict() == Finding.Verdict.FAILED)
                    .containsExactly("profile", "disputes");
        }
    }

    private static String passAChallenge(GatewayServer gateway) throws IOException, InterruptedException {
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            String fields = "'currency': 'USD', 'payment_method': 'tok_3ds', 'return_url': 'https://shop.example/'";
            String hold = "";
            while (hold.isEmpty()) {
                hold = make(http, gateway, "authorizations", fields);
            }
            http.send(
                    HttpRequest.newBuilder(urlOf(gateway).resolve("/challenges/" + hold + "/pass"))
                            .POST(HttpRequest.BodyPublishers.noBody())
                            .build(),
                    HttpResponse.BodyHandlers.discarding());
            return hold;
        }
    }

    private static void failACapture(GatewayServer gateway) throws IOException, InterruptedException {
        takeBackACapture(gateway, "/sim/failures");
    }

    /** It outlasts any weather, each time under new keys. */
    private static void takeBackACapture(GatewayServer gateway, String how) throws IOException, InterruptedException {
        AdminClient control = new AdminClient(urlOf(gateway), "key");
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            for (int tries = 0;
                    control.require("POST", how, "{\"count\": 1}")
                            .path("operations")
                            .isEmpty();
                    tries++) {
                assertThat(tries).as("tries at a capture").isLessThan(100);
                String hold = make(http, gateway, "authorizations", "'currency': 'USD', 'payment_method': 'tok'");
                make(http, gateway, "captures", "'authorization': '" + hold + "'");
            }
        }
    }

    private static String make(HttpClient http, GatewayServer gateway, String call, String fields)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(urlOf(gateway).resolve("/v1/" + call))
                .headers(
                        "Authorization",
                        "Bearer key",
                        "Idempotency-Key",
                        UUID.randomUUID().toString())
                .POST(HttpRequest.BodyPublishers.ofString(
                        json("{'reference': 'f', 'amount': 5, 'metadata': {'checkout': 'c', 'seller': 's'}, " + fields
                                + '}')))
                .build();
        HttpResponse<String> answer = http.send(request, HttpResponse.BodyHandlers.ofString());
        return new AdminClient.Answer(answer.statusCode(), answer.body())
                .json()
                .path("id")
                .asString("");
    }

    @Test
    void aWeakerProfileFitsAWeakerGateway() throws Exception {
        Path profile = Files.writeString(folder.resolve("profile.json"), json(PROFILE.replace("true", "false")));
        assertThat(check(profile, "{'search_lag_ms': 600000, 'capture_lag_ms': 600000}", "{}", "--watch=1")
                        .values())
                .extracting(Finding::verdict)
                .contains(Finding.Verdict.PASSED)
                .doesNotContain(Finding.Verdict.FAILED);
    }

    private String runCommand(Path profile) throws IOException, InterruptedException {
        int callbackPort = Ports.random(1).first();
        try (GatewayServer gateway = gateway(
                "{'proxy_500': 0.1}",
                "{'late_ms': [0, 500], 'error_500_before': 0.05, 'error_500_after': 0.05, 'async': 0.2, 'echo_callback': 0.2}",
                List.of(URI.create("http://127.0.0.1:" + callbackPort)))) {
            failACapture(gateway);
            new AdminClient(urlOf(gateway), "key").require("PUT", "/sim/dispute-check", "{\"enabled\": true}");
            takeBackACapture(gateway, "/sim/chargebacks");
            List<String> arguments = arguments(gateway, profile, "--watch=1", "--samples=150");
            arguments.addAll(List.of("--strict", "--callback-port=" + callbackPort));
            arguments.add("--passed-authorization=" + passAChallenge(gateway));
            arguments.addFirst("check-gateway");
            try (Tpay command = Tpay.start(folder, ENVIRONMENT, arguments.toArray(String[]::new))) {
                return command.expectExit(0);
            }
        }
    }

    private static Map<String, Finding> check(Path profile, String breaches, String weather, String... flags)
            throws InterruptedException {
        try (GatewayServer gateway = gateway(breaches, weather, List.of())) {
            String[] chosen = flags.length > 0 ? flags : new String[] {"--watch=5", "--samples=80"};
            return CommandLine.populateCommand(
                            new CheckGatewayCommand(),
                            arguments(gateway, profile, chosen).toArray(String[]::new))
                    .run(ENVIRONMENT::get);
        }
    }

    private static List<String> arguments(GatewayServer gateway, Path profile, String... flags) {
        List<String> arguments = new ArrayList<>(List.of(
                urlOf(gateway).toString(),
                "--gateway-profile=" + profile,
                "--token=tok_visa",
                "--declined-token=tok_decline",
                "--challenged-token=tok_3ds"));
        arguments.addAll(List.of(flags));
        return arguments;
    }

    private static GatewayServer gateway(String breaches, String weather, List<URI> callbacks)
            throws InterruptedException {
        var schedule = new Schedule(List.of(Weather.parse(json(weather))), 1, null, 86_400.0, 1L, callbacks);
        var gateway = new GatewayServer(new InetSocketAddress("127.0.0.1", 0), 1, "key", SECRET, schedule);
        assertThat(new AdminClient(urlOf(gateway), "key")
                        .send("PUT", "/sim/breaches", json(breaches))
                        .isOk())
                .isTrue();
        new AdminClient(urlOf(gateway), "key").require("PUT", "/sim/profile", "{\"held_up_ms\": 500}");
        return gateway;
    }

    private static URI urlOf(GatewayServer gateway) {
        return URI.create("http://127.0.0.1:" + gateway.port());
    }

    private static String json(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }
}
