package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Whole runs against real processes. A failed test leaves its logs and data behind. */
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
    void auditIsCleanAfterAKillAPauseAndAWipedDisk() throws Exception {
        JsonNode report = bench("faults-short");

        assertThat(report.path("node_events").findValuesAsString("action"))
                .containsExactly(
                        "is killed", "is back", "is frozen", "is back", "is killed and loses its disk", "is back");
    }

    private JsonNode bench(String workload) throws IOException, InterruptedException {
        try (Tpay bench = Tpay.start(
                folder, "bench", Tpay.workload(workload), "--base=100", "--json=report.json", "--keep=cluster")) {
            bench.expectExit(0);
        }
        JsonNode report = JsonMapper.shared().readTree(folder.resolve("report.json"));
        assertThat(report.path("passed").asBoolean()).isTrue();
        assertThat(report.path("audit_clean").asBoolean()).isTrue();
        return report;
    }
}
