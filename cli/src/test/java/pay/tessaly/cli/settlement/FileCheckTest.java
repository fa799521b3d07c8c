package pay.tessaly.cli.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class FileCheckTest {
    private final FileCheck check = new FileCheck();

    @ParameterizedTest
    @CsvSource({
        "refund, refund_paid, -5, ''",
        "chargeback, refund_paid, -5, wrong_type",
        "refund, payout_paid, -5, wrong_type",
        "payout_return, sale, 5, wrong_type",
        "captrue, sale, 5, unknown_row"
    })
    void aRowMustHaveItsOperationsType(String type, String kind, long net, String cause) {
        row(type, net);
        entry(kind, net);

        assertThat(causes()).isEqualTo(cause);
    }

    @ParameterizedTest
    @CsvSource({"chargeback, ''", "refund, wrong_type"})
    void soMustALateFacts(String type, String cause) {
        row(type, -5);
        entry("clawback_held", -5);

        check.addLateFact(json("{'gateway_operation': 'op', 'type': 'chargeback'}"));

        assertThat(causes()).isEqualTo(cause);
    }

    @Test
    void anOperationThatFailedLateStillHasItsRow() {
        row("capture", 5);
        entry("sale", 5);
        entry("capture_failed", -5);

        check.addLateFact(
                json("{'gateway_operation': 'op', 'type': 'capture_failure', 'currency': 'USD', 'amount': 5}"));

        assertThat(causes()).isEmpty();
    }

    @Test
    void anUnknownRowDiffersUntilItsBreakIsResolved() {
        row("reserve_hold", 5);
        assertThat(causes()).isEqualTo("unknown_row");

        entry("break_shortfall", -5);
        check.addBreak(json("{'gateway_operation': 'op', 'type': 'unknown', 'gateway': {}, 'direction': 'out'}"));

        assertThat(causes()).isEmpty();
    }

    private void row(String type, long net) {
        check.addRow(new SettlementFile.Row(2, "op", type, "", "USD", net));
    }

    private void entry(String kind, long net) {
        check.addEntry(json("""
                {'gateway_operation': 'op', 'kind': '%s', 'currency': 'USD', 'posted_at': '2027-01-01T00:00:00Z',
                 'postings': [{'account': 'gateway:clearing', 'debit': %d, 'credit': %d}]}
                """.formatted(kind, Math.max(net, 0), Math.max(-net, 0))), Instant.MIN, Instant.MAX);
    }

    private String causes() {
        return String.join(
                " ",
                check.differences().stream().map(FileCheck.Difference::cause).toList());
    }

    private static JsonNode json(String text) {
        return JsonMapper.shared().readTree(text.replace('\'', '"'));
    }
}
