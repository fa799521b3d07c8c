package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.answerTo;
import static pay.tessaly.cli.Patience.eventually;
import static pay.tessaly.cli.SmallCluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.ArchiveReport;
import pay.tessaly.cli.local.Secrets;

/** The life of an archive in a folder, on real processes: turned on, lost for a while, replaced and sealed. */
@Alone
class ArchiveOnIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aClusterTurnsItsArchiveOnOutlastsItsOutageAndObeysItsSeal() throws Exception {
        try (SmallCluster cluster = new SmallCluster(folder)) {
            cluster.complete(1, "before");
            eventually(() -> assertThat(tpay(cluster, 0, "cluster", "status")).contains("There is no archive"));
            refusesWhatIsNoSharedFolder(cluster);

            assertThat(tpay(cluster, 0, "init", "--nodes=3", "--archive=first")).contains("first is on");
            cluster.complete(2, "archived");
            eventually(() -> assertThat(cluster.api(1).get("/metrics").text()).containsPattern("tpay_archive_on 1"));
            assertThat(tpay(cluster, 1, "archive", "cancel")).contains("can't be turned off");
            assertThat(tpay(cluster, 1, "archive", "enable", "second")).contains("--replace");

            outlastsAnOutage(cluster);

            assertThat(tpay(cluster, 0, "archive", "enable", "second", "--replace"))
                    .contains("second is on");
            cluster.complete(3, "replaced");

            Path root = onlyChildOf(folder.resolve("second"));
            Files.copy(root.resolve("opened"), root.resolve("sealed"));
            await("every node exits", () -> cluster.processes.crashes().size() == 3);
            assertThat(cluster.processes.crashes()).allMatch(crash -> crash.contains("78"));
            cluster.awaitLog(1, "is sealed: a restore has taken this cluster over");
        }
    }

    private void refusesWhatIsNoSharedFolder(SmallCluster cluster) throws Exception {
        FirstAnswers calls = new FirstAnswers(cluster.api(1));
        assertThat(calls.send("PUT", ArchiveReport.PATH, "{\"url\": \"no-such-folder\"}")
                        .status())
                .isEqualTo(422);
        assertThat(calls.send("DELETE", ArchiveReport.PATH, "").status()).isEqualTo(200);
        assertThat(tpay(cluster, 1, "archive", "enable", "not/mounted")).contains("there is no folder");
        Files.writeString(folder.resolve("a-file"), "");
        assertThat(tpay(cluster, 1, "archive", "enable", "a-file")).contains("can't use the archive");
        assertThat(tpay(cluster, 1, "archive", "enable", "ftp://127.0.0.1/archive"))
                .contains("an archive's address is");
        assertThat(tpay(cluster, 1, "archive", "status")).contains("There is no archive");
    }

    /** An empty folder in its place is what an unmounted volume looks like. */
    private void outlastsAnOutage(SmallCluster cluster) throws Exception {
        Path archive = folder.resolve("first");
        Path away = Files.move(archive, folder.resolve("away"));
        Files.createDirectory(archive);
        await("every node finds it gone", () -> problems(cluster) == 3);

        cluster.awaitRefusal(1, "refused", 429, "archive");
        cluster.read(2, "/v1/checkouts/archived");
        assertThat(tpay(cluster, 1, "cluster", "status")).contains("Payments wait for it", "is it mounted?");

        Files.delete(archive);
        Files.move(away, archive);
        await("every node has it again", () -> problems(cluster) == 0);
        assertThat(answerTo(() -> cluster.api(1).get("/v1/checkouts/refused")).status())
                .isEqualTo(404);
        cluster.complete(1, "refused");
    }

    private static int problems(SmallCluster cluster) throws InterruptedException {
        return cluster.read(1, ArchiveReport.PATH).path("problems").size();
    }

    private static Path onlyChildOf(Path parent) throws IOException {
        try (Stream<Path> children = Files.list(parent)) {
            return children.findFirst().orElseThrow();
        }
    }

    private String tpay(SmallCluster cluster, int status, String... arguments) throws Exception {
        Map<String, String> environment = Map.of(
                "TPAY_URL", cluster.node(1).url().toString(), Secrets.ADMIN_KEY_VARIABLE, cluster.secrets.adminKey());
        return Tpay.start(folder, environment, arguments).expectExit(status);
    }
}
