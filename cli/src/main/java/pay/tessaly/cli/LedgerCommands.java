package pay.tessaly.cli;

import static pay.tessaly.cli.FinanceClient.fields;
import static pay.tessaly.cli.FinanceClient.path;
import static pay.tessaly.cli.FinanceClient.print;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "ledger", description = "Statements, the trial balance, adjustments and tax remittances.")
final class LedgerCommands {
    /** An amount of money. */
    static final class Money {
        @Option(names = "--currency", required = true, paramLabel = "CODE", description = "Such as USD.")
        private String currency;

        @Option(names = "--amount", required = true, paramLabel = "MINOR_UNITS", description = "1250 is 12.50 USD.")
        private long amount;
    }

    @Command(description = "A seller's balances in every currency.")
    void balances(@Mixin NodeAccess access, @Parameters(paramLabel = "SELLER") String seller)
            throws InterruptedException {
        print(new FinanceClient(access).call("GET", path("/v1/sellers/{}/balances", seller)));
    }

    @Command(
            description =
                    "A seller's entries with opening, running and closing balances: a line of JSON for each page.")
    void statement(
            @Mixin NodeAccess access,
            @Parameters(paramLabel = "SELLER") String seller,
            @Option(names = "--currency", required = true, paramLabel = "CODE", description = "Such as USD.")
                    String currency,
            @Option(names = "--from", paramLabel = "DATE", description = "The first UTC day, or a time.") @Nullable
                    String from,
            @Option(names = "--to", paramLabel = "DATE", description = "The last UTC day, or a time to stop before.")
                    @Nullable
                    String to,
            @Option(names = "--csv", description = "Print one CSV file instead.") boolean csv)
            throws InterruptedException {
        String path = path("/v1/sellers/{}/statement", seller);
        var parameters = fields("currency", currency, "from", from, "to", to, "format", csv ? "csv" : "json");
        if (csv) {
            new FinanceClient(access).printCsv(path, parameters);
        } else {
            new FinanceClient(access).printPages(path, parameters);
        }
    }

    @Command(description = "A checkout's entries, with those of its refunds.")
    void entries(@Mixin NodeAccess access, @Parameters(paramLabel = "CHECKOUT") String checkout)
            throws InterruptedException {
        print(new FinanceClient(access).call("GET", path("/v1/checkouts/{}/entries", checkout)));
    }

    @Command(description = "A seller's payouts, newest first: a line of JSON for each.")
    void payouts(@Mixin NodeAccess access, @Parameters(paramLabel = "SELLER") String seller)
            throws InterruptedException {
        new FinanceClient(access).printList(path("/v1/sellers/{}/payouts", seller), "payouts");
    }

    @Command(name = "trial-balance", description = "Debits and credits for each class of account.")
    void trialBalance(
            @Mixin NodeAccess access,
            @Option(names = "--as-of", paramLabel = "DATE", description = "As of this past UTC day's end.") @Nullable
                    String asOf)
            throws InterruptedException {
        print(new FinanceClient(access).get("/v1/trial-balance", fields("as_of", asOf)));
    }

    @Command(description = "Post a correcting entry. Repeating it with the same id posts nothing more.")
    void adjust(
            @Mixin NodeAccess access,
            @Parameters(paramLabel = "SELLER") String seller,
            @Parameters(paramLabel = "ID") String id,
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
        print(new FinanceClient(access)
                .put(
                        path("/v1/sellers/{}/adjustments/{}", seller, id),
                        fields(
                                "debit",
                                debit,
                                "credit",
                                credit,
                                "currency",
                                money.currency,
                                "amount",
                                money.amount,
                                "reason",
                                reason)));
    }

    @Command(name = "remit-tax", description = "Release held tax. Exits 1 if less is held.")
    int remitTax(@Mixin NodeAccess access, @Parameters(paramLabel = "ID") String id, @Mixin Money money)
            throws InterruptedException {
        JsonNode remittance = new FinanceClient(access)
                .put(path("/v1/tax-remittances/{}", id), fields("currency", money.currency, "amount", money.amount));
        print(remittance);
        return remittance.path("status").asString().equals("posted") ? 0 : 1;
    }

    @Command(description = "The tax remittances, newest first: a line of JSON for each.")
    void remittances(@Mixin NodeAccess access) throws InterruptedException {
        new FinanceClient(access).printList("/v1/tax-remittances", "remittances");
    }
}
