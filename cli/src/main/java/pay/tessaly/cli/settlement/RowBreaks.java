package pay.tessaly.cli.settlement;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.settlement.SettlementFile.Row;
import tools.jackson.databind.JsonNode;

/**
 * The breaks that each stand for one row which the books lacked. Such a row may share its id with an operation and with
 * other breaks, of any period. So each break is paired with one row of the file, and is compared with that alone.
 */
public final class RowBreaks {
    private static final Set<String> CAUSES = Set.of("unknown_row", "missing_in_ledger", "duplicate");
    private static final Pattern TYPE_IN_DETAIL = Pattern.compile("type '([^']*)'");

    /** About 1,200 bytes each, with their rows and postings, in a heap of 512 MB. */
    static final int MAX_IN_MEMORY = 250_000;

    /**
     * @param types those that its row may have
     * @param direction of an unknown row's money, otherwise empty
     * @param due whether it was found in the period, so that the file must have its row
     */
    private record Found(
            String id,
            List<String> types,
            String currency,
            long amount,
            String direction,
            boolean due,
            List<ClearingPosting> postings) {
        boolean hasAmountOf(Row row) {
            return row.currency().equals(currency) && Math.abs(row.net()) == amount;
        }

        /** The feed doesn't understand a row of a known type either, if it has the wrong sign, as a fee that came back has. */
        boolean fits(Row row) {
            return SettlementFile.isKnown(row.type())
                    ? types.contains(row.type()) && hasAmountOf(row)
                    : !direction.isEmpty() && (hasAmountOf(row) || due);
        }

        Row directed(Row row) {
            long net = switch (direction) {
                case "in" -> Math.abs(row.net());
                case "out" -> -Math.abs(row.net());
                case "none" -> 0;
                default -> row.net();
            };
            return new Row(row.line(), row.id(), row.type(), row.reference(), row.currency(), net);
        }
    }

    /**
     * All that has one id. The postings are those of none of its breaks.
     *
     * @param dueRows those that a feed dates in the period
     */
    private record Operation(
            List<Found> breaks, List<Row> rows, List<ClearingPosting> postings, List<FeedRow> dueRows) {
        /** A break of another period leaves the operation its own row. */
        boolean canSpare(Row row) {
            return !SettlementFile.isKnown(row.type())
                    || postings.stream().noneMatch(each -> Long.signum(each.net()) == Long.signum(row.net()))
                    || rows.stream()
                            .anyMatch(other -> other != row && other.type().equals(row.type()));
        }

        Optional<Row> takeRowOf(Found found) {
            Optional<Row> own = rows.reversed().stream()
                    .filter(row -> found.fits(row) && (found.due || canSpare(row)))
                    .min(Comparator.comparing((Row row) -> SettlementFile.isKnown(row.type()))
                            .thenComparing(row -> !SettlementFile.isFailure(row.type()))
                            .thenComparing(row -> !found.hasAmountOf(row)));
            own.ifPresent(rows::remove);
            return own;
        }
    }

    private final Instant from;
    private final Instant before;
    private final Predicate<String> mayBeInFile;
    private final Map<String, Found> byId = new HashMap<>();
    private final Set<String> ofOtherPeriods = new HashSet<>();
    private final Map<String, Operation> byOperation = new LinkedHashMap<>();

    public RowBreaks(Instant from, Instant before, Predicate<String> mayBeInFile) {
        this.mayBeInFile = mayBeInFile;
        this.from = from;
        this.before = before;
    }

    /** Call it for every break, before any entry. A failure's row is optional, and an unknown one differs until it is resolved. */
    public void add(JsonNode view) {
        String id = view.path("id").asString();
        String cause = view.path("cause").asString();
        boolean isMatched = view.path("resolution").asString("").equals("matched");
        // An unknown row that is matched was a late failure's, which is booked as that.
        String direction = isMatched ? "none" : view.path("direction").asString("");
        if (!CAUSES.contains(cause)
                || view.has("ledger")
                || (isMatched && !cause.equals("unknown_row"))
                || (cause.equals("unknown_row") && direction.isEmpty())
                || FileCheck.isExcess(view)
                || !FileCheck.failureNamedBy(view).isEmpty()
                || byId.containsKey(id)) {
            return;
        }
        Instant foundAt = Instant.parse(view.path("found_at").asString());
        boolean due = !isMatched && !foundAt.isBefore(from) && foundAt.isBefore(before);
        String operation = view.path("gateway_operation").asString();
        if (!due && !mayBeInFile.test(operation)) {
            ofOtherPeriods.add(id);
            return;
        }
        if (byId.size() == MAX_IN_MEMORY) {
            throw new CommandFailure(
                    "too many of the period's rows became breaks to compare them at once; split the file, "
                            + "and give each part's period with --from and --before");
        }
        Found found = new Found(
                id,
                cause.equals("unknown_row")
                        ? typesIn(view.path("detail").asString(""))
                        : List.of(view.path("type").asString()),
                view.at("/gateway/currency").asString(""),
                Math.abs(view.at("/gateway/amount").asLong(0)),
                direction,
                due,
                new ArrayList<>(1));
        byId.put(id, found);
        byOperation
                .computeIfAbsent(
                        operation,
                        _ -> new Operation(
                                new ArrayList<>(1), new ArrayList<>(1), new ArrayList<>(0), new ArrayList<>(1)))
                .breaks
                .add(found);
    }

    /** A detail names its row's type, or else quotes the row. */
    private static List<String> typesIn(String detail) {
        String lower = detail.toLowerCase(Locale.ROOT);
        Matcher named = TYPE_IN_DETAIL.matcher(lower);
        return named.lookingAt() ? List.of(named.group(1).strip()) : List.of(lower.split("\\W+"));
    }

    /** Keeps the entry if it is one of these breaks', and says so. */
    public boolean holds(JsonNode entry) {
        String id = entry.path("break").asString("");
        Found found = byId.get(id);
        if (found != null) {
            ClearingPosting.forEachIn(entry, from, before, found.postings::add);
        }
        return found != null || ofOtherPeriods.contains(id);
    }

    boolean holds(Row row) {
        Operation operation = byOperation.get(row.id());
        return operation != null && operation.rows.add(row);
    }

    boolean holds(FeedRow row) {
        Operation operation = byOperation.get(row.operation());
        return operation != null && operation.dueRows.add(row);
    }

    boolean holds(ClearingPosting posting) {
        Operation operation = byOperation.get(posting.operation());
        return operation != null && operation.postings.add(posting);
    }

    /** Those of the period choose their rows first. What is left of an operation is compared as any other is. */
    void releaseInto(FileCheck check) {
        byOperation.forEach((id, operation) -> {
            operation.breaks.sort(Comparator.comparing((Found found) -> !found.due)
                    .thenComparing(found -> operation.rows.stream().noneMatch(found::hasAmountOf)));
            // Rows with one id can't be told apart by their dates, so they are counted. An operation's own row is its
            // first.
            int lacking = operation.dueRows.size() - operation.rows.size();
            boolean lacksOwn = lacking > 0
                    && operation.rows.isEmpty()
                    && operation.postings.stream().anyMatch(ClearingPosting::due);
            lacking -= lacksOwn ? 1 : 0;
            for (Found found : operation.breaks) {
                Optional<Row> row = operation.takeRowOf(found).map(found::directed);
                boolean isLacking = row.isEmpty() && lacking-- > 0;
                if (found.due || isLacking || row.isPresent()) {
                    check.addApart(id, found.id, row.orElse(null), found.postings, isLacking);
                }
            }
            operation.rows.forEach(check::addRow);
            if (lacksOwn || lacking > 0) {
                operation.dueRows.forEach(check::addDue);
            }
            operation.postings.forEach(check::addPosting);
        });
        byOperation.clear();
        byId.clear();
    }
}
