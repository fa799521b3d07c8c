package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Proc;
import pay.tessaly.cli.local.Secrets;
import pay.tessaly.daemon.rehearsal.RehearsingNodeCommand;

class RehearsalIT {
    /** How far it gets depends on how crowded the machine is. {@code RehearsalTest} plays one that sells. */
    @Test
    void aRehearsalLeavesNothingInTheBooksTheGatewayOrTheLog(@TempDir Path folder) throws Exception {
        Secrets secrets = Secrets.fresh();
        try (var cluster = new LocalCluster(
                LocalCluster.Spec.plain(folder, Ports.random(3), secrets),
                false,
                node -> new LocalCluster.Extras(
                        List.of(),
                        Map.of(
                                RehearsingNodeCommand.VARIABLE,
                                node == 0 ? "on" : "off",
                                "TPAY_JAVA_OPTS",
                                "-XX:ActiveProcessorCount=2")),
                List.of())) {
            cluster.start();
            LocalNode node = cluster.nodes().getFirst();
            long pid = node.process().pid().orElseThrow();
            while (!Proc.threadsNamed(pid, RehearsingNodeCommand.THREAD).isEmpty()) {
                Thread.sleep(200);
            }

            assertThat(Files.readString(folder.resolve("n1.log")))
                    .containsPattern("the rehearsal (has ended|stops)")
                    .containsOnlyOnce("this node belongs to the cluster");
            assertThat(Files.readString(folder.resolve("n2.log"))).doesNotContain("rehearsal");
            SmallCluster.await(
                    "the journal is read, and is empty",
                    () -> cluster.admin(node).get("/v1/journal").text().contains("\"entries\":[]"));
            AdminClient gateway = new AdminClient(cluster.gatewayUrl(), secrets.gatewayKey());
            assertThat(gateway.get("/v1/settlements?after=0&limit=10").text())
                    .startsWith("seq,")
                    .hasLineCount(1);
            assertThat(cluster.crashes()).isEmpty();
        }
    }
}
