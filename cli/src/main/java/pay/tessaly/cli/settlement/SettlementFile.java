package pay.tessaly.cli.settlement;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;

/** Reads a settlement CSV as the gateway gives it, or as someone saved it from a spreadsheet. */
public final class SettlementFile {
    private static final List<String> NEEDED = List.of("id", "type", "currency", "amount");
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int MAX_ROWS_ABOVE_HEADER = 100;

    /** The usual direction of each type's money. A bank transfer's is in its sign. */
    private static final Map<String, Integer> SIGNS = Map.ofEntries(
            Map.entry("capture", 1),
            Map.entry("payout_return", 1),
            Map.entry("chargeback_reversal", 1),
            Map.entry("refund_failure", 1),
            Map.entry("payout_failure", 1),
            Map.entry("fee_reversal", 1),
            Map.entry("refund", -1),
            Map.entry("payout", -1),
            Map.entry("chargeback", -1),
            Map.entry("capture_failure", -1),
            Map.entry("fee", -1),
            Map.entry("bank_transfer", 0));

    /** Its groups together are the amount without its sign. A currency's symbol may stand outside the sign. */
    private static final Pattern NEGATIVE = Pattern.compile("(\\p{Sc} ?)?(?:[-−] ?(.+)|\\((.+)\\)( ?\\p{Sc})?)|(.+)-");

    private static final Pattern KEPT_AS_TEXT = Pattern.compile("'(.*)|=\"(.*)\"");
    private static final Pattern CURRENCY = Pattern.compile("[A-Z]{3}");
    private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}\\p{Cf}]+");

    /** @param net what it adds to the money that the gateway holds for the platform. For an unknown type, the amount as written */
    public record Row(long line, String id, String type, String reference, String currency, long net) {}

    private final Path file;
    private final Amounts amounts;
    private @Nullable Set<Character> decimalMarks;

    private SettlementFile(Path file, Amounts amounts) {
        this.file = file;
        this.amounts = amounts;
    }

    static boolean isKnown(String type) {
        return SIGNS.containsKey(type);
    }

    public static boolean isFailure(String type) {
        return type.endsWith("_failure") && isKnown(type);
    }

    public static void read(Path file, Amounts amounts, Consumer<Row> each) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new CommandFailure(file + " is not a file");
        }
        SettlementFile source = new SettlementFile(file, amounts);
        source.forEachRecord((record, header) -> source.parse(record, header, each));
    }

    /** It takes a pass of its own over the file, which only files with amounts such as 1,200 need. */
    private Optional<Character> decimalMark() {
        if (decimalMarks == null) {
            Set<Character> shown = new HashSet<>();
            Set<Character> suggested = new HashSet<>();
            Set<Character> suggestedByTotals = new HashSet<>();
            try {
                forEachRecord((record, header) -> {
                    String amount = unsigned(cell(record, header, "amount"));
                    String currency = cell(record, header, "currency").toUpperCase(Locale.ROOT);
                    amounts.decimalMarkShownBy(amount, currency).ifPresent(shown::add);
                    amounts.decimalMarkSuggestedBy(amount, currency)
                            .ifPresent((currency.isEmpty() ? suggestedByTotals : suggested)::add);
                });
            } catch (IOException unreadable) {
                throw new CommandFailure("can't read " + file + ": " + unreadable.getMessage(), unreadable);
            }
            decimalMarks = !shown.isEmpty() ? shown : suggested.isEmpty() ? suggestedByTotals : suggested;
        }
        return decimalMarks.size() == 1 ? decimalMarks.stream().findFirst() : Optional.empty();
    }

    private static String unsigned(String amount) {
        return NEGATIVE.matcher(amount).replaceFirst("$1$2$3$4$5").replace("+", "");
    }

    private void forEachRecord(BiConsumer<CsvRecord, List<String>> withHeader) throws IOException {
        for (char separator : SEPARATORS) {
            List<String> header = List.of();
            try (CsvReader<CsvRecord> reader = CsvReader.builder()
                    .fieldSeparator(separator)
                    .detectBomHeader(true)
                    .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .trimWhitespacesAroundQuotes(true)
                    .ofCsvRecord(file)) {
                Iterator<CsvRecord> records = reader.iterator();
                header = findHeader(records);
                if (!header.isEmpty()) {
                    while (records.hasNext()) {
                        withHeader.accept(records.next(), header);
                    }
                    return;
                }
            } catch (CsvParseException broken) {
                // Quoted cells don't parse with the wrong separator, so above the header this only rules that one out.
                if (!header.isEmpty()) {
                    throw new CommandFailure(file + " is not valid CSV: " + broken.getMessage()
                            + (broken.getCause() == null
                                    ? ""
                                    : ": " + broken.getCause().getMessage()));
                }
            }
        }
        throw new CommandFailure(
                file + " has no header row with the columns " + String.join(", ", NEEDED) + "; save it as CSV");
    }

    private static List<String> findHeader(Iterator<CsvRecord> records) {
        for (int row = 0; row < MAX_ROWS_ABOVE_HEADER && records.hasNext(); row++) {
            List<String> names = names(records.next());
            if (names.containsAll(NEEDED)) {
                NEEDED.stream()
                        .filter(name -> names.indexOf(name) != names.lastIndexOf(name))
                        .findFirst()
                        .ifPresent(name -> {
                            throw new CommandFailure("the header has two columns named " + name + "; remove one");
                        });
                return names;
            }
        }
        return List.of();
    }

    private static List<String> names(CsvRecord record) {
        return record.getFields().stream().map(field -> name(tidy(field))).toList();
    }

    private static String name(String text) {
        return text.toLowerCase(Locale.ROOT).replace(' ', '_').replace('-', '_');
    }

    /** Most cells need nothing done, and the patterns would take most of a large file's time. */
    private static boolean isTidy(String field) {
        for (int i = 0; i < field.length(); i++) {
            char each = field.charAt(i);
            if (each <= ' ' || each > '~' || each == '\'' || each == '=') {
                return false;
            }
        }
        return true;
    }

    private static String tidy(String field) {
        if (isTidy(field)) {
            return field;
        }
        String text = SPACES.matcher(field).replaceAll(" ").strip();
        Matcher kept = KEPT_AS_TEXT.matcher(text);
        return kept.matches() ? kept.replaceFirst("$1$2") : text;
    }

    private static String cell(CsvRecord record, List<String> header, String column) {
        int index = header.indexOf(column);
        return index < 0 || index >= record.getFieldCount() ? "" : tidy(record.getField(index));
    }

    private void parse(CsvRecord record, List<String> header, Consumer<Row> each) {
        UnaryOperator<String> cell = column -> cell(record, header, column);
        String id = cell.apply("id");
        String type = name(cell.apply("type"));
        boolean isTotal = id.isEmpty() || name(id).contains("total");
        boolean isNote =
                cell.apply("currency").isEmpty() && cell.apply("amount").isEmpty();
        if ((type.isEmpty() && (isTotal || isNote))
                || (id.isEmpty() && type.contains("total"))
                || type.equals("type")) {
            return;
        }
        long line = record.getStartingLineNumber();
        if (NEEDED.stream().anyMatch(column -> cell.apply(column).contains("\uFFFD"))) {
            throw new CommandFailure("line " + line + " isn't in the encoding UTF-8; save the file as CSV UTF-8");
        }
        if (type.isEmpty()) {
            throw wrong(line, "type", type, "that of the operation, such as capture or refund");
        }
        String currency = cell.apply("currency").toUpperCase(Locale.ROOT);
        if (id.isEmpty()) {
            throw wrong(line, "id", id, "the gateway's id of the operation");
        }
        if (!CURRENCY.matcher(currency).matches()) {
            throw wrong(line, "currency", currency, "a code such as USD");
        }
        if (IntStream.range(header.size(), record.getFieldCount())
                .anyMatch(index -> !record.getField(index).isBlank())) {
            throw new CommandFailure(
                    "line " + line + " has more cells than the header; put quotes around any that holds the separator");
        }
        long net = net(line, cell.apply("amount"), SIGNS.getOrDefault(type, 0), currency);
        each.accept(new Row(line, id, type.intern(), cell.apply("reference"), currency, net));
    }

    /** Money that goes out may be written as a negative number. */
    private long net(long line, String written, int sign, String currency) {
        boolean isNegative = sign <= 0 && NEGATIVE.matcher(written).matches();
        String text = isNegative ? unsigned(written) : written.substring(written.startsWith("+") ? 1 : 0);
        try {
            return (isNegative || sign < 0 ? -1 : 1) * amounts.toMinorUnits(text, currency, this::decimalMark);
        } catch (IllegalArgumentException rule) {
            throw wrong(line, "amount", written, String.valueOf(rule.getMessage()));
        }
    }

    private static CommandFailure wrong(long line, String column, String value, String expected) {
        return new CommandFailure("line " + line + ": the " + column + " is '" + value + "', but must be " + expected);
    }
}
