package pay.tessaly.cli.finance;

import static java.util.stream.Collectors.joining;
import static pay.tessaly.cli.remote.Output.OUT;
import static pay.tessaly.cli.remote.Remote.fields;
import static pay.tessaly.client.Paths.path;

import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.remote.Money;
import pay.tessaly.cli.remote.RemoteCommand;
import pay.tessaly.client.Reply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
        name = "ledger",
        description = "Statements, the journal, the trial balance, debts, adjustments and tax remittances.")
public final class LedgerCommands extends RemoteCommand {
    private static final String SELLER = "The seller's id.";
    private static final String ID = "An id that you choose.";
    private static final String AMOUNTS = "With --csv: minor, the default, or major, which has 12.50 for 1250 cents.";

    @Command(description = "A seller's entries with running balances. With --json, a line for each page.")
    void statement(
            @Parameters(paramLabel = "SELLER", description = SELLER) String seller,
            @Option(names = "--currency", required = true, paramLabel = "CODE", description = "Such as USD.")
                    String currency,
            @Option(names = "--from", paramLabel = "DATE", description = "The first UTC day, or a time.") @Nullable
                    String from,
            @Option(names = "--to", paramLabel = "DATE", description = "The last UTC day, or a time to stop before.")
                    @Nullable
                    String to,
            @Option(names = "--csv", description = "Print one CSV file instead.") boolean csv,
            @Option(names = "--amounts", paramLabel = "UNITS", description = AMOUNTS) @Nullable String amounts)
            throws InterruptedException {
        remote().pages(
                        path("/v1/sellers/{}/statement", seller),
                        fields(
                                "currency",
                                currency,
                                "from",
                                from,
                                "to",
                                to,
                                "format",
                                csv ? "csv" : "json",
                                "amounts",
                                amounts),
                        csv ? page -> OUT.print(page.text()) : this::printStatement);
    }

    private void printStatement(Reply reply) {
        if (output.isJson()) {
            OUT.println(reply.text());
            return;
        }
        JsonNode page = reply.json();
        output.list(
                page.path("entries"),
                "posted_at",
                "kind",
                "checkout",
                "refund",
                "payout",
                "payable_change",
                "balance/payable",
                "balance/pending",
                "balance/reserve",
                "balance/in_transit");
        if (page.path("next").asString("").isEmpty()) {
            OUT.printf(
                    "Payable opened at %s and closed at %s.%n",
                    page.at("/opening/payable"), page.at("/closing/payable"));
        }
    }

    @Command(
            description = "Print the journal's entries of a period, one JSON object a line.",
            footer = {"", "Example: tpay ledger export --from 2027-01-01 --to 2027-01-31 --csv >january.csv"})
    void export(
            @Option(names = "--from", paramLabel = "DATE", description = "The first UTC day, or a time.") @Nullable
                    String from,
            @Option(names = "--to", paramLabel = "DATE", description = "The last UTC day, or a time to stop before.")
                    @Nullable
                    String to,
            @Option(names = "--csv", description = "Print one CSV file instead, with a row for each posting.")
                    boolean csv,
            @Option(names = "--amounts", paramLabel = "UNITS", description = AMOUNTS) @Nullable String amounts)
            throws InterruptedException {
        Consumer<Reply> print = csv
                ? page -> OUT.print(page.text())
                : page -> OUT.print(page.json()
                        .path("entries")
                        .valueStream()
                        .map(entry -> entry + "\n")
                        .collect(joining()));
        remote().pages(
                        "/v1/journal",
                        fields("from", from, "to", to, "format", csv ? "csv" : "json", "amounts", amounts),
                        print);
    }

    @Command(
            description = "A period's sales, fees, refunds and other figures, with balances and each gateway's share.",
            footer = {"", "Example: tpay ledger summary --from 2027-01-01 --to 2027-01-31 --time-zone Asia/Tokyo"})
    void summary(
            @Option(
                            names = "--from",
                            required = true,
                            paramLabel = "DATE",
                            description = "The first day, or a quarter hour.")
                    String from,
            @Option(
                            names = "--to",
                            required = true,
                            paramLabel = "DATE",
                            description = "The last day, or a quarter hour to stop before.")
                    String to,
            @Option(names = "--time-zone", paramLabel = "NAME", description = "That of the days. Default: UTC.")
                    @Nullable
                    String zone,
            @Option(names = "--csv", description = "Print CSV instead, with a row for each figure.") boolean csv,
            @Option(names = "--amounts", paramLabel = "UNITS", description = AMOUNTS) @Nullable String amounts)
            throws InterruptedException {
        Reply reply = remote().fetch(
                        "/v1/ledger-summary",
                        fields(
                                "from",
                                from,
                                "to",
                                to,
                                "time_zone",
                                zone,
                                "format",
                                csv ? "csv" : "json",
                                "amounts",
                                amounts));
        if (csv || output.isJson()) {
            OUT.print(csv ? reply.text() : reply.text() + '\n');
        } else {
            printCurrencies(reply.json());
        }
    }

    @Command(description = "The sellers whose payable balance is below zero.")
    void debts(
            @Option(names = "--currency", paramLabel = "CODE", description = "Only those in this currency.") @Nullable
                    String currency)
            throws InterruptedException {
        printAll("/v1/debts", fields("currency", currency), "debts");
    }

    @Command(name = "trial-balance", description = "Debits and credits for each class of account.")
    void trialBalance(
            @Option(names = "--as-of", paramLabel = "DATE", description = "As of this past UTC day's end.") @Nullable
                    String asOf)
            throws InterruptedException {
        JsonNode answer = remote().get("/v1/trial-balance", fields("as_of", asOf));
        if (output.isJson()) {
            output.object(answer);
        } else {
            printCurrencies(answer);
        }
    }

    private void printCurrencies(JsonNode answer) {
        if (answer.path("currencies").isEmpty()) {
            OUT.println("Nothing is posted.");
        } else {
            answer.path("currencies").forEach(currency -> {
                output.object(currency);
                OUT.println();
            });
        }
    }

    @Command(description = "Post a correcting entry. Repeating it with the same id posts nothing more.")
    void adjust(
            @Parameters(paramLabel = "SELLER", description = SELLER) String seller,
            @Parameters(paramLabel = "ID", description = ID) String id,
            @Option(names = "--debit", required = true, paramLabel = "ACCOUNT", description = "Such as platform:fees.")
                    String debit,
            @Option(
                            names = "--credit",
                            required = true,
                            paramLabel = "ACCOUNT",
                            description = "Such as seller:s-1:payable.")
                    String credit,
            @Mixin Money money,
            @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "Kept in the entry.")
                    String reason)
            throws InterruptedException {
        Map<String, Object> body = fields("debit", debit, "credit", credit, "reason", reason);
        body.putAll(money.fields());
        output.object(remote().put(path("/v1/sellers/{}/adjustments/{}", seller, id), body));
    }

    @Command(name = "remit-tax", description = "Release held tax. Exits 1 if less is held.")
    int remitTax(@Parameters(paramLabel = "ID", description = ID) String id, @Mixin Money money)
            throws InterruptedException {
        JsonNode remittance = remote().put(path("/v1/tax-remittances/{}", id), money.fields());
        output.object(remittance);
        return remittance.path("status").asString().equals("posted") ? 0 : 1;
    }

    @Command(description = "The tax remittances, newest first.")
    void remittances() throws InterruptedException {
        printAll("/v1/tax-remittances", "remittances");
    }
}
