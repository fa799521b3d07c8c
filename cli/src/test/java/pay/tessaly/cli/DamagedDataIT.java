package pay.tessaly.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.answerTo;
import static pay.tessaly.cli.Patience.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Secrets;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.cluster.store.Format;

/** Data folders that are shared, foreign, damaged or gone. The last test serves everything from the folder that was damaged. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DamagedDataIT {
    private static final int CHECKOUTS = 20;
    private static final int MOST_WIPES = 20;
    private static final Pattern LOSS_NAME = Pattern.compile("--accept-data-loss=(\\w+)");

    private SmallCluster cluster;
    private int sparePort;

    @BeforeAll
    void start(@TempDir Path folder) throws Exception {
        cluster = new SmallCluster(folder);
        sparePort = Ports.random(1).nodeUrls().getFirst().getPort();
        for (int number = 0; number < CHECKOUTS; number++) {
            cluster.complete(1, "c" + number);
        }
    }

    @AfterAll
    void stop() throws IOException {
        List<String> crashes = cluster.processes.crashes();
        cluster.close();
        assertThat(crashes).isEmpty();
    }

    @Test
    @Order(1)
    void aSecondProcessCannotOpenAFolder() throws Exception {
        try (Tpay second = cluster.run("n1", cluster.node(1).data(), sparePort, cluster.secrets.clusterSecret())) {
            assertThat(second.expectExit(1)).contains("another process is using the data folder");
        }
    }

    @Test
    @Order(2)
    void aNodeWithAnotherSecretIsTurnedAway() throws Exception {
        try (Tpay stranger = cluster.run(
                "stranger",
                cluster.folder.resolve("stranger"),
                sparePort,
                Secrets.fresh().clusterSecret())) {
            stranger.await("(its TPAY_CLUSTER_SECRET differs)");
            stranger.process().destroyForcibly();
        }
        assertThat(cluster.folder.resolve("stranger/node")).doesNotExist();
        assertThat(cluster.read(1, "/v1/cluster").path("nodes")).hasSize(3);
    }

    @Test
    @Order(2)
    void aNodeWithOtherGatewaysNeitherJoinsNorRestarts() throws Exception {
        String secret = cluster.secrets.clusterSecret();
        String second = "--gateway=" + cluster.processes.gatewayUrl();
        try (Tpay joiner = cluster.run("joiner", cluster.folder.resolve("joiner"), sparePort, secret, second)) {
            assertThat(joiner.expectExit(70)).contains("the cluster was founded with");
        }
        assertThat(cluster.folder.resolve("joiner/node")).doesNotExist();

        Path copy = Files.createDirectory(cluster.folder.resolve("copy"));
        Files.copy(cluster.node(1).data().resolve("node"), copy.resolve("node"));
        try (Tpay restarted = cluster.run("n1", copy, sparePort, secret, second)) {
            assertThat(restarted.expectExit(1)).contains("the cluster was founded with");
        }
    }

    /** No shard has had a second checkpoint yet, so the log is needed from its start. */
    @Test
    @Order(0)
    void aDamagedHeaderOfTheLogIsNoticed() throws Exception {
        LocalNode node = cluster.node(3);
        node.process().kill();
        flipBit(node.data().resolve("log/1"), 5);
        node.process().start();

        cluster.awaitLog(3, "log/1 is damaged at byte 0;");
        cluster.awaitCurrent(3);
    }

    @Test
    @Order(3)
    void aNodeOfAnotherClusterIsTurnedAway() throws Exception {
        LocalNode node = cluster.node(3);
        node.process().kill();
        FileDisk scratch = new FileDisk(cluster.folder.resolve("scratch"));
        scratch.replace("node", Files.readAllBytes(node.data().resolve("node")));
        Decoder own = Format.NODE.read(scratch, "node");
        Encoder foreign = new Encoder().text(own.text()).number(own.number() + 1);
        own.copyRest(foreign);
        Format.NODE.write(scratch, "node", foreign);
        node.wipeDisk();
        Files.write(node.data().resolve("node"), scratch.read("node"));
        node.process().start();

        cluster.awaitLog(1, "belongs to another cluster, and is turned away");
        cluster.complete(1, "beside-a-foreigner");
        assertThat(cluster.api(3).get("/readyz").status()).isEqualTo(503);
        assertThat(cluster.api(3).get("/v1/checkouts/c0").status()).isEqualTo(503);

        node.process().kill();
        node.wipeDisk();
        node.process().start();
        cluster.awaitCurrent(3);
    }

    /** Only a copy leaves a checkpoint that needs the history, and an index. A leader that was elected meanwhile sends its log instead. */
    private void copyShardsToThirdNode() throws Exception {
        LocalNode node = cluster.node(3);
        Path log = cluster.folder.resolve("n3.log");
        for (int wipe = 0; wipe < MOST_WIPES; wipe++) {
            node.process().kill();
            node.wipeDisk();
            int logged = Files.readString(log).length();
            node.process().start();
            cluster.awaitCurrent(3);
            String since = Files.readString(log).substring(logged);
            if (since.contains("shard 2 goes from entry 0") && since.contains("shard 3 goes from entry 0")) {
                return;
            }
        }
        throw new AssertionError("n3 never copied shards 2 and 3");
    }

    @Test
    @Order(4)
    void damagedFilesAreNoticedAndRebuilt() throws Exception {
        copyShardsToThirdNode();
        LocalNode node = cluster.node(3);
        // What lies before the checkpoints isn't needed, and a bad last write counts as torn.
        Path segment = sellAndFindInLog("needed");
        sellAndFindInLog("last-write");
        node.process().kill();
        flipBit(node.data().resolve("shards/1/checkpoint"), -1);
        Path history = node.data().resolve("shards/2/history");
        byte intact = Files.readAllBytes(history)[30];
        flipBit(history, 30);
        try (Stream<Path> runs = Files.list(node.data().resolve("shards/3/index"))) {
            flipBit(runs.findFirst().orElseThrow(), -1);
        }
        flipBit(segment, Files.readString(segment, ISO_8859_1).indexOf("needed"));
        Files.writeString(cluster.folder.resolve("n3.log"), "");
        node.process().start();

        cluster.awaitLog(3, "shard 1 has no intact checkpoint");
        cluster.awaitLog(3, "shards/2/history is damaged");
        cluster.awaitLog(3, "it is rebuilt from the history");
        cluster.awaitLog(3, "log/" + segment.getFileName() + " is damaged");
        // A replica is current while it mends old history, and the next test wipes the only peers that have the record.
        SmallCluster.await("n3 mends its history", () -> Files.readAllBytes(history)[30] == intact);
        cluster.awaitCurrent(3);
    }

    /** Returns the first of n3's segments that has it. */
    private Path sellAndFindInLog(String id) throws Exception {
        Path log = cluster.node(3).data().resolve("log");
        cluster.complete(1, id);
        List<Path> found = new ArrayList<>();
        SmallCluster.await("n3 logs " + id, () -> {
            try (Stream<Path> files = Files.list(log)) {
                for (Path segment : files.toList()) {
                    if (segment.getFileName().toString().matches("\\d+")
                            && Files.readString(segment, ISO_8859_1).contains(id)) {
                        found.add(segment);
                    }
                }
            }
            return !found.isEmpty();
        });
        return Collections.min(found);
    }

    /** A negative offset counts from the end. */
    private static void flipBit(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[Math.floorMod(offset, bytes.length)] ^= 1;
        Files.write(file, bytes);
    }

    @Test
    @Order(5)
    void twoWipedReplicasHaltTheShardUntilTheLossIsAccepted() throws Exception {
        List<LocalNode> lost = List.of(cluster.node(1), cluster.node(2));
        lost.forEach(node -> node.process().kill());
        for (LocalNode node : lost) {
            node.wipeDisk();
            node.process().start();
        }
        cluster.awaitLog(1, "is halted: two of its replicas");
        cluster.awaitLog(2, "--accept-data-loss");
        SmallCluster.await(
                "every replica halts",
                () -> cluster.replicas(1).stream()
                        .allMatch(replica -> replica.path("state").asString().equals("halted")));
        assertThat(cluster.checkOut(1, "while-halted", "").status()).isEqualTo(503);
        eventually(() -> assertThat(cluster.api(1).get("/readyz").detail()).contains("halted"));

        int shards = cluster.replicas(1).size();
        List<Tpay> resumed = new ArrayList<>();
        try {
            // A name from before the last start is what a flag that was left in a unit file would hold.
            String stale = lossName(Files.readString(cluster.folder.resolve("n1.log")))
                    + ','
                    + lossName(Files.readString(cluster.folder.resolve("n2.log")));
            cluster.processes.nodes().forEach(node -> node.process().kill());
            restartAll(resumed, "--accept-data-loss");
            awaitLossNames(resumed, shards);
            restartAll(resumed, "--accept-data-loss=" + stale);
            restartAll(resumed, "--accept-data-loss=" + awaitLossNames(resumed, shards));
            cluster.awaitReady(1);
            for (int number = 0; number < CHECKOUTS; number++) {
                assertThat(cluster.read(1, "/v1/checkouts/c" + number)
                                .path("status")
                                .asString())
                        .isEqualTo("completed");
            }
            cluster.awaitRefusal(1, "after-the-loss", 503, "paused");
            assertThat(answerTo(() -> cluster.api(1).get("/v1/checkouts/after-the-loss"))
                            .status())
                    .isEqualTo(404);
            assertThat(answerTo(() -> cluster.api(1).send("POST", "/v1/intake/checkouts/resume", ""))
                            .status())
                    .isEqualTo(200);
            cluster.complete(1, "after-the-loss");
            assertThat(cluster.read(1, "/v1/accounts/gateway:clearing?currency=USD")
                            .path("debits")
                            .asInt())
                    .isEqualTo(100 * (CHECKOUTS + 4));
        } finally {
            resumed.forEach(node -> node.process().destroyForcibly().onExit().join());
        }
    }

    private void restartAll(List<Tpay> running, String flag) throws IOException {
        running.forEach(node -> node.process().destroyForcibly().onExit().join());
        running.clear();
        for (LocalNode node : cluster.processes.nodes()) {
            running.add(cluster.runAt(cluster.processes.gatewayUrl(), node, flag));
        }
    }

    /** Only a node that has halted gives one, and it covers only the halts that have been logged. */
    private static String awaitLossNames(List<Tpay> running, int shards) throws Exception {
        List<String> names = new ArrayList<>();
        for (Tpay node : running) {
            for (int shard = 0; shard <= shards; shard++) {
                names.add(node.await("shard " + shard + " is halted: .*?" + LOSS_NAME.pattern()));
            }
        }
        return String.join(",", names);
    }

    private static String lossName(String log) {
        return LOSS_NAME.matcher(log).results().toList().getLast().group(1);
    }
}
