package pay.tessaly.cli.backup;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import pay.tessaly.cli.local.CommandFailure;

/**
 * A provider's list of references, one a line, as an editor or a spreadsheet saves it. No other line is skipped than an empty one, since a
 * pending payout that went unread could be paid again.
 */
final class ReferenceFile {
    private static final Pattern REFERENCE = Pattern.compile("[^\\s;:]+:[^\\s;]+");

    private ReferenceFile() {}

    static List<String> read(Path file) {
        List<String> references = new ArrayList<>();
        try (CsvReader<CsvRecord> lines = CsvReader.builder()
                .detectBomHeader(true)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .ofCsvRecord(file)) {
            for (CsvRecord line : lines) {
                List<String> cells = line.getFields().stream()
                        .map(String::strip)
                        .filter(cell -> !cell.isEmpty())
                        .toList();
                if (cells.size() > 1 || !cells.stream().allMatch(REFERENCE.asMatchPredicate())) {
                    throw new CommandFailure(
                            "%s, line %d: a line must have one reference and nothing else, so remove any heading and other columns"
                                    .formatted(file, line.getStartingLineNumber()));
                }
                references.addAll(cells);
            }
        } catch (IOException | UncheckedIOException | CsvParseException unreadable) {
            throw new CommandFailure(file + " must be a readable text file", unreadable);
        }
        return references;
    }
}
