package pay.tessaly.cli;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.settlement.FileCheck;
import pay.tessaly.cli.settlement.SettlementFile;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
        name = "reconcile",
        description = {
            "Print the gateway's and the ledger's totals, and the open breaks. Exits 0 only if the totals match and no break is open.",
            "With a settlement file, also compare that with the journal. Needs a key in TPAY_ADMIN_KEY."
        })
final class ReconcileCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final int MAX_BREAKS_SHOWN = 100;
    private static final String TOTALS = "%-8s  %18s  %18s  %18s  %14s%n";
    private static final String FILE_TOTALS = "%-8s  %18s  %18s%n";
    private static final String FILE_ROW = "%-18s  %-32s  %8s  %18s  %18s%n";

    @Mixin
    private NodeAccess access;

    @Parameters(
            arity = "0..1",
            paramLabel = "FILE",
            description = "A settlement CSV, with the columns id, type, currency and amount.")
    private @Nullable Path file;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = Time.class,
            description = "The file needn't have what was posted before this UTC date or time.")
    private Instant from = Instant.MIN;

    @Option(
            names = "--to",
            paramLabel = "TIME",
            converter = Time.class,
            description = "Nor what was posted at this time or later.")
    private Instant to = Instant.MAX;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for reconciliation to reach the present. Default: ${DEFAULT-VALUE}.")
    private int waitSeconds = 60;

    static final class Time implements CommandLine.ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                return text.contains("T")
                        ? Instant.parse(text)
                        : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
            } catch (DateTimeParseException _) {
                throw new CommandLine.TypeConversionException("write it as 2027-01-31 or 2027-01-31T18:00:00Z");
            }
        }
    }

    @Override
    public Integer call() throws InterruptedException, IOException {
        AdminClient node = access.client();
        FileCheck check = new FileCheck();
        if (file != null) {
            SettlementFile.read(file, check::addRow);
        }
        boolean clean = checkFeed(node);
        if (file != null) {
            clean &= checkFile(node, check);
        }
        System.out.println(clean ? "Reconciled." : "NOT reconciled.");
        return clean ? 0 : 1;
    }

    /** Waits until all that happened before the command began has been looked at. */
    private boolean checkFeed(AdminClient node) throws InterruptedException {
        long startNs = System.nanoTime();
        JsonNode status;
        boolean current;
        while (true) {
            long elapsedMs = Duration.ofNanos(System.nanoTime() - startNs).toMillis();
            AdminClient.Answer answer = node.get("/v1/reconciliation");
            boolean outOfTime = elapsedMs >= waitSeconds * 1000L;
            if (!answer.isOk() && (outOfTime || answer.status() == 0 || !answer.isRetriable())) {
                throw new CommandFailure(answer.detail());
            }
            status = answer.json();
            current = status.path("lag_ms").asLong(Long.MAX_VALUE) <= elapsedMs;
            if (current || outOfTime) {
                break;
            }
            Thread.sleep(POLL);
        }
        print(status);
        if (!current) {
            System.out.println("Reconciliation didn't reach the present within " + waitSeconds + " s.");
        }
        long open = status.path("open_breaks").asLong();
        if (open > 0) {
            System.out.printf(BreaksCommand.ROW, (Object[]) BreaksCommand.HEADER);
            node.require("GET", "/v1/reconciliation/breaks?limit=" + MAX_BREAKS_SHOWN, "")
                    .path("breaks")
                    .forEach(BreaksCommand::print);
        }
        if (open > MAX_BREAKS_SHOWN) {
            System.out.println("'tpay breaks list' shows the rest.");
        }
        return current && open == 0 && status.path("totals_match").asBoolean();
    }

    private static void print(JsonNode status) {
        System.out.printf(TOTALS, "CURRENCY", "GATEWAY", "LEDGER", "CLEARING NOW", "SUSPENSE");
        for (JsonNode row : status.path("currencies")) {
            System.out.printf(
                    TOTALS,
                    row.path("currency").asString(),
                    row.path("gateway"),
                    row.path("ledger"),
                    row.path("clearing"),
                    row.path("suspense"));
        }
        System.out.printf(
                "The totals %s. Operations matched: %s. In flight: %s. Open breaks: %s.%n",
                status.path("totals_match").asBoolean() ? "match" : "DIFFER",
                status.path("matched"),
                status.path("in_flight"),
                status.path("open_breaks"));
        for (JsonNode feed : status.path("feeds")) {
            if (feed.has("problem")) {
                System.out.println("The last read of a settlement feed failed: "
                        + feed.path("problem").asString());
            }
        }
    }

    private boolean checkFile(AdminClient node, FileCheck check) throws InterruptedException {
        Consumer<JsonNode> add = entry -> check.addEntry(entry, from, to);
        String journal = "/v1/journal?limit=10000";
        String next = Pages.forEach(node, journal, "", "entries", add);
        check.excuseWorkInFlight(node);
        // A saga that ended after its shard was read has its entries there by now.
        Pages.forEach(node, journal, next, "entries", entry -> check.addEntry(entry, Instant.MAX, Instant.MAX));
        Map<String, BigInteger> inFile = check.fileTotals();
        Map<String, BigInteger> inLedger = check.ledgerTotals();
        System.out.printf("%n" + FILE_TOTALS, "CURRENCY", "FILE", "LEDGER");
        Stream.concat(inFile.keySet().stream(), inLedger.keySet().stream())
                .distinct()
                .sorted()
                .forEach(currency -> System.out.printf(
                        FILE_TOTALS,
                        currency,
                        inFile.getOrDefault(currency, BigInteger.ZERO),
                        inLedger.getOrDefault(currency, BigInteger.ZERO)));
        List<FileCheck.Difference> differences = check.differences();
        System.out.printf(
                "Differences with the file: %d. Its operations in flight: %d.%n", differences.size(), check.inFlight());
        if (!differences.isEmpty()) {
            System.out.printf(FILE_ROW, "CAUSE", "OPERATION", "LINE", "FILE", "LEDGER");
        }
        for (FileCheck.Difference each : differences) {
            System.out.printf(
                    FILE_ROW,
                    each.cause(),
                    each.operation(),
                    each.line() == 0 ? "-" : each.line(),
                    amounts(each.inFile()),
                    amounts(each.inLedger()));
        }
        return differences.isEmpty();
    }

    private static String amounts(Map<String, Long> side) {
        return side.isEmpty()
                ? "-"
                : side.entrySet().stream()
                        .map(each -> each.getValue() + " " + each.getKey())
                        .collect(Collectors.joining(", "));
    }
}
