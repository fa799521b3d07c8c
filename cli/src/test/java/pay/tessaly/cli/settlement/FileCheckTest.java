package pay.tessaly.cli.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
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

    @ParameterizedTest
    @CsvSource({"5, ''", "4, missing_in_ledger"})
    void aFailuresRowMustAgreeWithItsLateFact(long amount, String cause) {
        row("capture", 5);
        row("capture_failure", -amount);
        check.addLateFact(
                json("{'gateway_operation': 'op', 'type': 'capture_failure', 'currency': 'USD', 'amount': 5}"));

        assertThat(causes()).isEqualTo(cause);
    }

    @ParameterizedTest
    @CsvSource({
        "over_refunded, 2026-12-01T00:00:00Z, missing_at_gateway",
        "missing_in_ledger, 2026-12-01T00:00:00Z, ''",
        "missing_in_ledger, -1000000000-01-01T00:00:00Z, missing_at_gateway"
    })
    void aFileMustHaveWhatOnlyABreakHasPosted(String ofBreak, Instant from, String cause) {
        JsonNode entry = json("""
                {'gateway_operation': 'op', 'kind': 'break_shortfall', 'break': 'b1-1', 'cause': '%s', 'currency': 'USD',
                 'posted_at': '2027-01-01T00:00:00Z', 'postings': [{'account': 'gateway:clearing', 'debit': 0, 'credit': 5}]}
                """.formatted(ofBreak));
        ClearingPosting.forEachIn(entry, from, Instant.MAX, check::addPosting);

        assertThat(causes()).isEqualTo(cause);
    }

    @Test
    void aCaptureThatFailedBeforeThePeriodIsNotMissed() {
        entry("capture_failed", -2);
        entry("clawback_released", 2);
        check.addLateFact(
                json("{'gateway_operation': 'op', 'type': 'capture_failure', 'currency': 'USD', 'amount': 5}"));

        assertThat(causes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aFailureThatIsABreakIsLeftOutToo(boolean hasRow) {
        row("refund", -5);
        if (hasRow) {
            row("refund_failure", 5);
        }
        entry("break_shortfall", -5);
        entry("break_surplus", 5);

        check.addBreak(
                json("{'gateway_operation': 'op', 'type': 'refund', 'cause': 'missing_in_ledger', 'gateway': {}}"));
        check.addBreak(json("""
                {'gateway_operation': 'op', 'type': 'refund_failure', 'cause': 'duplicate',
                 'gateway': {'currency': 'USD', 'amount': 5}, 'surplus': [{'currency': 'USD', 'amount': 5}]}
                """));

        assertThat(causes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aSaleThatItsFailureHasUndoneIsNotInFlight(boolean isPosted) {
        check.addRow(new SettlementFile.Row(2, "op", "capture", "t:c:c:s:1", "USD", 4));
        if (isPosted) {
            entry("sale", 5);
            entry("capture_failed", -5);
        }

        assertThat(check.unpostedSagas()).hasSize(isPosted ? 0 : 1);
    }

    @Test
    void aFailureExplainsOnlyOneRow() {
        row("capture", 5);
        row("capture_failure", -5);
        row("capture_failure", -5);
        check.addLateFact(
                json("{'gateway_operation': 'op', 'type': 'capture_failure', 'currency': 'USD', 'amount': 5}"));

        assertThat(causes()).isEqualTo("missing_in_ledger");
    }

    @Test
    void aPlatformLegsExcessIsPartOfItsFailure() {
        row("capture", 5);
        entry("sale", 5);
        entry("capture_failed", -1);
        entry("break_shortfall", -4);
        check.addLateFact(
                json("{'gateway_operation': 'op', 'type': 'capture_failure', 'currency': 'USD', 'amount': 5}"));
        check.addBreak(json("""
                {'gateway_operation': 'op', 'type': 'capture_failure', 'cause': 'over_refunded', 'platform': 'shipping',
                 'gateway': {'currency': 'USD', 'amount': 4}, 'surplus': [{'currency': 'USD', 'amount': -4}]}
                """));

        assertThat(causes()).isEmpty();
    }

    @Test
    void aPayoutsExcessIsPartOfItsFailure() {
        row("payout", -5);
        entry("payout_paid", -5);
        entry("payout_returned", 3);
        entry("break_surplus", 2);

        check.addLateFact(
                json("{'gateway_operation': 'op', 'type': 'payout_failure', 'currency': 'USD', 'amount': 5}"));
        check.addBreak(json("""
                {'gateway_operation': 'op', 'type': 'payout_failure', 'cause': 'duplicate', 'seller': 's',
                 'gateway': {'currency': 'USD', 'amount': 2}, 'surplus': [{'currency': 'USD', 'amount': 2}]}
                """));

        assertThat(causes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, ''", "1, wrong_amount wrong_amount"})
    void twoGatewaysOperationsWithOneIdAreComparedApart(long error, String causes) {
        check.addRow(new SettlementFile.Row(2, "op", "capture", "t:c:one:s:1", "USD", 9 + error));
        check.addRow(new SettlementFile.Row(3, "op", "refund", "t:r:two:r:1", "USD", -5 - error));
        entry("refund_paid", -5, "two");
        entry("sale", 9, "one");

        assertThat(causes()).isEqualTo(causes);
    }

    @ParameterizedTest
    @CsvSource({"fee, gateway_fee", "bank_transfer, transfer_to_bank"})
    void aFeeMayHaveTheIdOfAnotherGatewaysRow(String type, String kind) {
        row("fee", -7);
        row(type, -5);
        standalone(kind, -5, true);
        standalone("gateway_fee", -7, true);
        check.addLateFact(json("{'gateway_operation': 'op', 'type': '" + type + "'}"));
        check.addLateFact(json("{'gateway_operation': 'op', 'type': 'fee'}"));

        assertThat(causes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"-7, true, ''", "-7, false, ''", "-8, true, wrong_amount", "-8, false, wrong_amount"})
    void alsoOfOneOutsideThePeriod(long net, boolean isInPeriod, String cause) {
        row("fee", net);
        standalone("gateway_fee", -5, false);
        standalone("transfer_to_bank", -3, false);
        standalone("gateway_fee", -7, isInPeriod);
        check.addPosting(new ClearingPosting("op", "c", "capture", "USD", 9, false));
        check.addLateFact(json("{'gateway_operation': 'op', 'type': 'fee'}"));
        check.addLateFact(json("{'gateway_operation': 'op', 'type': 'bank_transfer'}"));

        assertThat(causes()).isEqualTo(cause);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true"})
    void aFileMayHaveOnlyOneOfAnOperationAndItsResolvedFailure(boolean hasCapture, boolean hasFailure) {
        if (hasCapture) {
            row("capture", 5);
            entry("sale", 5);
            entry("break_shortfall", -5);
        }
        if (hasFailure) {
            row("capture_failure", -5);
        }

        check.addBreak(json("""
                {'gateway_operation': 'op', 'type': 'unknown', 'detail': 'a capture_failure without its reference', 'direction': 'out',
                 'gateway': {'currency': 'USD', 'amount': 5}, 'surplus': [{'currency': 'USD', 'amount': -5}]}
                """));

        assertThat(causes()).isEmpty();
    }

    @Test
    void moreOperationsThanFitInMemoryAreComparedOnDisk() throws IOException {
        int operations = 700_000;
        try (Spool spool = new Spool(100L * operations)) {
            for (int each = 0; each < operations; each++) {
                spool.add(new SettlementFile.Row(each, "op" + each, "capture", "", "USD", each == 9 ? 4 : 5));
            }
            for (int each = operations; each > 0; each--) {
                spool.add(new ClearingPosting("op" + each, "", "capture", "USD", 5, true));
            }
            spool.drainInto(check, new RowBreaks(Instant.MIN, Instant.MAX, spool::mayBeInFile), _ -> {});
        }
        assertThat(causes()).isEqualTo("missing_in_ledger wrong_amount missing_at_gateway");
        assertThat(check.totals())
                .containsExactly(new FileCheck.Total(
                        "USD", BigInteger.valueOf(5L * operations - 1), BigInteger.valueOf(5L * operations)));
    }

    private void row(String type, long net) {
        check.addRow(new SettlementFile.Row(2, "op", type, "", "USD", net));
    }

    private void entry(String kind, long net) {
        entry(kind, net, "c");
    }

    private void standalone(String kind, long net, boolean isInPeriod) {
        entry(kind, net, "", isInPeriod ? Instant.MIN : Instant.MAX);
    }

    private void entry(String kind, long net, String checkout) {
        entry(kind, net, checkout, Instant.MIN);
    }

    private void entry(String kind, long net, String checkout, Instant from) {
        ClearingPosting.forEachIn(
                json("""
                {'gateway_operation': 'op', 'kind': '%s', 'checkout': '%s', 'currency': 'USD', 'posted_at': '2027-01-01T00:00:00Z',
                 'postings': [{'account': 'gateway:clearing', 'debit': %d, 'credit': %d}]}
                """.formatted(kind, checkout, Math.max(net, 0), Math.max(-net, 0))),
                from,
                Instant.MAX,
                check::addPosting);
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
