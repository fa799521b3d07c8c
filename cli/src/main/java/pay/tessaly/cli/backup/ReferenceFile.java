package pay.tessaly.cli.backup;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import pay.tessaly.cli.local.CommandFailure;

/**
 * A provider's list of references, one a line, as an editor or a spreadsheet saves it. No other line is skipped than an empty one, since a
 * pending payout that went unread could be paid again.
 */
final class ReferenceFile {
    private static final Pattern REFERENCE = Pattern.compile("[^\\s;:]+:[^\\s;]+");

    /** Joined files have byte order marks inside them, and text from a web page has no-break spaces. */
    private static final Pattern UNSEEN_ENDS = Pattern.compile("^[\\s\\p{Z}\\p{Cf}\"]+|[\\s\\p{Z}\\p{Cf}\"]+$");

    private ReferenceFile() {}

    static List<String> read(Path file) {
        return read(file, _ -> true, "");
    }

    /** @param wanted says in words which references pass {@code isWanted} */
    static List<String> read(Path file, Predicate<String> isWanted, String wanted) {
        Set<String> references = new LinkedHashSet<>();
        try (CsvReader<CsvRecord> lines = CsvReader.builder()
                .detectBomHeader(true)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .ofCsvRecord(file)) {
            for (CsvRecord line : lines) {
                List<String> cells = line.getFields().stream()
                        .map(cell -> UNSEEN_ENDS.matcher(cell).replaceAll(""))
                        .filter(cell -> !cell.isEmpty())
                        .toList();
                if (cells.size() > 1 || !cells.stream().allMatch(REFERENCE.asMatchPredicate())) {
                    throw new CommandFailure(
                            "%s, line %d: a line must have one reference and nothing else, so remove any heading and other columns"
                                    .formatted(file, line.getStartingLineNumber()));
                }
                if (!cells.stream().allMatch(isWanted)) {
                    throw new CommandFailure("%s, line %d: the reference must be that %s"
                            .formatted(file, line.getStartingLineNumber(), wanted));
                }
                references.addAll(cells);
            }
        } catch (IOException | UncheckedIOException | CsvParseException unreadable) {
            throw new CommandFailure(file + " must be a readable text file", unreadable);
        }
        return List.copyOf(references);
    }
}
