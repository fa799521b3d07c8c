package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.StringArrayHandler;
import java.io.ByteArrayInputStream;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.gateway.Settlements.Row;

/**
 * The rows of one page of the feed. A page that is cut short or shifted is refused, since it would pass for proof of a
 * break. A row with a stray comma or quote is not, since it would be the same at every try.
 */
final class FeedPage implements Iterator<Row> {
    private static final List<String> COLUMNS =
            List.of("seq", "id", "type", "reference", "parent", "currency", "amount");
    private static final int MAX_REFERENCE_CHARS = 200;

    private final byte[] csv;
    private final long lastAskedSeq;
    private Iterator<String[]> records;
    private long seq;
    private int columns;

    FeedPage(byte[] csv, long afterSeq, int limit) {
        this.csv = csv;
        records = recordsOf(csv);
        seq = afterSeq;
        lastAskedSeq = afterSeq + limit;
    }

    private static Iterator<String[]> recordsOf(byte[] csv) {
        return CsvReader.builder()
                .detectBomHeader(true)
                .allowExtraFields(true)
                .allowMissingFields(true)
                .allowExtraCharsAfterClosingQuote(true)
                .build(StringArrayHandler.of(), new ByteArrayInputStream(csv))
                .iterator();
    }

    @Override
    public boolean hasNext() {
        try {
            if (columns == 0) {
                List<String> header = records.hasNext() ? List.of(records.next()) : List.of();
                if (header.size() < COLUMNS.size()
                        || !header.subList(0, COLUMNS.size()).equals(COLUMNS)) {
                    throw new MalformedException("the header doesn't start with " + String.join(",", COLUMNS));
                }
                columns = header.size();
            }
            return records.hasNext();
        } catch (CsvParseException _) {
            throw new MalformedException("row " + (seq + 1) + " isn't CSV");
        }
    }

    @Override
    public Row next() {
        String[] cells = records.next();
        seq++;
        if (FeedRows.wholeNumber(cells[0]) != seq) {
            throw new MalformedException("row " + seq + ": its seq is out of order");
        }
        boolean ranOn = spansLines(cells) && resumeAtNextRow(cells);
        if (cells.length == columns && !ranOn) {
            return new Row(
                    seq,
                    FeedRows.movement(cells[1], cells[2], cells[5], cells[6], cells[4]),
                    FeedRows.cut(cells[3], MAX_REFERENCE_CHARS));
        }
        if (cells.length < columns && seq < lastAskedSeq && csv[csv.length - 1] != '\n' && !hasNext()) {
            throw new MalformedException("row " + seq + " is cut short");
        }
        // The stray comma is most often in a text, and those come before the currency and the amount.
        int currency = COLUMNS.indexOf("currency") + cells.length - columns;
        boolean hasMoney = currency > 1 && !ranOn;
        String line = String.join(",", cells).lines().findFirst().orElseThrow();
        return new Row(
                seq,
                FeedRows.unknown(
                        cells.length > 1 ? cells[1].split("[,\r\n]", 2)[0] : "",
                        hasMoney ? cells[currency] : "",
                        hasMoney ? cells[currency + 1] : "",
                        "its cells don't fit the header: " + FeedRows.cut(line, MAX_REFERENCE_CHARS)),
                "");
    }

    private static boolean spansLines(String[] cells) {
        for (String cell : cells) {
            if (cell.indexOf('\n') >= 0) {
                return true;
            }
        }
        return false;
    }

    /** A quote that isn't closed takes the following rows into its cell. Returns whether that has happened. */
    private boolean resumeAtNextRow(String[] cells) {
        Pattern nextRow = Pattern.compile("\n\"?" + (seq + 1) + "\"?,");
        if (!nextRow.matcher(String.join(",", cells)).find()) {
            return false;
        }
        String page = new String(csv, UTF_8);
        Matcher found = nextRow.matcher(page);
        if (!found.find()) {
            return false;
        }
        records = recordsOf(page.substring(found.start()).getBytes(UTF_8));
        return true;
    }
}
