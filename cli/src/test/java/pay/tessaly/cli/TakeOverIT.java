package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.eventually;
import static pay.tessaly.cli.Patience.finalAnswerTo;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.gatewaysimulator.GatewayControl;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;

/** An operator's whole way from an archive under load to the cluster's successor. The simulation does the same under faults. */
class TakeOverIT {
    private static final int CLIENTS = 4;

    @TempDir
    @SuppressWarnings("NullAway.Init")
    Path folder;

    private final Map<String, String> environment = new HashMap<>();
    private final Set<String> confirmed = ConcurrentHashMap.newKeySet();
    private final AtomicInteger ids = new AtomicInteger();

    @Test
    void aRunningClusterIsReplacedFromAFolder() throws Exception {
        replaceAndLoseNothing("archive");
    }

    @Test
    void aRunningClusterIsReplacedFromABucket() throws Exception {
        try (Seaweed server = new Seaweed(folder)) {
            environment.putAll(Seaweed.CREDENTIALS);
            replaceAndLoseNothing(server.url("archive"));
        }
    }

    private void replaceAndLoseNothing(String archive) throws Exception {
        try (SmallCluster cluster = new SmallCluster(folder, environment)) {
            environment.putAll(cluster.secrets.environment());
            environment.put("TPAY_URL", cluster.node(1).url().toString());
            tpay(0, "archive", "enable", archive);
            AtomicBoolean going = new AtomicBoolean(true);
            try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
                List<Future<Boolean>> running = Stream.generate(() -> clients.submit(() -> shop(cluster, going)))
                        .limit(CLIENTS)
                        .toList();
                try {
                    refusesMistakesBeforeItSeals(archive);
                    assertThat(tpay(0, "restore", archive, "--into=new")).contains("for a drill");
                    assertThat(cluster.processes.crashes()).isEmpty();
                    assertThat(tpay(0, "restore", archive, "--into=new", "--take-over"))
                            .contains("tpay promote");
                } finally {
                    going.set(false);
                }
                for (Future<Boolean> client : running) {
                    client.get();
                }
            }
            eventually(() ->
                    assertThat(cluster.processes.crashes()).hasSize(3).allMatch(end -> end.contains("is sealed")));
            assertThat(folder.resolve("new.cache")).doesNotExist();
            assertThat(tpay(1, "restore", archive, "--into=new")).contains("must be a new or empty folder");

            cluster.killNodes();
            cluster.restartOn(folder.resolve("new"));
            cluster.awaitRefusal(1, "early", 503, "tpay promote");
            assertThat(tpay(1, "promote")).contains("last write was at", "--no-recover");
            assertThat(tpay(1, "promote", "--no-recover")).contains("--old-nodes-destroyed");
            environment.put("TPAY_OLD_GATEWAY_KEYS", "mistyped");
            assertThat(tpay(1, "promote", "--no-recover")).contains("still takes an old key");
            environment.remove("TPAY_OLD_GATEWAY_KEYS");
            assertThat(tpay(0, "promote", "--no-recover", "--old-nodes-destroyed"))
                    .contains("is the live one")
                    .doesNotContain("tpay recover");
            assertEachIsChargedOnce(cluster);
            tpay(0, "verify");
            assertThat(tpay(0, "restore", archive, "--into=next")).contains("for a drill");
        }
    }

    private void refusesMistakesBeforeItSeals(String archive) throws Exception {
        environment.put("TPAY_ARCHIVE_KEY", "another key than the nodes'");
        assertThat(tpay(1, "restore", archive, "--into=new", "--take-over"))
                .contains("another key than this TPAY_ARCHIVE_KEY");
        environment.remove("TPAY_ARCHIVE_KEY");
        assertThat(tpay(1, "restore", archive, "--into=new", "--take-over", "--node=n1=127.0.0.1:1"))
                .contains("at least three nodes");
        assertThat(folder.resolve("new")).doesNotExist();
    }

    private boolean shop(SmallCluster cluster, AtomicBoolean going) throws InterruptedException {
        while (going.get()) {
            String id = "c" + ids.incrementAndGet();
            AdminClient.Answer answer = cluster.checkOut(1 + ids.get() % 3, id, "");
            if (!answer.isRetriable()) {
                assertThat(answer.status()).as(answer.text()).isIn(200, 202);
                confirmed.add(id);
            }
            Thread.sleep(20);
        }
        return true;
    }

    private void assertEachIsChargedOnce(SmallCluster cluster) throws Exception {
        assertThat(confirmed).isNotEmpty();
        List<String> completed = new ArrayList<>();
        for (int number = 1; number <= ids.get(); number++) {
            String id = "c" + number;
            AdminClient.Answer answer = finalAnswerTo(() -> cluster.api(1).get("/v1/checkouts/" + id + "?wait=10"));
            if (answer.status() != 404) {
                assertThat(answer.json().path("status").asString()).as(id).isEqualTo("completed");
                completed.add(id);
            }
        }
        List<String> captured = new ArrayList<>();
        try (var gateway = new GatewayControl(cluster.processes.gatewayUrl(), cluster.secrets.gatewayKey())) {
            gateway.dump(operation -> {
                if (operation.type() == OperationType.CAPTURE && operation.status() == OperationStatus.SUCCEEDED) {
                    captured.add(operation.checkout());
                }
            });
        }
        assertThat(completed).containsAll(confirmed).containsExactlyInAnyOrderElementsOf(captured);
    }

    private String tpay(int status, String... arguments) throws Exception {
        return Tpay.start(folder, environment, arguments).expectExit(status);
    }
}
