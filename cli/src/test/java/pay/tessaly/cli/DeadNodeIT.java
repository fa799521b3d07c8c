package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node is dead for good, and the others stop in turn. */
class DeadNodeIT {
    @TempDir
    Path folder;

    @Test
    void commandsSayWhatToDoAndOneBringsTheClusterBack() throws Exception {
        try (SmallCluster cluster = new SmallCluster(folder)) {
            cluster.complete(1, "before");
            cluster.node(3).process().kill();
            cluster.node(2).process().kill();
            eventually(() -> assertThat(run(cluster, 1, "status")).contains("no majority, since n2 and n3"));
            assertThat(run(cluster, 1, "remove", "n3")).contains("no majority");

            cluster.node(2).process().start();
            SmallCluster.await(
                    "status names the command", () -> run(cluster, 1, "status").contains("start-without n3"));
            assertThat(run(cluster, 0, "start-without", "n3")).contains("may be lost");
            cluster.complete(2, "forced");

            cluster.node(1).process().terminate();
            cluster.node(1).process().start();
            cluster.complete(2, "restarted");
            assertThat(cluster.read(2, "/v1/checkouts/before").toString()).contains("completed");
        }
    }

    private String run(SmallCluster cluster, int exitStatus, String... command)
            throws IOException, InterruptedException {
        Map<String, String> environment =
                Map.of("TPAY_URL", cluster.node(1).url().toString(), "TPAY_KEY", cluster.secrets.adminKey());
        String[] arguments =
                Stream.concat(Stream.of("cluster"), Stream.of(command)).toArray(String[]::new);
        try (Tpay tpay = Tpay.start(folder, environment, arguments)) {
            return tpay.expectExit(exitStatus);
        }
    }
}
