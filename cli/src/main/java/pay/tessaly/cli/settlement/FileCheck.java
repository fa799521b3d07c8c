package pay.tessaly.cli.settlement;

import java.math.BigInteger;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.cli.local.AdminClient;
import tools.jackson.databind.JsonNode;

/** Compares a settlement file with the journal's postings to the clearing account, operation by operation. It books nothing. */
public final class FileCheck {
    private static final String CLEARING = "gateway:clearing";
    private static final Pattern OWN_REFERENCE = Pattern.compile("[0-9a-z-]+:([cxrp]):([\\w.-]+):([\\w.-]+):[0-9]+");

    /** @param line the operation's last line in the file, or 0 */
    public record Difference(
            String cause, String operation, long line, Map<String, Long> inFile, Map<String, Long> inLedger) {}

    /** What each side has for one operation, by currency. */
    private static final class Sides {
        final Map<String, Long> inFile = new TreeMap<>();
        final Map<String, Long> inLedger = new TreeMap<>();
        int rows;
        long line;
        String reference = "";
    }

    private final Map<String, Sides> byOperation = new LinkedHashMap<>();
    private final Set<String> inFlight = new HashSet<>();

    public void addRow(SettlementFile.Row row) {
        Sides sides = byOperation.computeIfAbsent(row.id(), _ -> new Sides());
        add(sides.inFile, row.currency(), row.net());
        sides.rows++;
        sides.line = row.line();
        sides.reference = row.reference();
    }

    /** Call it after the last row. An entry outside the period counts only if the file has its operation. */
    public void addEntry(JsonNode entry, Instant from, Instant to) {
        String operation = entry.path("gateway_operation").asString("");
        for (JsonNode posting : entry.path("postings")) {
            if (posting.path("account").asString().equals(CLEARING)
                    && (byOperation.containsKey(operation) || isWithin(entry, from, to))) {
                add(
                        byOperation.computeIfAbsent(operation, _ -> new Sides()).inLedger,
                        entry.path("currency").asString(),
                        posting.path("debit").asLong() - posting.path("credit").asLong());
            }
        }
    }

    /** A break's entries are posted later than their operation, so they may lie in a period that it doesn't. */
    private static boolean isWithin(JsonNode entry, Instant from, Instant to) {
        Instant posted = Instant.parse(entry.path("posted_at").asString());
        return !posted.isBefore(from) && posted.isBefore(to) && !entry.has("break");
    }

    private static void add(Map<String, Long> side, String currency, long amount) {
        side.compute(currency, (_, before) -> {
            long sum = (before == null ? 0 : before) + amount;
            return sum == 0 ? null : sum;
        });
    }

    /** Leaves out the rows whose saga is still open, since their entries are yet to come. */
    public void excuseWorkInFlight(AdminClient node) throws InterruptedException {
        for (Map.Entry<String, Sides> each : byOperation.entrySet()) {
            Matcher reference = OWN_REFERENCE.matcher(each.getValue().reference);
            if (each.getValue().inLedger.isEmpty() && reference.matches()) {
                String path = switch (reference.group(1)) {
                    case "p" -> "/v1/sellers/" + reference.group(2) + "/payouts/" + reference.group(3);
                    case "r" -> "/v1/checkouts/" + reference.group(2) + "/refunds/" + reference.group(3);
                    default -> "/v1/checkouts/" + reference.group(2);
                };
                String status = node.get(path).json().path("status").asString("");
                if (Set.of("pending", "authorized", "compensating").contains(status)) {
                    inFlight.add(each.getKey());
                }
            }
        }
        byOperation.keySet().removeAll(inFlight);
    }

    public int inFlight() {
        return inFlight.size();
    }

    public Map<String, BigInteger> fileTotals() {
        return totals(sides -> sides.inFile);
    }

    public Map<String, BigInteger> ledgerTotals() {
        return totals(sides -> sides.inLedger);
    }

    private Map<String, BigInteger> totals(Function<Sides, Map<String, Long>> side) {
        Map<String, BigInteger> totals = new TreeMap<>();
        byOperation
                .values()
                .forEach(sides -> side.apply(sides)
                        .forEach((currency, amount) ->
                                totals.merge(currency, BigInteger.valueOf(amount), BigInteger::add)));
        return totals;
    }

    public List<Difference> differences() {
        return byOperation.entrySet().stream()
                .filter(each -> !each.getValue().inFile.equals(each.getValue().inLedger))
                .map(each -> new Difference(
                        cause(each.getValue()),
                        each.getKey(),
                        each.getValue().line,
                        each.getValue().inFile,
                        each.getValue().inLedger))
                .toList();
    }

    private static String cause(Sides sides) {
        if (sides.rows == 0) {
            return "missing_at_gateway";
        }
        if (sides.inLedger.isEmpty()) {
            return "missing_in_ledger";
        }
        if (sides.rows > 1) {
            return "duplicate";
        }
        return sides.inFile.isEmpty() || sides.inFile.keySet().equals(sides.inLedger.keySet())
                ? "wrong_amount"
                : "wrong_currency";
    }
}
