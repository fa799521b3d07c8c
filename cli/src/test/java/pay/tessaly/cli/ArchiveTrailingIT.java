package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.SmallCluster.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.io.FolderStore;

/** An operator's ways to an archive that nobody waits for, and from it to a successor. The simulation has the recovery that follows. */
class ArchiveTrailingIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final Map<String, String> environment = new HashMap<>();

    @Test
    void aTrailingArchiveRestoresItsLastCut() throws Exception {
        try (SmallCluster cluster = start()) {
            assertThat(tpay(0, "init", "--nodes=3", "--archive=archive", "--trailing"))
                    .contains("trails the cluster");
            assertThat(tpay(0, "archive", "wait")).contains("is on");
            assertThat(tpay(0, "archive", "trail")).contains("everything since it failed");
            cluster.complete(1, "sold");
            awaitNextCut();
            cluster.killNodes();

            assertThat(takeOver(cluster)).contains("may lack what came after", "replace the gateways' keys");
            await(
                    "the sale is there",
                    () -> cluster.api(1).get("/v1/checkouts/sold").text().contains("completed"));
            assertThat(tpay(1, "promote", "--no-recover")).contains("known to lack");
            assertThat(cluster.promote(environment)).contains("tpay recover");
        }
    }

    @Test
    void aPromotionNoticesWhatWasSoldWhileTheStoreWasDown() throws Exception {
        try (SmallCluster cluster = start()) {
            tpay(0, "archive", "enable", "archive");
            Path away = Files.move(folder.resolve("archive"), folder.resolve("away"));
            assertThat(tpay(0, "archive", "trail")).contains("Refunds and payouts wait");
            cluster.complete(1, "sold");
            await(
                    "a refund is told to wait",
                    () -> cluster.api(1)
                            .send("PUT", "/v1/checkouts/sold/refunds/r", "{\"seller\": \"seller-sold\", \"amount\": 5}")
                            .text()
                            .contains("wait until the archive's store is back"));
            cluster.killNodes();
            Files.move(away, folder.resolve("archive"));

            takeOver(cluster);
            assertThat(cluster.promote(environment)).contains("tpay recover");
        }
    }

    /** A cut's name ends with the time at which it began. */
    private void awaitNextCut() throws Exception {
        String now = HexFormat.of().toHexDigits(System.currentTimeMillis() + 1000);
        ObjectStore store = new FolderStore(folder.resolve("archive"));
        String cuts =
                Names.clustersIn(store.list("").join()).getFirst().epoch(2).cuts();
        await(
                "a cut",
                () -> store.list(cuts).join().stream()
                        .anyMatch(name -> name.substring(name.indexOf('-') + 1).compareTo(now) > 0));
    }

    private SmallCluster start() throws Exception {
        SmallCluster cluster = new SmallCluster(folder);
        environment.putAll(cluster.secrets.environment());
        environment.put("TPAY_URL", cluster.node(1).url().toString());
        return cluster;
    }

    private String takeOver(SmallCluster cluster) throws Exception {
        String said = tpay(0, "restore", "archive", "--into=new", "--take-over");
        cluster.restartOn(folder.resolve("new"));
        return said;
    }

    private String tpay(int status, String... arguments) throws Exception {
        return Tpay.start(folder, environment, arguments).expectExit(status);
    }
}
