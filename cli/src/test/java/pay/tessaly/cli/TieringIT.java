package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.answerTo;
import static pay.tessaly.cli.Patience.finalAnswerTo;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Folders;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.store.ShardFiles;

/** Old checkouts leave real disks for a real bucket, and can still be used. The simulation does the same under faults. */
class TieringIT {
    /** Of 3.7 KB each, so that every shard fills a segment. */
    private static final int FILLERS = 4500;

    private static final long SEGMENT_KIB = ArchiveSetting.SEGMENT_BYTES / 1024;

    private static final String LARGE_ORDER = """
        {"shopper": "u", "currency": "USD", "payment_method": "tok_decline", "legs": %s}""".formatted(IntStream.range(10, 60)
            .mapToObj(leg -> "{\"seller\": \"" + leg + "x".repeat(62) + "\", \"amount\": 100}")
            .toList());

    @TempDir
    @SuppressWarnings("NullAway.Init")
    Path folder;

    private final Map<String, String> environment = new HashMap<>(Seaweed.CREDENTIALS);

    @Test
    void oldCheckoutsLeaveTheDisksAndStayUsable() throws Exception {
        try (Seaweed server = new Seaweed(folder);
                SmallCluster cluster = new SmallCluster(folder, environment)) {
            environment.putAll(cluster.secrets.environment());
            environment.put("TPAY_URL", cluster.node(1).url().toString());
            assertThat(tpay(2, "archive", "keep-local", "30")).contains("20GB");
            assertThat(tpay(1, "archive", "keep-local", "0MB")).contains("tpay archive enable");
            cluster.complete(1, "old");
            fill(cluster);
            tpay(0, "archive", "enable", server.url("archive"));
            assertThat(tpay(1, "archive", "keep-local", "0MB")).contains("--spare");
            tpay(0, "archive", "keep-local", "0MB", "--spare=spare");
            for (LocalNode node : cluster.processes.nodes()) {
                awaitEviction(node);
            }

            LocalNode wiped = cluster.node(3);
            wiped.process().kill();
            Folders.delete(wiped.data());
            wiped.process().start();
            cluster.awaitReady(3);
            awaitEviction(wiped);

            assertThat(cluster.read(1, "/v1/checkouts/old").path("status").asString())
                    .isEqualTo("completed");
            assertThat(finalAnswerTo(() -> cluster.api(1)
                                    .send(
                                            "PUT",
                                            "/v1/checkouts/old/refunds/r?wait=10",
                                            "{\"seller\": \"seller-old\", \"amount\": 40}"))
                            .json()
                            .path("status")
                            .asString())
                    .isEqualTo("succeeded");
            tpay(0, "backup", "backup");
        }
    }

    private static void fill(SmallCluster cluster) throws Exception {
        try (ExecutorService clients = Executors.newFixedThreadPool(16)) {
            List<Future<AdminClient.Answer>> answers = IntStream.range(0, FILLERS)
                    .mapToObj(number -> clients.submit(() -> answerTo(() ->
                            cluster.api(1 + number % 3).send("PUT", "/v1/checkouts/large-" + number, LARGE_ORDER))))
                    .toList();
            for (Future<AdminClient.Answer> answer : answers) {
                assertThat(answer.get().status()).isIn(200, 202);
            }
        }
    }

    /** Until each of the three checkout shards has evicted a segment, and has given its space back. */
    private static void awaitEviction(LocalNode node) throws Exception {
        for (int shard = 1; shard <= 3; shard++) {
            Path files = node.data().resolve("shards/" + shard);
            SmallCluster.await(
                    node.name() + " evicts from " + files,
                    () -> startsOfHistory(files.resolve("outlines")).anyMatch(name -> !name.contains("."))
                            && startsOfHistory(files.resolve("segments"))
                                    .findAny()
                                    .isEmpty());
        }
        SmallCluster.await(
                node.name() + " frees its space",
                () -> historyKib(node, "--apparent-size") - historyKib(node, "") > 2.9 * SEGMENT_KIB);
    }

    private static long historyKib(LocalNode node, String option) throws IOException {
        Process du = new ProcessBuilder(
                        "sh",
                        "-c",
                        "du -ck " + option + " \"$0\"/shards/*/history | tail -n 1 | cut -f 1",
                        node.data().toString())
                .start();
        try (InputStream total = du.getInputStream()) {
            return Long.parseLong(new String(total.readAllBytes(), StandardCharsets.UTF_8).strip());
        }
    }

    private static Stream<String> startsOfHistory(Path folder) {
        return Stream.ofNullable(folder.toFile().list())
                .flatMap(Stream::of)
                .filter(name -> name.startsWith(ShardFiles.START + "-"));
    }

    private String tpay(int status, String... arguments) throws Exception {
        return Tpay.start(folder, environment, arguments).expectExit(status);
    }
}
