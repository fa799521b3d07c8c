package pay.tessaly.cli.settlement;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import tools.jackson.databind.JsonNode;

/** Compares a settlement file with the journal's postings to the clearing account, operation by operation. It books nothing. */
public final class FileCheck {
    private static final Pattern OWN_REFERENCE = Pattern.compile("[0-9a-z-]+:([cxrp]):([\\w.-]+):([\\w.-]*):[0-9]+");

    /** How the detail of an unknown row starts if the row's own type is a failure's. */
    private static final Pattern FAILURE_IN_DETAIL =
            Pattern.compile("(?:a |type ')((?:capture|refund|payout)_failure)[ ']");

    /** About 500 bytes each, in a heap of 512 MB. */
    private static final int MAX_IN_MEMORY = 600_000;

    /** @param line the operation's last line in the file */
    public record Difference(
            String cause,
            String operation,
            @Nullable Long line,
            @JsonProperty("file_type") String fileType,
            List<Money> file,
            @JsonProperty("ledger_type") String ledgerType,
            List<Money> ledger) {}

    /** Negative if it leaves the gateway. */
    public record Money(String currency, long amount) {}

    public record Total(String currency, BigInteger file, BigInteger ledger) {}

    /** What each side has for one operation, by currency. */
    private static final class Sides {
        final Map<String, Long> inFile = new TreeMap<>();
        final Map<String, Long> inLedger = new TreeMap<>();
        final String operation;
        int rows;

        /** Whether another gateway's operation has its id too. */
        boolean isShared;

        /** Whether the operation's own entry is in the period. */
        boolean isDue;

        /** Whether a feed dates its row in the period, so that the file must have it. */
        boolean isDatedInPeriod;

        /** Whether the period has a posting of another owner than its row's. */
        boolean hasOtherOwner;

        /** A fee's or bank transfer's postings outside the period, which may be another gateway's. */
        List<ClearingPosting> outside = List.of();

        long line;
        String owner = "";
        String postedOwner = "";
        String reference = "";
        String fileType = "";
        String ledgerType = "";

        Sides(String operation) {
            this.operation = operation;
        }

        void leaveOutFailure(String type, String currency, long net) {
            add(inLedger, currency, -net);
            // One that no saga has as succeeded has no entry that tells its type.
            ledgerType = ledgerType.isEmpty() ? type.replace("_failure", "") : ledgerType;
        }

        boolean isOthers(String postedOwner) {
            return !owner.isEmpty() && !postedOwner.isEmpty() && !owner.equals(postedOwner);
        }

        boolean mayBeOf(String rowsOwner) {
            return postedOwner.isEmpty() || rowsOwner.isEmpty() || postedOwner.equals(rowsOwner);
        }

        /** Takes none if the sides agree without, or else the one that makes them agree, or else all. */
        void takeOutside() {
            Map<String, Long> lacking = new TreeMap<>(inFile);
            inLedger.forEach((currency, net) -> add(lacking, currency, -net));
            if (!lacking.isEmpty()) {
                outside.stream()
                        .filter(each -> lacking.equals(Map.of(each.currency(), each.net())))
                        .findFirst()
                        .map(List::of)
                        .orElse(outside)
                        .forEach(each -> add(inLedger, each.currency(), each.net()));
            }
            outside = List.of();
        }

        boolean differ() {
            // A dispute and its win may share an id, and their postings then cancel out.
            return !inFile.equals(inLedger) || isRetyped() || (isDatedInPeriod && !postedOwner.isEmpty());
        }

        boolean isRetyped() {
            return rows > 0
                    && !fileType.equals(ledgerType)
                    && (!inLedger.isEmpty() || !SettlementFile.isKnown(fileType));
        }
    }

    private final Map<String, Sides> byOperation = new LinkedHashMap<>();
    private final Map<String, BigInteger> agreed = new TreeMap<>();
    /** The failures' rows that no late fact or break has agreed with. A file needn't have such rows, so they are in no total. */
    private final Map<String, List<SettlementFile.Row>> failures = new LinkedHashMap<>();

    /** The rows that a feed dates in the period and the file lacks, among the operations that are being compared. */
    private final Set<FeedRow> lacking = new HashSet<>();

    /** By operation, those whose rows are lacking and aren't dated in the period. It is made once all else is done. */
    private Map<String, List<String>> undatedKeys = Map.of();

    private int inFlight;

    public void addRow(SettlementFile.Row row) {
        if (SettlementFile.isFailure(row.type())) {
            failures.computeIfAbsent(row.id(), _ -> new ArrayList<>(1)).add(row);
            return;
        }
        Sides first = byOperation.get(row.id());
        String owner = ownerOf(row.type(), row.reference());
        if (first != null && !first.isShared) {
            first.isShared = !first.owner.equals(owner);
        }
        Sides sides = sidesOf(row.id(), owner);
        add(sides.inFile, row.currency(), row.net());
        sides.rows++;
        sides.line = row.line();
        sides.owner = owner;
        sides.reference = row.reference();
        sides.fileType = row.type();
    }

    /** A break's postings, and its row unless the file lacks that. They count for nothing else that has their id. */
    void addApart(
            String operation,
            String breakId,
            SettlementFile.@Nullable Row row,
            List<ClearingPosting> postings,
            boolean isDatedInPeriod) {
        Sides sides = new Sides(operation);
        sides.isDatedInPeriod = isDatedInPeriod;
        postings.forEach(each -> add(sides.inLedger, each.currency(), each.net()));
        if (row != null) {
            add(sides.inFile, row.currency(), row.net());
            sides.rows = 1;
            sides.line = row.line();
            sides.fileType = row.type();
            sides.ledgerType = row.type();
        }
        byOperation.put(operation + "\n\n" + breakId, sides);
    }

    static String ownerOf(String type, String reference) {
        String standIn = ClearingPosting.standIn(type);
        Matcher own = OWN_REFERENCE.matcher(reference);
        return standIn.isEmpty() && own.matches() ? own.group(2) : standIn;
    }

    /** An id is unique only at its own gateway. Where the file has one for several owners, all but the first add theirs. */
    private String keyOf(String operation, String owner) {
        Sides first = byOperation.get(operation);
        String own = operation + '\n' + owner;
        boolean isOthers = first == null ? byOperation.containsKey(own) : first.isShared && !first.owner.equals(owner);
        return isOthers ? own : operation;
    }

    /** A row that its feed dates in the period. Call it after its operation's last row in the file, and before its postings. */
    void addDue(FeedRow row) {
        Sides known = byOperation.get(keyOf(row.operation(), row.owner()));
        if (known == null || known.isOthers(row.owner())) {
            lacking.add(row);
        }
    }

    /** Call it after its operation's last row. */
    public void addPosting(ClearingPosting posting) {
        Sides known = byOperation.get(keyOf(posting.operation(), posting.owner()));
        boolean isLacking = lacking.contains(new FeedRow(posting.operation(), posting.owner()));
        boolean isDue = posting.due() || isLacking;
        if (!isDue && (known == null || known.isOthers(posting.owner()))) {
            return;
        }
        Sides sides = sidesOf(posting.operation(), posting.owner());
        sides.isDatedInPeriod |= isLacking;
        sides.postedOwner = posting.owner();
        if (!isDue && posting.isStandalone()) {
            sides.outside =
                    Stream.concat(sides.outside.stream(), Stream.of(posting)).toList();
        } else {
            sides.hasOtherOwner |= sides.isOthers(posting.owner());
            sides.isDue |= isDue && !posting.type().isEmpty();
            sides.ledgerType = posting.type().isEmpty() ? sides.ledgerType : posting.type();
            add(sides.inLedger, posting.currency(), posting.net());
        }
    }

    private Sides sidesOf(String operation, String owner) {
        if (byOperation.size() > MAX_IN_MEMORY) {
            throw new CommandFailure("the file and the journal differ in too many operations to list; check that it is "
                    + "this cluster's file, and give its period with --from and --before");
        }
        return byOperation.computeIfAbsent(keyOf(operation, owner), _ -> new Sides(operation));
    }

    /** Keeps only their totals. Call it when each operation so far has all its rows, and its postings up to now. */
    void forgetThoseThatAgree() {
        lacking.clear();
        for (Iterator<Sides> each = byOperation.values().iterator(); each.hasNext(); ) {
            Sides sides = each.next();
            if (!sides.inFile.isEmpty() && !sides.differ()) {
                sides.inFile.forEach(
                        (currency, net) -> agreed.merge(currency, BigInteger.valueOf(net), BigInteger::add));
                each.remove();
            }
        }
    }

    /** Call it after the journal is read. An operation that failed late keeps its row, so its failure is left out. */
    public void addLateFact(JsonNode fact) {
        String operation = fact.path("gateway_operation").asString();
        String owner = ClearingPosting.ownerIn(fact);
        String key = keyOf(operation, owner);
        Sides known = byOperation.get(key);
        Sides sides = known != null && known.isOthers(owner) && !known.hasOtherOwner ? null : known;
        String type = fact.path("type").asString();
        if (SettlementFile.isFailure(type)) {
            long net = takeFailuresRow(operation, type, fact);
            if (sides != null && sides.rows == 0 && !sides.isDue) {
                // The period has only what its failure has posted, or a part of that.
                byOperation.remove(key);
            } else if (sides != null) {
                sides.leaveOutFailure(type, fact.path("currency").asString(), net);
            }
        } else if (sides != null) {
            sides.ledgerType = type;
            sides.takeOutside();
        }
    }

    /** One booking explains one row. Returns the failure's net. */
    private long takeFailuresRow(String operation, String type, JsonNode money) {
        String currency = money.path("currency").asString();
        long net = money.path("amount").asLong() * (type.equals("capture_failure") ? -1 : 1);
        failures.computeIfPresent(operation, (_, rows) -> {
            rows.stream()
                    .filter(row -> row.type().equals(type) && row.currency().equals(currency) && row.net() == net)
                    .findFirst()
                    .ifPresent(rows::remove);
            return rows.isEmpty() ? null : rows;
        });
        return net;
    }

    /** Whether something isn't accounted for. A break's entries don't show the type of its row. */
    public boolean needsBreaks() {
        return !failures.isEmpty() || byOperation.values().stream().anyMatch(Sides::differ);
    }

    public void addBreak(JsonNode found) {
        String operation = found.path("gateway_operation").asString();
        Sides sides = byOperation.get(keyOf(operation, ClearingPosting.ownerIn(found)));
        String failure = failureIn(found);
        if (!failure.isEmpty()) {
            takeFailuresRow(operation, failure, found.path("gateway"));
            if (sides != null) {
                found.path("surplus")
                        .forEach(posted -> sides.leaveOutFailure(
                                failure,
                                posted.path("currency").asString(),
                                posted.path("amount").asLong()));
            }
            return;
        }
        if (sides != null
                && found.has("gateway")
                && !found.has("direction")
                && sides.isRetyped()
                && (sides.ledgerType.isEmpty() || found.path("cause").asString().equals("wrong_type"))) {
            sides.ledgerType = found.path("type").asString();
        }
    }

    /** The type of a break's row if that is a failure's, even though the feed didn't understand the row. Otherwise it is empty. */
    static String failureNamedBy(JsonNode found) {
        String type = found.path("type").asString();
        Matcher detail = FAILURE_IN_DETAIL.matcher(found.path("detail").asString(""));
        return SettlementFile.isFailure(type) ? type : detail.lookingAt() ? detail.group(1) : "";
    }

    /** The type of the failure whose row the break is, or empty. An unknown row counts once it is resolved. */
    private static String failureIn(JsonNode found) {
        boolean counts = found.has("direction")
                || (SettlementFile.isFailure(found.path("type").asString()) && !isExcess(found));
        return counts ? failureNamedBy(found) : "";
    }

    /** An excess is part of its late fact, and has no reference. */
    static boolean isExcess(JsonNode found) {
        return (found.has("seller") || found.has("platform")) && !found.has("reference");
    }

    private static void add(Map<String, Long> side, String currency, long amount) {
        side.compute(currency, (_, earlier) -> {
            long sum = (earlier == null ? 0 : earlier) + amount;
            return sum == 0 ? null : sum;
        });
    }

    /** By the key of each operation that the journal lacks, the API's path of the saga that its reference names. */
    public Map<String, String> unpostedSagas() {
        Map<String, String> paths = new LinkedHashMap<>();
        byOperation.forEach((key, sides) -> {
            Matcher reference = OWN_REFERENCE.matcher(sides.reference);
            if (sides.inLedger.isEmpty() && sides.ledgerType.isEmpty() && reference.matches()) {
                paths.put(
                        key,
                        reference.replaceFirst(
                                switch (reference.group(1)) {
                                    case "p" -> "/v1/sellers/$2/payouts/$3";
                                    case "r" -> "/v1/checkouts/$2/refunds/$3";
                                    default -> "/v1/checkouts/$2";
                                }));
            }
        });
        return paths;
    }

    /** Leaves out an operation whose saga is still open, since its entries are yet to come. */
    public void excuse(String key) {
        failures.remove(requireNonNull(byOperation.remove(key)).operation);
        inFlight++;
    }

    /** Whether the file lacks a row for something that was posted in the period, and that no feed dates in it. */
    public boolean lacksUndatedRows() {
        undatedKeys = byOperation.entrySet().stream()
                .filter(each -> each.getValue().rows == 0
                        && !each.getValue().isDatedInPeriod
                        && each.getValue().differ())
                .collect(groupingBy(each -> each.getValue().operation, mapping(Map.Entry::getKey, toList())));
        return !undatedKeys.isEmpty();
    }

    /** Leaves one of those out if this is its row, which its feed dates outside the period. */
    public void leaveToAnotherPeriod(FeedRow row) {
        for (String key : undatedKeys.getOrDefault(row.operation(), List.of())) {
            byOperation.computeIfPresent(key, (_, sides) -> sides.mayBeOf(row.owner()) ? null : sides);
        }
    }

    public int inFlight() {
        return inFlight;
    }

    public List<Total> totals() {
        Map<String, Total> totals = new TreeMap<>();
        agreed.forEach((currency, net) -> totals.put(currency, new Total(currency, net, net)));
        BinaryOperator<Total> sum =
                (one, other) -> new Total(one.currency, one.file.add(other.file), one.ledger.add(other.ledger));
        for (Sides sides : byOperation.values()) {
            sides.inFile.forEach((currency, amount) ->
                    totals.merge(currency, new Total(currency, BigInteger.valueOf(amount), BigInteger.ZERO), sum));
            sides.inLedger.forEach((currency, amount) ->
                    totals.merge(currency, new Total(currency, BigInteger.ZERO, BigInteger.valueOf(amount)), sum));
        }
        return List.copyOf(totals.values());
    }

    public List<Difference> differences() {
        List<Difference> found = new ArrayList<>();
        byOperation.values().forEach(sides -> {
            if (sides.differ()) {
                found.add(new Difference(
                        cause(sides),
                        sides.operation,
                        sides.rows == 0 ? null : sides.line,
                        sides.fileType,
                        money(sides.inFile),
                        sides.ledgerType,
                        money(sides.inLedger)));
            }
        });
        failures.values().stream()
                .flatMap(List::stream)
                .forEach(row -> found.add(new Difference(
                        "missing_in_ledger",
                        row.id(),
                        row.line(),
                        row.type(),
                        List.of(new Money(row.currency(), row.net())),
                        "",
                        List.of())));
        found.sort(Comparator.comparing(Difference::line, Comparator.nullsLast(Comparator.naturalOrder())));
        return found;
    }

    private static List<Money> money(Map<String, Long> side) {
        return side.entrySet().stream()
                .map(each -> new Money(each.getKey(), each.getValue()))
                .toList();
    }

    private static String cause(Sides sides) {
        if (sides.rows == 0) {
            return "missing_at_gateway";
        }
        if (sides.isRetyped() && sides.rows == 1) {
            return SettlementFile.isKnown(sides.fileType) ? "wrong_type" : "unknown_row";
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
