package pay.tessaly.cli.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
                        exchange, 200, page(exchange.getRequestURI().getQuery(), olderOperation)));
                Spool spool = new Spool(0)) {
            SettlementFile.read(file, Amounts.UNSTATED, spool::add);
            ReconcileCommand command = CommandLine.populateCommand(new ReconcileCommand(), "--from", "2027-03-01");

            assertThat(command.compare(spool, new Remote(new Connection(List.of(node.url()), "key", Retries.DEFAULT)))
                            .path("differences"))
                    .hasSize(differences);
        }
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
