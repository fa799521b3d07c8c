package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.eventually;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Folders;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Secrets;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.gatewaysimulator.GatewayControl;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import tools.jackson.databind.JsonNode;

/** An operator's whole way from a backup under load to a recovered cluster. The simulation does the same under faults. */
class BackupIT {
    private static final Secrets SECRETS = Secrets.fresh();
    private static final int CLIENTS = 8;
    private static final String PAYOUT = "{\"currency\": \"USD\", \"amount\": 300}";
    private static final String HOLD = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok", "capture": "manual", "legs": [{"seller": "h", "amount": 70}]}""";
    private static final String PAYABLE = "/v1/accounts/seller:s-0:payable?currency=USD";

    @TempDir
    @SuppressWarnings("NullAway.Init")
    Path folder;

    private final AtomicInteger checkouts = new AtomicInteger();

    @Test
    void aRestoredClusterNamesWhatItForgotAndPaysNothingTwice() throws Exception {
        try (LocalCluster cluster = new LocalCluster(LocalCluster.Spec.plain(folder, Ports.random(3), SECRETS));
                GatewayControl gateway = new GatewayControl(cluster.gatewayUrl(), SECRETS.gatewayKey())) {
            cluster.start();
            AdminClient admin = cluster.admin(cluster.nodes().getFirst());
            String url = "--url=" + cluster.nodeUrls().getFirst();
            AdminClient kept = newKey(cluster, "kept");
            AdminClient leaked = newKey(cluster, "leaked");
            backUpUnderLoad(admin, url);
            eventually(() ->
                    assertThat(admin.get("/metrics").text()).containsPattern("tpay_last_backup_timestamp_seconds 1"));
            insist(admin, "DELETE", "/v1/keys/leaked", "");
            assertThat(insist(admin, "PUT", "/v1/sellers/s-0/payouts/late?wait=20", PAYOUT)
                            .path("status")
                            .asString())
                    .isEqualTo("paid");
            JsonNode payable = insist(admin, "GET", PAYABLE, "").path("balance");
            assertThat(admin.get("/v1/backup/1/history?from=30").status()).isEqualTo(503);
            assertThat(folder.resolve("n1.log"))
                    .as("a position inside a record is no damage")
                    .content()
                    .doesNotContain("is damaged");
            placeHolds(admin);
            cluster.nodes().forEach(node -> node.process().kill());
            Instant lostAt = Instant.now();
            List<String> moved = moneyMoved(gateway);
            gateway.checkKeys(false);

            restoreBesideAnOldNode(cluster);
            assertThat(kept.get(PAYABLE).detail()).contains("suspended");
            tpay(0, "keys", "reinstate", "kept", url);
            insist(kept, "GET", PAYABLE, "");
            assertThat(leaked.get(PAYABLE).status()).isEqualTo(401);
            assertThat(callBack(cluster)).isEqualTo(401);
            insist(
                    admin,
                    "PUT",
                    "/v1/gateway/webhook-secret",
                    "{\"secret\": \"%s\"}".formatted(SECRETS.webhookSecret()));
            assertThat(callBack(cluster)).isEqualTo(204);
            eventually(() -> assertThat(admin.send("PUT", "/v1/sellers/s-0/payouts/again", PAYOUT)
                            .detail())
                    .contains("tpay promote"));
            assertThat(tpay(1, "recover", url)).contains("tpay promote");
            assertThat(tpay(0, "recover", "--status", url)).contains("Next: tpay promote");
            assertThat(tpay(0, "promote", url)).contains("makes no new payment");
            assertThat(tpay(1, "recover", "--fail", "s-0/unknown", "--resume", url))
                    .contains("s-0/unknown is no unsent");
            assertThat(tpay(1, "resume", "payouts", url)).contains("tpay recover");
            assertThat(tpay(0, "recover", url)).contains("1 lost payouts", "still paused");
            List<String> named = column(admin, "/v1/reconciliation/breaks?limit=1000&status=all", "breaks", _ -> true);
            assertThat(named).hasSizeGreaterThan(1);
            List<String> booked = booked(admin);
            assertThat(named).doesNotHaveDuplicates();
            assertThat(booked).doesNotHaveDuplicates();
            assertThat(Stream.concat(named.stream(), booked.stream()).distinct())
                    .containsExactlyInAnyOrderElementsOf(moved);
            List<String> recovered = column(
                    admin,
                    "/v1/journal?limit=1000",
                    "entries",
                    entry -> entry.path("kind").asString().equals("payout_paid")
                            && entry.path("payout").asString().equals("late"));
            // No checkout has been sent again yet, so these were open in the backup.
            List<String> lookedUp = column(
                    admin,
                    "/v1/journal?limit=1000",
                    "entries",
                    entry -> entry.path("kind").asString().equals("sale")
                            && Instant.parse(entry.path("posted_at").asString()).isAfter(lostAt));
            assertThat(named.stream().filter(booked::contains).filter(each -> !lookedUp.contains(each)))
                    .as("but for the sales that were looked up, only the payout that was recovered is both")
                    .hasSize(1)
                    .isEqualTo(recovered);

            IntStream.range(0, checkouts.get()).parallel().forEach(number -> checkOut(admin, number));
            assertThat(insist(admin, "PUT", "/v1/sellers/s-0/payouts/late?wait=20", PAYOUT)
                            .path("status")
                            .asString())
                    .isEqualTo("paid");
            for (int tries = 0;
                    insist(admin, "GET", "/v1/reconciliation", "")
                                            .path("open_breaks")
                                            .asInt()
                                    > 0
                            || !insist(admin, "GET", PAYABLE, "")
                                    .path("balance")
                                    .equals(payable);
                    tries++) {
                assertThat(tries).as("waiting for the breaks to close").isLessThan(200);
                Thread.sleep(300);
            }
            assertThat(moneyMoved(gateway)).isEqualTo(moved);
            assertThat(booked(admin)).containsExactlyInAnyOrderElementsOf(moved);
            tpay(0, "verify", url);
            resumeAndFinish(admin, url, gateway);
            assertThat(cluster.crashes()).isEmpty();
        }
        aDamagedBackupIsRefused();
    }

    private void resumeAndFinish(AdminClient admin, String url, GatewayControl gateway) throws Exception {
        assertThat(tpay(0, "recover", "--resume", url)).contains("Tpay-Era", "tpay open-payouts");
        assertThat(tpay(0, "recover", "--status", url)).contains("Next: tpay open-payouts --gateways gateway-1 ");
        assertThat(tpay(0, "open-payouts", "--gateways=gateway-1", "--pending=/dev/null", "--old-nodes-destroyed", url))
                .contains("Payouts are open");

        String name = insist(admin, "GET", "/v1/cluster", "").path("cluster").asString();
        List<String> lines = List.of("", name + ":a:c-0::1", name + ":a:listed::1\r");
        Files.write(folder.resolve("holds.txt"), lines);
        assertThat(tpay(1, "recover", "--finish", "--holds=missing.txt", url)).contains("must be a readable text file");
        assertThat(tpay(0, "recover", "--finish", "--holds=holds.txt", url))
                .contains("no longer searched first. 1 authorizations");
        assertThat(voidedHolds(gateway)).containsExactly("listed");
        assertThat(tpay(0, "recover", "--finish", url)).contains("finished already. 1 authorizations");
        assertThat(voidedHolds(gateway)).containsExactlyInAnyOrder("listed", "unlisted");
    }

    private static void placeHolds(AdminClient admin) throws Exception {
        for (String id : List.of("listed", "unlisted")) {
            eventually(() -> assertThat(
                            admin.send("PUT", "/v1/checkouts/" + id, HOLD).text())
                    .contains("\"authorized\""));
        }
    }

    private static List<String> voidedHolds(GatewayControl gateway) {
        List<String> checkouts = new ArrayList<>();
        gateway.dump(operation -> {
            if (operation.type() == OperationType.VOID) {
                checkouts.add(operation.checkout());
            }
        });
        return checkouts;
    }

    private static AdminClient newKey(LocalCluster cluster, String name) {
        LocalNode node = cluster.nodes().getFirst();
        String body = "{\"name\": \"%s\", \"scope\": \"read-only\"}".formatted(name);
        return new AdminClient(
                node.url(),
                insist(cluster.admin(node), "POST", "/v1/keys", body)
                        .path("key")
                        .asString());
    }

    /** Returns the status that a callback gets under the secret that the backup had. */
    private static int callBack(LocalCluster cluster) throws Exception {
        byte[] body = "{\"operation\": {\"id\": \"op_1\"}}".getBytes(StandardCharsets.UTF_8);
        String timestamp = Long.toString(System.currentTimeMillis() / 1000);
        HttpRequest request = HttpRequest.newBuilder(
                        cluster.nodeUrls().getFirst().resolve("/v1/gateway/events"))
                .header("webhook-id", "w")
                .header("webhook-timestamp", timestamp)
                .header("webhook-signature", new WebhookSecret(SECRETS.webhookSecret()).sign("w", timestamp, body))
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }

    private void backUpUnderLoad(AdminClient admin, String url) throws Exception {
        AtomicBoolean going = new AtomicBoolean(true);
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            var running = Stream.generate(() -> clients.submit(() -> {
                        while (going.get()) {
                            checkOut(admin, checkouts.getAndIncrement());
                        }
                    }))
                    .limit(CLIENTS)
                    .toList();
            try {
                assertThat(tpay(2, "backup", "backup", "--since=first", url)).contains("must name a finished backup");
                assertThat(tpay(0, "backup", "first", url)).contains("Backed up cluster");
                assertThat(tpay(0, "backup", "backup", "--since=first", url)).contains("MB were new");
                Folders.delete(folder.resolve("first"));
                Thread.sleep(1000);
            } finally {
                going.set(false);
            }
            for (var client : running) {
                client.get();
            }
        }
    }

    /** The third node first comes back on its old data. */
    private void restoreBesideAnOldNode(LocalCluster cluster) throws Exception {
        tpay(0, "restore", "backup", "--into=restored");
        LocalNode old = cluster.nodes().getLast();
        for (LocalNode node : cluster.nodes().subList(0, 2)) {
            useRestored(node);
        }
        old.process().start();
        for (int tries = 0;
                !Files.readString(folder.resolve("n1.log")).contains("belongs to another cluster");
                tries++) {
            assertThat(tries).as("waiting for the old node to be turned away").isLessThan(600);
            Thread.sleep(100);
        }
        old.process().kill();
        useRestored(old);
        for (LocalNode node : cluster.nodes()) {
            insist(cluster.admin(node), "GET", "/readyz", "");
        }
    }

    private void useRestored(LocalNode node) throws IOException {
        Folders.delete(node.data());
        Files.move(folder.resolve("restored").resolve(node.name()), node.data());
        node.process().start();
    }

    private void aDamagedBackupIsRefused() throws Exception {
        Path history;
        try (Stream<Path> files = Files.walk(folder.resolve("backup"))) {
            history = files.filter(file -> file.getParent().endsWith("segments"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
        byte[] bytes = Files.readAllBytes(history);
        bytes[bytes.length - 1] ^= 1;
        Files.write(history, bytes);
        assertThat(tpay(1, "restore", "backup", "--into=second"))
                .contains(folder.resolve("backup").relativize(history) + " isn't the file");
        assertThat(folder.resolve("second")).doesNotExist();
    }

    private static void checkOut(AdminClient admin, int number) {
        insist(admin, "PUT", "/v1/checkouts/c-" + number + "?wait=10", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s-0", "amount": 500}, {"seller": "t-%d", "amount": 90}]}""".formatted(number % 50));
    }

    /** Sends the request until it gets a 200. */
    private static JsonNode insist(AdminClient admin, String method, String path, String body) {
        try {
            for (int tries = 0; ; tries++) {
                AdminClient.Answer answer = admin.send(method, path, body);
                if (answer.isOk()) {
                    return answer.json();
                }
                assertThat(tries < 600 && (answer.isRetriable() || answer.status() == 202))
                        .as("%s gave %s", path, answer.text())
                        .isTrue();
                Thread.sleep(100);
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static List<String> booked(AdminClient admin) throws InterruptedException {
        return column(
                admin,
                "/v1/journal?limit=1000",
                "entries",
                entry -> entry.has("gateway_operation")
                        && !entry.path("kind").asString().startsWith("break"));
    }

    private static List<String> column(AdminClient admin, String path, String field, Predicate<JsonNode> which)
            throws InterruptedException {
        List<JsonNode> items = new ArrayList<>();
        String after = "";
        for (boolean more = true; more; ) {
            JsonNode page = insist(admin, "GET", path + "&after=" + after, "");
            page.path(field).forEach(items::add);
            after = page.path("next").asString("");
            more = page.path("more").asBoolean(page.has("next"));
        }
        return items.stream()
                .filter(which)
                .map(item -> item.path("gateway_operation").asString())
                .toList();
    }

    private static List<String> moneyMoved(GatewayControl gateway) {
        List<String> ids = new ArrayList<>();
        gateway.dump(operation -> {
            if (operation.status() == OperationStatus.SUCCEEDED
                    && operation.type() != OperationType.AUTHORIZATION
                    && operation.type() != OperationType.VOID) {
                ids.add(operation.id());
            }
        });
        return ids;
    }

    private String tpay(int status, String... arguments) throws Exception {
        return Tpay.start(folder, Map.of("TPAY_ADMIN_KEY", SECRETS.adminKey()), arguments)
                .expectExit(status);
    }
}
