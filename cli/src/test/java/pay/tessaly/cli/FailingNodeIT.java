package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static pay.tessaly.cli.Patience.answerTo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Tools;
import tools.jackson.databind.JsonNode;

/** A node that freezes, fills its disk, or fails to sync. The last two need the right to mount and to trace. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FailingNodeIT {
    private static final int OPEN_CHECKOUTS = 30;
    private static final int LEGS = 30;
    private static final String MANUAL_CART = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_ok", "capture": "manual", "legs": %s}""".formatted(IntStream.range(0, LEGS)
            .mapToObj("{\"seller\": \"s%d\", \"amount\": 100}"::formatted)
            .toList());

    /** Each of the node's two reactors may have been frozen between its lease check and its socket. */
    private static final int MAX_CALLS_AFTER_WAKING = 2;

    private static final long LAST_ANSWER_MS = 1000;

    private SmallCluster cluster;

    @BeforeAll
    void start(@TempDir Path folder) throws Exception {
        cluster = new SmallCluster(folder);
    }

    @AfterAll
    void stop() throws IOException {
        cluster.close();
    }

    /** The gateway fails every call before it has any effect, so the owner is frozen with hundreds of retries due. */
    @Test
    @Order(1)
    void aDeposedOwnerStartsNoCallWhenItWakes() throws Exception {
        showTheGatewaysPace();
        long callsAtStart = paymentCalls();
        for (int number = 0; number < OPEN_CHECKOUTS; number++) {
            String path = "/v1/checkouts/c" + number + "?wait=5&until=authorized";
            SmallCluster.await(
                    path + " is held",
                    () -> cluster.api(1).send("PUT", path, MANUAL_CART).text().contains("\"authorized\""));
        }

        cluster.gateway().require("PUT", "/sim/weather", "{\"error_500_before\": 1}");
        for (int number = 0; number < OPEN_CHECKOUTS; number++) {
            String path = "/v1/checkouts/c" + number + "/capture";
            SmallCluster.await(
                    path + " is saved",
                    () -> cluster.api(1).send("POST", path, "").status() == 202);
        }
        SmallCluster.await("n3 owns open calls", () -> openCalls() >= 4 * LEGS);
        int owned = openCalls();
        // Retries come in waves. Between two of them, even a node without a fence would have no call due.
        long firstWave = paymentCalls();
        SmallCluster.await(
                "the next wave begins",
                () -> paymentCalls() > Math.max(firstWave, callsAtStart + OPEN_CHECKOUTS * (LEGS + 1)) + 4 * LEGS);
        cluster.node(3).process().pause();
        long callsBefore;
        try {
            cluster.gateway().require("PUT", "/sim/weather", "{}");
            for (int number = 0; number < OPEN_CHECKOUTS; number++) {
                String path = "/v1/checkouts/c" + number + "?wait=5";
                SmallCluster.await(
                        path + " completes",
                        () -> cluster.api(1).get(path).text().contains("\"completed\""));
            }
            // Not earlier: requests that had left before the freeze rely on their keys.
            cluster.gateway().require("PUT", "/sim/key-check", "{\"enabled\": false}");
            callsBefore = paymentCalls();
        } finally {
            cluster.node(3).process().resume();
        }
        SmallCluster.await("n3 has dropped its calls", () -> openCalls() == 0);
        // The gateway counts answers, so a call that was dropped on its way hasn't been counted yet.
        awaitLeadingAgain();
        Thread.sleep(LAST_ANSWER_MS);

        long callsAfterWaking = paymentCalls() - callsBefore;
        System.out.printf("Frozen with %d open calls, the owner made %d after waking.%n", owned, callsAfterWaking);
        assertThat(callsAfterWaking).isLessThanOrEqualTo(MAX_CALLS_AFTER_WAKING);
        cluster.gateway().require("PUT", "/sim/key-check", "{\"enabled\": true}");
    }

    /** Once calls are overdue, a node that has seen no pace takes only 360, which is less than the busiest shard's captures. */
    private void showTheGatewaysPace() throws Exception {
        String cart = MANUAL_CART.replace("manual", "automatic");
        for (int number = 0; number < OPEN_CHECKOUTS; number++) {
            cluster.api(1).send("PUT", "/v1/checkouts/sold" + number, cart);
        }
        for (int number = 0; number < OPEN_CHECKOUTS; number++) {
            String path = "/v1/checkouts/sold" + number + "?wait=5";
            SmallCluster.await(
                    path + " completes",
                    () -> cluster.api(1).send("PUT", path, cart).text().contains("\"completed\""));
        }
    }

    private void awaitLeadingAgain() throws Exception {
        SmallCluster.await(
                "n3 leads again",
                () -> cluster.replicas(3).stream()
                        .anyMatch(replica -> replica.path("leading").asBoolean()));
    }

    private int openCalls() throws InterruptedException {
        return cluster.read(3, "/v1/node").path("open_gateway_calls").asInt();
    }

    /** Nodes read the settlement feed and the profile all the time, which moves no money. */
    private long paymentCalls() throws InterruptedException {
        return cluster.gateway()
                .require("GET", "/sim/stats", "")
                .path("answers")
                .propertyStream()
                .filter(kind -> !kind.getKey().matches("settlements|profile"))
                .flatMap(kind -> kind.getValue().valueStream())
                .mapToLong(JsonNode::asLong)
                .sum();
    }

    @Test
    @Order(2)
    void aNodeWithAFullDiskStepsAsideAndRecovers() throws Exception {
        onSmallDisk(
                2,
                other -> onSmallDisk(3, data -> {
                    refusesWhileMostDisksAreFull(other, data);
                    stepsAsideAndRecovers(data);
                }));
    }

    private interface DiskTrial {
        void run(String dataFolder) throws Exception;
    }

    private void onSmallDisk(int number, DiskTrial trial) throws Exception {
        LocalNode node = cluster.node(number);
        String data = node.data().toString();
        needs(succeeds("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", data), "the right to mount a file system");
        try {
            node.process().kill();
            node.process().start();
            cluster.awaitReady(number);
            trial.run(data);
        } finally {
            node.process().kill();
            Tools.run("umount", data);
            node.process().start();
        }
        cluster.awaitReady(number);
    }

    /** Neither steps aside while the trouble is shared, so a refusal is sure to come. */
    private void refusesWhileMostDisksAreFull(String other, String data) throws Exception {
        awaitLeadingAgain();
        Tools.run("mount", "-o", "remount,size=256m", other);
        Tools.run("mount", "-o", "remount,size=32m", data);
        AtomicInteger ids = new AtomicInteger();
        SmallCluster.await("new work is refused", () -> {
            AdminClient.Answer answer = cluster.checkOut(1, "early" + ids.incrementAndGet(), "");
            return answer.status() == 429 && answer.detail().contains("disk is nearly full");
        });
        assertThat(answerTo(() -> cluster.api(1).get("/v1/checkouts/early" + ids.get()))
                        .status())
                .isEqualTo(404);
        Tools.run("mount", "-o", "remount,size=1g", other);
    }

    private void stepsAsideAndRecovers(String data) throws Exception {
        AtomicInteger ids = new AtomicInteger();
        SmallCluster.await(
                "n3 alone is unready, and leads nothing",
                () -> cluster.api(3).get("/readyz").detail().contains("disk")
                        && cluster.replicas(3).stream()
                                .noneMatch(replica -> replica.path("leading").asBoolean()));
        for (int i = 0; i < 20; i++) {
            assertThat(cluster.checkOut(1, "beside" + i, "").status() == 202)
                    .as("accepted beside the full disk")
                    .isTrue();
        }

        assertThat(succeeds("dd", "if=/dev/zero", "of=" + data + "/filler", "bs=4k"))
                .as("fits")
                .isFalse();
        SmallCluster.await("the log is out of room", () -> {
            cluster.checkOut(1, "late" + ids.incrementAndGet(), "");
            return Files.readString(cluster.folder.resolve("n3.log")).contains("the disk is full");
        });
        cluster.complete(1, "on-the-other-two");

        Tools.run("mount", "-o", "remount,size=1g", data);
        cluster.complete(3, "with-room-again");
        awaitLeadingAgain();
        assertThat(cluster.processes.crashes()).isEmpty();
    }

    @Test
    @Order(3)
    void aFailedSyncStopsTheNodeAndLosesNothing() throws Exception {
        needs(succeeds("strace", "-V") && System.getProperty("user.name").equals("root"), "strace, and root");
        ProcessHandle node = ProcessHandle.current()
                .children()
                .filter(child -> child.info()
                        .commandLine()
                        .orElse("")
                        .contains("--data=" + cluster.node(3).data()))
                .findFirst()
                .orElseThrow();
        Process tracer = new ProcessBuilder(
                        "strace",
                        "-f",
                        "-o/dev/null",
                        "-etrace=fdatasync",
                        "-einject=fdatasync:error=EIO",
                        "-p" + node.pid())
                .start();
        AtomicInteger ids = new AtomicInteger();
        try {
            SmallCluster.await("n3 stops", () -> {
                cluster.complete(1, "synced" + ids.incrementAndGet());
                return !cluster.node(3).process().isRunning();
            });
        } finally {
            tracer.destroy();
        }
        assertThat(cluster.processes.crashes())
                .singleElement()
                .asString()
                .contains("n3 exited by itself with status 70");
        cluster.awaitLog(3, "Input/output error");

        cluster.node(3).process().kill();
        cluster.node(3).process().start();
        cluster.awaitReady(3);
        for (int number = 1; number <= ids.get(); number++) {
            assertThat(cluster.read(3, "/v1/checkouts/synced" + number)
                            .path("status")
                            .asString())
                    .isEqualTo("completed");
        }
    }

    /** A developer's machine may lack it, and then skips the test. Where the variable {@code CI} is set, that is a failure. */
    private static void needs(boolean isThere, String what) {
        assumeTrue(isThere || System.getenv("CI") != null, "it needs " + what);
        assertThat(isThere).as("it needs %s", what).isTrue();
    }

    private static boolean succeeds(String... command) {
        try {
            Tools.run(command);
            return true;
        } catch (CommandFailure _) {
            return false;
        }
    }
}
