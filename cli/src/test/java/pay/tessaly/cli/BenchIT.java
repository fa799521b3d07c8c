package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Whole runs against real processes. A failed test leaves its logs and data behind. */
@Alone
class BenchIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void smokeRunPassesAndReportsItsCosts() throws Exception {
        JsonNode report = bench("smoke");

        for (String figure : new String[] {
            "completed_per_s", "server_cpu_us_per_checkout", "overhead_p99_ms", "disk_bytes_per_checkout_per_replica"
        }) {
            assertThat(report.path(figure).asDouble(0)).as(figure).isPositive();
        }
    }

    @Test
    void distanceAndASlowDiskShowInTheFigures() throws Exception {
        JsonNode report = bench("smoke", "--rtt=30", "--slow-disk=60", "--slow-at=2", "--gateway-http1");

        assertThat(report.at("/periods/0/saved_p50_ms").asDouble(0)).isGreaterThan(30);
        assertThat(report.path("periods").findValuesAsString("name")).contains("slow node, start");
        assertThat(report.path("steps").findValuesAsString("name"))
                .contains(
                        "admission",
                        "authorization",
                        "capture",
                        "outbox",
                        "checkout commit",
                        "post to the ledger",
                        "ledger commit");
        assertThat(report.path("sequential_commits").asDouble(0)).isPositive();
        assertThat(report.path("steps").valueStream())
                .filteredOn(step -> step.path("name").asString().equals("fsync"))
                .singleElement()
                .satisfies(fsync -> assertThat(fsync.path("count").asDouble(0)
                                * fsync.path("mean_ms").asDouble(0))
                        .as("ms of the window's 10 s spent in syncs")
                        .isGreaterThan(5000));
    }

    @Test
    void auditIsCleanAfterAKillAPauseAndAWipedDisk() throws Exception {
        JsonNode report = bench("faults-short", "--balancer");

        assertThat(report.path("node_events").findValuesAsString("action"))
                .containsExactly(
                        "is killed", "is back", "is frozen", "is back", "is killed and loses its disk", "is back");
        assertThat(report.path("periods").findValuesAsString("name")).contains("fault and rejoin");
        assertThat(report.at("/hops/0/mean_ms/commit_3").asDouble(0)).isPositive();
    }

    private JsonNode bench(String workload, String... options) throws IOException, InterruptedException {
        Stream<String> usual =
                Stream.of("bench", Tpay.workload(workload), "--base=100", "--json=report.json", "--keep=cluster");
        try (Tpay bench =
                Tpay.start(folder, Stream.concat(usual, Stream.of(options)).toArray(String[]::new))) {
            bench.expectExit(0);
        }
        JsonNode report = JsonMapper.shared().readTree(folder.resolve("report.json"));
        assertThat(report.path("passed").asBoolean()).isTrue();
        assertThat(report.path("audit_clean").asBoolean()).isTrue();
        return report;
    }
}
