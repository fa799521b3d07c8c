package pay.tessaly.cli.settlement;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import pay.tessaly.cli.local.CommandFailure;

/** Reads a settlement CSV as the gateway gives it, or as someone saved it from a spreadsheet. */
public final class SettlementFile {
    private static final List<String> NEEDED = List.of("id", "type", "currency", "amount");
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int MAX_ROWS_ABOVE_HEADER = 100;
    private static final Pattern PLAIN = Pattern.compile("([0-9]{1,15})([.,]0{1,2})?");

    /** Three digits after a point or comma are a thousand, since minor units have no fraction. */
    private static final Pattern GROUPED =
            Pattern.compile("([1-9][0-9]{0,2}([., '’])(?:[0-9]{2,3}\\2){0,3}[0-9]{3})((?!\\2)[.,]0+)?");

    private static final Pattern NEGATIVE = Pattern.compile("[-−] ?(.+)|\\((.+)\\)|(.+)-");
    private static final Pattern KEPT_AS_TEXT = Pattern.compile("'(.*)|=\"(.*)\"");
    private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}\\p{Cf}]+");

    /** @param net what it adds to the money that the gateway holds for the platform */
    public record Row(long line, String id, String reference, String currency, long net) {}

    private SettlementFile() {}

    public static void read(Path file, Consumer<Row> each) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new CommandFailure(file + " is not a file");
        }
        for (char separator : SEPARATORS) {
            try (CsvReader<CsvRecord> reader = CsvReader.builder()
                    .fieldSeparator(separator)
                    .detectBomHeader(true)
                    .allowExtraFields(true)
                    .allowMissingFields(true)
                    .trimWhitespacesAroundQuotes(true)
                    .ofCsvRecord(file)) {
                Iterator<CsvRecord> records = reader.iterator();
                List<String> header = findHeader(records);
                if (!header.isEmpty()) {
                    records.forEachRemaining(record -> parse(record, header, each));
                    return;
                }
            } catch (CsvParseException broken) {
                throw new CommandFailure(file + " is not valid CSV: " + broken.getMessage());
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

    private static String tidy(String field) {
        String text = SPACES.matcher(field).replaceAll(" ").strip();
        Matcher kept = KEPT_AS_TEXT.matcher(text);
        return kept.matches() ? kept.replaceFirst("$1$2") : text;
    }

    private static void parse(CsvRecord record, List<String> header, Consumer<Row> each) {
        UnaryOperator<String> cell = column -> {
            int index = header.indexOf(column);
            return index < 0 || index >= record.getFieldCount() ? "" : tidy(record.getField(index));
        };
        String id = cell.apply("id");
        String type = name(cell.apply("type"));
        boolean isTotal = id.isEmpty() || name(id).contains("total");
        boolean isNote =
                cell.apply("currency").isEmpty() && cell.apply("amount").isEmpty();
        if ((type.isEmpty() && (isTotal || isNote)) || type.equals("type")) {
            return;
        }
        long line = record.getStartingLineNumber();
        int sign = switch (type) {
            case "capture", "payout_return" -> 1;
            case "refund", "payout", "chargeback" -> -1;
            default ->
                throw wrong(line, "type", cell.apply("type"), "capture, refund, payout, chargeback or payout_return");
        };
        String currency = cell.apply("currency").toUpperCase(Locale.ROOT);
        if (id.isEmpty()) {
            throw wrong(line, "id", id, "the gateway's id of the operation");
        }
        if (!currency.matches("[A-Z]{3}")) {
            throw wrong(line, "currency", currency, "a code such as USD");
        }
        if (IntStream.range(header.size(), record.getFieldCount())
                .anyMatch(index -> !record.getField(index).isBlank())) {
            throw new CommandFailure(
                    "line " + line + " has more cells than the header; put quotes around any that holds the separator");
        }
        each.accept(
                new Row(line, id, cell.apply("reference"), currency, sign * amount(line, cell.apply("amount"), sign)));
    }

    /** Money that goes out may be written as a negative number. */
    private static long amount(long line, String written, int sign) {
        Matcher negative = NEGATIVE.matcher(written);
        String text =
                sign < 0 && negative.matches() ? negative.replaceFirst("$1$2$3") : written.replaceFirst("^\\+", "");
        for (Pattern form : List.of(PLAIN, GROUPED)) {
            Matcher number = form.matcher(text);
            if (number.matches()) {
                return Long.parseLong(number.group(1).replaceAll("[^0-9]", ""));
            }
        }
        throw wrong(line, "amount", written, "a whole number of minor units, such as 2599 for 25.99");
    }

    private static CommandFailure wrong(long line, String column, String value, String expected) {
        return new CommandFailure("line " + line + ": the " + column + " is '" + value + "', but must be " + expected);
    }
}
