package pay.tessaly.load.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.load.history.Findings;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.plan.Part;
import pay.tessaly.load.report.Report.Verdict;

class ReportTest {
    private final Findings findings = new Findings();

    private Report report(Limit... limits) {
        return new Report(
                "test",
                100,
                1,
                Part.WHOLE,
                Map.of(Figure.OVERHEAD_P99_MS, Double.NaN),
                List.of(),
                List.of(),
                List.of(limits),
                findings);
    }

    @ParameterizedTest
    @CsvSource({
        "min_completed_x, 1, PASS", "min_completed_x, 0.99, FAIL", "min_completed_x, NaN, FAIL",
        "max_read_p99_ms, 1, PASS", "max_read_p99_ms, Infinity, FAIL", "max_read_p99_ms, NaN, FAIL"
    })
    void judgesALimitOfOne(String field, double value, Verdict verdict) {
        assertThat(report(new Limit(field, "", 1, value)).verdict()).isEqualTo(verdict);
    }

    @Test
    void readsThatWereNeverAnsweredAreExplained() {
        var printed = new ByteArrayOutputStream();
        Map<Figure, Double> figures = Map.of(Figure.READ_P99_MS, Double.POSITIVE_INFINITY);
        new Report("test", 100, 1, Part.WHOLE, figures, List.of(), List.of(), List.of(), findings)
                .print(new PrintStream(printed, true, UTF_8));
        assertThat(printed.toString(UTF_8)).contains("never", "Over one read in a hundred failed");
    }

    @Test
    void aGapIsNeverAPassAndNeverHidesAFailure() {
        findings.gap("a fault was not played");
        assertThat(report().verdict()).isEqualTo(Verdict.PARTIAL);
        assertThat(report().toJson().get("passed").booleanValue()).isFalse();
        findings.broken(Promise.ONCE, "captured twice");
        assertThat(report().verdict()).isEqualTo(Verdict.FAIL);
        assertThat(report().toJson().at("/broken_promises/once/examples/0").stringValue())
                .isEqualTo("captured twice");
        assertThat(report().toJson().get("overhead_p99_ms").isNull()).isTrue();
    }
}
