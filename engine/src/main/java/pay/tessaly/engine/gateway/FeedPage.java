package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.StringArrayHandler;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * One answer of the feed as CSV. It only parses: which of its records are the gateway's rows is for {@link FeedRead} to find out.
 *
 * @param columns how many the header has
 * @param records those that follow the header, for as long as they are valid CSV and their seqs count up from the one that was asked for
 * @param isWhole whether nothing follows them
 */
public record FeedPage(int columns, List<String[]> records, boolean isWhole) {
    static final List<String> COLUMNS = List.of("seq", "id", "type", "reference", "parent", "currency", "amount");

    private static final int FIRST_TEXT = COLUMNS.indexOf("reference");

    /** Stands for an answer that doesn't start with the feed's header. */
    private static final FeedPage NO_FEED = new FeedPage(0, List.of(), false);

    /** Half of a character, which starts no cell. */
    private static final char NO_QUOTE = Character.MIN_LOW_SURROGATE;

    public static FeedPage parse(byte[] csv, long afterSeq) {
        int columns = 0;
        List<String[]> records = new ArrayList<>();
        try {
            Iterator<String[]> reader = open(csv, '"');
            String[] header = reader.hasNext() ? reader.next() : new String[0];
            if (!COLUMNS.equals(Arrays.asList(Arrays.copyOf(header, COLUMNS.size())))) {
                return NO_FEED;
            }
            columns = header.length;
            while (reader.hasNext()) {
                String[] record = reader.next();
                if (!hasSeq(record, afterSeq + records.size() + 1)) {
                    return new FeedPage(columns, records, false);
                }
                records.add(record);
            }
            return new FeedPage(columns, records, true);
        } catch (CsvParseException _) {
            return new FeedPage(columns, records, false);
        }
    }

    /**
     * The cells of an answer that is known to hold one row, since only one was asked for. So a line break that isn't quoted is
     * in a cell, where it becomes a space. If its quotes make no sense, they are left out.
     */
    static String[] parseOneRow(byte[] csv, long seq) {
        String[] cells = joinLines(csv, '"');
        return hasSeq(cells, seq)
                ? cells
                : Arrays.stream(joinLines(csv, NO_QUOTE))
                        .map(cell -> cell.replace("\"", ""))
                        .toArray(String[]::new);
    }

    /** It gives no cell if they aren't valid CSV. */
    private static String[] joinLines(byte[] csv, char quote) {
        List<String> cells = new ArrayList<>();
        try {
            Iterator<String[]> reader = open(csv, quote);
            reader.next();
            reader.forEachRemaining(line -> {
                if (!cells.isEmpty()) {
                    line[0] = cells.removeLast() + ' ' + line[0];
                }
                cells.addAll(Arrays.asList(line));
            });
            return cells.toArray(String[]::new);
        } catch (CsvParseException _) {
            return new String[0];
        }
    }

    private static Iterator<String[]> open(byte[] csv, char quote) {
        return CsvReader.builder()
                .detectBomHeader(true)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .quoteCharacter(quote)
                .build(
                        StringArrayHandler.of(limits -> limits.maxFields(Integer.MAX_VALUE)),
                        new ByteArrayInputStream(csv),
                        UTF_8)
                .iterator();
    }

    /**
     * The seqs that more than one line of an answer starts with as a row would, whether or not within quotes. A text can stand in for a row
     * only if a quote hides the row's own line, so each false record is among these.
     */
    static SortedSet<Long> contestedSeqs(byte[] csv, long afterSeq) {
        SortedSet<Long> contested = new TreeSet<>();
        long lastSeq = afterSeq;
        for (int at = 0; at < csv.length; at++) {
            if (isLineBreak(csv[at])) {
                long seq = seqOfLine(csv, at + 1);
                if (seq == lastSeq + 1) {
                    lastSeq = seq;
                } else if (seq > afterSeq + 1 && seq <= lastSeq) {
                    contested.add(seq);
                }
            }
        }
        return contested;
    }

    /** It is 0 unless the line has a number and two more cells. Those come before any user's text. */
    private static long seqOfLine(byte[] csv, int start) {
        long seq = 0;
        int commas = 0;
        for (int at = start; at < csv.length && !isLineBreak(csv[at]); at++) {
            if (csv[at] == ',') {
                if (++commas == FIRST_TEXT) {
                    return seq;
                }
            } else if (commas == 0 && csv[at] != '"' && csv[at] != '+') {
                if (csv[at] < '0' || csv[at] > '9') {
                    return 0;
                }
                seq = seq * 10 + csv[at] - '0';
            }
        }
        return 0;
    }

    static boolean isLineBreak(byte value) {
        return value == '\n' || value == '\r';
    }

    static boolean hasSeq(String[] record, long seq) {
        try {
            return record.length > 0 && Long.parseLong(record[0]) == seq;
        } catch (NumberFormatException _) {
            return false;
        }
    }

    boolean hasHeader() {
        return columns > 0;
    }
}
