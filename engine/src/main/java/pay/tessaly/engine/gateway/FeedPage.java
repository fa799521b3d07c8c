package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.StringArrayHandler;
import java.io.ByteArrayInputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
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
    private static final Pattern OWN_REFERENCE =
            Pattern.compile("[0-9a-z-]{1,32}:[a-z]:[\\w.-]{1,64}:[\\w.-]{0,64}:[0-9]{1,9}");
    private static final Pattern AMOUNT = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");
    private static final Pattern ROW_START = Pattern.compile("\"?([0-9]{1,18})\"?,");

    private final byte[] csv;
    private final long lastAskedSeq;
    private Iterator<String[]> records;

    /** Lines that have been looked at, and not yet taken. */
    private final Deque<String[]> ahead = new ArrayDeque<>();

    private long seq;
    private int columns;

    FeedPage(byte[] csv, long afterSeq, int limit) {
        this.csv = csv;
        records = recordsOf(csv);
        seq = afterSeq;
        lastAskedSeq = afterSeq + limit;
    }

    /**
     * The seq of the last row, if the page ends in a line that is no whole row, and otherwise 0. That may be the rest of its last cell, or
     * an error in place of further rows.
     */
    static long seqBeforeLooseEnd(byte[] csv, long afterSeq) {
        long seq = afterSeq;
        long seqBeforeLine = afterSeq;
        boolean isLoose = false;
        for (String line : new String(csv, UTF_8).lines().toList()) {
            Matcher row = ROW_START.matcher(line);
            boolean hasNextSeq = row.lookingAt() && Long.parseLong(row.group(1)) == seq + 1;
            isLoose = !hasNextSeq || !hasAmount(line.split(",", -1));
            seqBeforeLine = seq;
            seq += hasNextSeq ? 1 : 0;
        }
        return isLoose ? seqBeforeLine : 0;
    }

    /** Whether it is a header and nothing else. */
    static boolean isEmpty(byte[] csv) {
        try {
            return !new FeedPage(csv, 0, 1).hasNext();
        } catch (MalformedException _) {
            return false;
        }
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
            return !ahead.isEmpty() || records.hasNext();
        } catch (CsvParseException _) {
            throw new MalformedException("row " + (seq + 1) + " isn't CSV");
        }
    }

    @Override
    public Row next() {
        String[] cells = take();
        seq++;
        if (FeedRows.wholeNumber(cells[0]) != seq) {
            throw new MalformedException("row " + seq + ": its seq is out of order");
        }
        boolean ranOn = spansLines(cells) && hasRunOn(cells);
        if (!ranOn) {
            cells = withBrokenOffLines(cells);
        }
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
                // While a call's row is here, nothing may conclude that the call made nothing.
                OWN_REFERENCE
                        .matcher(line)
                        .results()
                        .map(MatchResult::group)
                        .findFirst()
                        .orElse(""));
    }

    private String[] take() {
        return ahead.isEmpty() ? records.next() : ahead.removeFirst();
    }

    /** The first of the coming lines that this picks, which stays to be taken. */
    private Optional<String[]> lookAhead(Predicate<String[]> wanted) {
        Deque<String[]> passed = new ArrayDeque<>();
        while ((passed.isEmpty() || !wanted.test(passed.getLast())) && hasNext()) {
            passed.add(take());
        }
        passed.reversed().forEach(ahead::addFirst);
        return Optional.ofNullable(passed.peekLast()).filter(wanted);
    }

    /** A line break that isn't quoted starts a line that is no row, and belongs to the cell before it. */
    private String[] withBrokenOffLines(String[] start) {
        String[] cells = start;
        while (hasNext()) {
            String[] line = take();
            if (isRow(line)) {
                ahead.addFirst(line);
                break;
            }
            if (cells.length >= columns && seq < lastAskedSeq && !hasNext()) {
                throw new MalformedException("what follows row " + seq + " is no row");
            }
            String[] joined = Arrays.copyOf(cells, cells.length + line.length - 1);
            System.arraycopy(line, 1, joined, cells.length, line.length - 1);
            joined[cells.length - 1] += ' ' + line[0];
            cells = joined;
        }
        return cells;
    }

    /** The rest of a cell may begin with a number too, even with the next seq. */
    private boolean isRow(String[] line) {
        long number = FeedRows.wholeNumber(line[0]);
        if (number > 0 && line.length >= columns && hasAmount(line)) {
            return true;
        }
        return number == seq + 1
                && seq < lastAskedSeq
                && lookAhead(later -> hasSeq(later, number) || hasSeq(later, number + 1))
                        .filter(later -> hasSeq(later, number))
                        .isEmpty();
    }

    private static boolean hasSeq(String[] line, long number) {
        return FeedRows.wholeNumber(line[0]) == number;
    }

    private static boolean hasAmount(String[] cells) {
        return cells.length >= COLUMNS.size()
                && AMOUNT.matcher(cells[COLUMNS.indexOf("amount")]).matches();
    }

    private static boolean spansLines(String[] cells) {
        for (String cell : cells) {
            if (cell.indexOf('\n') >= 0) {
                return true;
            }
        }
        return false;
    }

    /** A stray quote takes the following rows into its cell. Returns whether that may have happened. */
    private boolean hasRunOn(String[] cells) {
        Pattern nextRow = Pattern.compile("\n\"?" + (seq + 1) + "\"?,");
        if (!nextRow.matcher(String.join(",", cells)).find()) {
            return false;
        }
        String page = new String(csv, UTF_8);
        if (isQuotedRightly(cells, page)) {
            Optional<String[]> next = lookAhead(_ -> true);
            // Two stray quotes look the same. At the page's end only the next read can tell, and the amount may be
            // another row's.
            if (next.isEmpty()) {
                return spansLines(Arrays.copyOf(cells, COLUMNS.size()));
            }
            if (hasSeq(next.get(), seq + 1)) {
                return false;
            }
        }
        Matcher found = nextRow.matcher(page);
        if (!found.find()) {
            return false;
        }
        ahead.clear();
        records = recordsOf(page.substring(found.start()).getBytes(UTF_8));
        return true;
    }

    private boolean isQuotedRightly(String[] cells, String page) {
        return cells.length == columns
                && Arrays.stream(cells)
                        .filter(cell -> cell.contains("\n"))
                        .allMatch(cell -> page.contains('"' + cell.replace("\"", "\"\"") + '"'));
    }
}
