package pay.tessaly.load.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.load.Workloads;

class WorkloadTest {
    @Test
    void knowsEveryFieldOfTheBundledWorkloads() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("../../workloads"))) {
            assertThat(files.filter(file -> file.toString().endsWith(".json")))
                    .isNotEmpty()
                    .allSatisfy(file ->
                            assertThat(Workload.read(file).unknownFields()).isEmpty());
        }
    }

    @Test
    void readsAByteOrderMarkAndWindowsLineEnds() {
        byte[] file = ("\uFEFF" + Workloads.SMALL.replace("\n", "\r\n")).getBytes(UTF_8);
        assertThat(Workload.parse(file)).isEqualTo(Workloads.with(""));
    }

    @Test
    void listsUnknownFieldsAtAnyDepth() {
        Workload workload = Workloads.with("""
                "moon": 1, "gateway": [{"at_s": 0, "fog": 1, "latency_ms": {"p50": 1, "p99": 2, "p999": 3}}],
                "pass": {"windows": [{"from_s": 0, "to_s": 1, "max_tears": 0}]}""");
        assertThat(workload.unknownFields())
                .containsExactlyInAnyOrder(
                        "moon", "gateway[0].fog", "gateway[0].latency_ms.p999", "pass.windows[0].max_tears");
        assertThat(workload.gateway().getFirst().latencyMs().p99()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "duration_s": "10"                                          | duration_s must be a number
            "duration_s": null                                          | duration_s is missing
            "seed": 1.5                                                 | seed must be a whole number
            "arrival": []                                               | arrival needs at least one
            "arrival": [{"at_s": 5, "rate": 1}, {"at_s": 1, "rate": 1}] | arrival[1].at_s is earlier
            "arrival": [{"at_s": 0, "rate": -1}]                        | arrival[0].rate must be
            "cart_sizes": {"51": 1}                                     | cart_sizes.51 is not a cart size
            "cart_sizes": {"1": 0.5}                                    | cart_sizes must hold probabilities
            "currencies": {"dollars": 1}                                | currencies.dollars is not
            "sellers": {"count": 3}                                     | sellers.count is too few
            "client": []                                                | client must be a JSON object
            "gateway": [{"at_s": 0, "late": 2}]                         | gateway[0]: late must be
            "node_faults": [{"at_s": 1, "kind": "melt"}]                | node_faults[0].kind must be one of
            "pass": {"windows": [{"from_s": 2, "to_s": 2}]}             | pass.windows[0].to_s must be later
            """)
    void namesTheBadField(String fields, String message) {
        assertThatThrownBy(() -> Workloads.with(fields))
                .isInstanceOf(InvalidWorkloadException.class)
                .hasMessageContaining(message);
    }

    @Test
    void saysWhereTheJsonBreaks() {
        assertThatThrownBy(() -> Workload.parse("{\n\"seed\": }".getBytes(UTF_8)))
                .hasMessageContaining("not valid JSON at line 2");
    }
}
