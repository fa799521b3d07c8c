package pay.tessaly.cli.finance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cli.StubNode;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.settlement.Amounts;
import pay.tessaly.cli.settlement.SettlementFile;
import pay.tessaly.cli.settlement.Spool;
import pay.tessaly.client.Connection;
import pay.tessaly.client.Retries;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

class ReconcileCommandTest {
    private static final String SALE = """
            {"kind": "sale", "gateway_operation": "%s", "posted_at": "%sT12:00:00Z", "currency": "USD",
             "postings": [{"account": "gateway:clearing", "debit": 100, "credit": 0}]}""";

    /** March has the row's posting, and January one more. */
    @ParameterizedTest
    @CsvSource({"op_1, 1", "op_other, 0"})
    void aMuchOlderSecondPostingIsADifference(String olderOperation, int differences, @TempDir Path folder)
            throws IOException, InterruptedException {
        Path file = Files.writeString(folder.resolve("march.csv"), "id,type,currency,amount\nop_1,capture,USD,100\n");
        try (StubNode node = new StubNode(exchange -> StubNode.answer(
                        exchange,
                        200,
                        page(String.valueOf(exchange.getRequestURI().getQuery()), olderOperation)));
                Spool spool = new Spool(0)) {
            SettlementFile.read(file, Amounts.UNSTATED, spool::add);
            ReconcileCommand command = CommandLine.populateCommand(new ReconcileCommand(), "--from", "2027-03-01");

            assertThat(command.compare(spool, new Remote(new Connection(List.of(node.url()), "key", Retries.DEFAULT)))
                            .path("differences"))
                    .hasSize(differences);
        }
    }

    @ParameterizedTest
    @CsvSource({"capturing, 0", "captured, 1", "pending, 1"})
    void aWaitingCheckoutExcusesARowOnlyWhileALegIsBeingCaptured(String leg, int differences)
            throws IOException, InterruptedException {
        try (StubNode node = new StubNode(exchange -> StubNode.answer(exchange, 200, """
                {"more": false, "status": "authorized", "hold_expires_at": "2027-03-01T00:00:00Z", "legs": [{"status": "%s"}]}""".formatted(leg)));
                Spool spool = new Spool(0)) {
            spool.add(new SettlementFile.Row(2, "op", "capture", "t:c:order:s:1", "USD", 100));

            assertThat(new ReconcileCommand()
                            .compare(spool, new Remote(new Connection(List.of(node.url()), "key", Retries.DEFAULT)))
                            .path("differences"))
                    .hasSize(differences);
        }
    }

    @ParameterizedTest
    @CsvSource({"a, 0", "b, 1"})
    void aFeeFromBefore05IsDueOnlyInItsOwnGatewaysFile(String gateway, int differences)
            throws IOException, InterruptedException {
        assertThat(differencesBesideOldFee(gateway, "\"gateway\": \"b\",")).hasSize(differences);
    }

    @Test
    void oneFrom03IsNeitherCalledMissingNorPassedOver() {
        assertThatThrownBy(() -> differencesBesideOldFee("a", "")).hasMessageContaining("without --gateway");
    }

    private static JsonNode differencesBesideOldFee(String gateway, String inFact)
            throws IOException, InterruptedException {
        String entry = SALE.replace("sale", "gateway_fee").formatted("op", "2027-03-10");
        try (StubNode node = new StubNode(exchange -> {
                    List<String> query = List.of(
                            String.valueOf(exchange.getRequestURI().getQuery()).split("&", -1));
                    StubNode.answer(exchange, 200, """
                            {"feeds": [{"gateway": "a"}, {"gateway": "b"}], "entries": [%s], "next": "end", "more": false, "late_facts": [
                             {"type": "fee", %s "gateway_operation": "op", "currency": "USD", "amount": 100}]}""".formatted(
                                    query.contains("part=0") && !query.contains("after=end") ? entry : "", inFact));
                });
                Spool spool = new Spool(0)) {
            return CommandLine.populateCommand(new ReconcileCommand(), "--gateway", gateway)
                    .compare(spool, new Remote(new Connection(List.of(node.url()), "key", Retries.DEFAULT)))
                    .path("differences");
        }
    }

    /** The row's break was resolved in April. */
    @ParameterizedTest
    @CsvSource({
        "unknown_row, unknown, odd, 2027-03-10, 1",
        "unknown_row, unknown, odd, 2027-02-10, 0",
        "unknown_row, unknown, odd, 2027-04-01, 0",
        "unknown_row, unknown, a capture_failure without its reference, 2027-03-10, 0",
        "missing_in_ledger, refund, '', 2027-03-10, 1",
        "missing_in_ledger, capture_failure, '', 2027-03-10, 0"
    })
    void aFileMustHaveTheRowsThatBecameBreaksInItsPeriod(
            String cause, String type, String detail, String foundOn, int differences)
            throws IOException, InterruptedException {
        String entry = """
                {"kind": "break_shortfall", "gateway_operation": "op", "posted_at": "2027-04-02T12:00:00Z", "currency": "USD",
                 "break": "b1-1", "cause": "%s", "postings": [{"account": "gateway:clearing", "debit": 0, "credit": 100}]}""".formatted(cause);
        String found =
                """
                {"id": "b1-1", "cause": "%s", "type": "%s", "detail": "%s", "found_at": "%sT12:00:00Z", "gateway_operation": "op", %s
                 "gateway": {"currency": "USD", "amount": 100}}""".formatted(cause, type, detail, foundOn, type.equals("unknown") ? "\"direction\": \"out\"," : "");
        try (StubNode node = new StubNode(exchange -> {
                    String query = String.valueOf(exchange.getRequestURI().getQuery());
                    boolean hasEntry = List.of(query.split("&", -1)).contains("part=0")
                            && !query.contains("to=")
                            && !query.contains("after=end");
                    StubNode.answer(exchange, 200, """
                            {"entries": [%s], "breaks": [%s], "next": "end", "more": false}""".formatted(hasEntry ? entry : "", found));
                });
                Spool spool = new Spool(0)) {
            ReconcileCommand command = CommandLine.populateCommand(
                    new ReconcileCommand(), "--from", "2027-03-01", "--before", "2027-04-01");

            assertThat(command.compare(spool, new Remote(new Connection(List.of(node.url()), "key", Retries.DEFAULT)))
                            .path("differences"))
                    .hasSize(differences);
        }
    }

    /** The file of March is empty. Without a row in the feed, or a lasting date for it, the ledger's date counts. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # the entry, its day, the row's day, the differences
            sale,            2027-03-01, 2027-02-28, 0
            sale,            2027-03-20, 2027-01-05, 0
            sale,            2027-03-31, 2027-04-01, 0
            sale,            2027-04-01, 2027-03-31, 1
            sale,            2027-01-05, 2027-03-01, 1
            sale,            2027-03-01, 2027-03-01, 1
            sale,            2027-03-01, none,       1
            sale,            2027-03-01, changing,   1
            gateway_fee,     2027-03-01, 2027-02-28, 0
            gateway_fee,     2027-04-01, 2027-03-31, 1
            break_shortfall, 2027-03-01, 2027-02-28, 0
            break_shortfall, 2027-04-01, 2027-03-31, 1
            break_shortfall, 2027-03-01, 2027-03-01, 1
            """)
    void thePeriodIsCutByTheFeedsDates(String kind, String postedOn, String rowsDay, int differences)
            throws IOException, InterruptedException {
        boolean isBreak = kind.startsWith("break");
        String owner = isBreak ? "\"break\": \"b1-1\", " : kind.equals("sale") ? "\"checkout\": \"order\", " : "";
        String entry =
                SALE.replace("\"kind\": \"sale", owner + "\"kind\": \"" + kind).formatted("op", postedOn);
        String found = !isBreak ? "" : """
                {"id": "b1-1", "cause": "missing_in_ledger", "type": "capture", "found_at": "%sT12:00:00Z", "gateway_operation": "op",
                 "gateway": {"currency": "USD", "amount": 100}}""".formatted(postedOn);
        AtomicInteger year = new AtomicInteger(2030);
        try (StubNode node = new StubNode(exchange -> {
                    List<String> query = List.of(
                            String.valueOf(exchange.getRequestURI().getQuery()).split("&", -1));
                    boolean isEarlyPart = query.stream().anyMatch(each -> each.startsWith("to="));
                    boolean hasEntry = query.contains("part=0")
                            && !query.contains("after=end")
                            && isEarlyPart == postedOn.startsWith("2027-01");
                    String row = """
                            {"id": "op", "type": "%s", "reference": "t:c:order:s:1", "created_at": "%sT12:00:00Z"}""".formatted(
                                    kind.equals("gateway_fee") ? "fee" : "capture",
                                    rowsDay.replace("changing", year.incrementAndGet() + "-01-01"));
                    StubNode.answer(exchange, 200, """
                            {"feeds": [{"gateway": "a"}], "rows": [%s], "entries": [%s], "breaks": [%s], "next": "end", "more": false}""".formatted(
                                    rowsDay.equals("none") ? "" : row, hasEntry ? entry : "", found));
                });
                Spool spool = new Spool(0)) {
            ReconcileCommand command = CommandLine.populateCommand(
                    new ReconcileCommand(), "--from", "2027-03-01", "--before", "2027-04-01");

            assertThat(command.compare(spool, new Remote(new Connection(List.of(node.url()), "key", Retries.DEFAULT)))
                            .path("differences")
                            .findValuesAsString("cause"))
                    .isEqualTo(Collections.nCopies(differences, "missing_at_gateway"));
        }
    }

    @ParameterizedTest
    @CsvSource({"2027-03-01", "2027-02-28"})
    void anEmptyPeriodIsBadUsage(String before) {
        assertThat(new CommandLine(new ReconcileCommand())
                        .execute("no.csv", "--from", "2027-03-01", "--before", before))
                .isEqualTo(2);
    }

    private static String page(String query, String olderOperation) {
        List<String> parameters = List.of(query.split("&", -1));
        String entry = query.contains("to=")
                ? SALE.formatted(olderOperation, "2027-01-10")
                : SALE.formatted("op_1", "2027-03-10");
        boolean hasEntry = parameters.contains("part=0") && !parameters.contains("after=end");
        return "{\"entries\": [%s], \"next\": \"end\", \"more\": false}".formatted(hasEntry ? entry : "");
    }
}
