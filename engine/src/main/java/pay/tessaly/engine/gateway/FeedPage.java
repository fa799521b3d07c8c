package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayInputStream;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import pay.tessaly.base.Encoder;

/**
 * One answer of the feed as CSV. It only parses: which of its records are the gateway's rows is for {@link FeedRead} to find out.
 *
 * @param columns how many the header has
 * @param records those that follow the header, for as long as they are valid CSV and their seqs count up from the one that was asked for
 * @param isWhole whether nothing follows them
 * @param isRecordForEachLine whether it is whole, and has no quotes that could hide a line
 */
public record FeedPage(int columns, List<Cells> records, boolean isWhole, boolean isRecordForEachLine) {
    static final List<String> COLUMNS = List.of("seq", "id", "type", "reference", "parent", "currency", "amount");

    private static final int FIRST_TEXT = COLUMNS.indexOf("reference");

    /** Stands for an answer that doesn't start with the feed's header. */
    private static final FeedPage NO_FEED = new FeedPage(0, List.of(), false, false);

    /** Half of a character, which starts no cell. */
    private static final char NO_QUOTE = Character.MIN_LOW_SURROGATE;

    public static FeedPage parse(byte[] csv, long afterSeq) {
        Encoder cells = new Encoder(csv.length + Long.BYTES);
        CellWriter writer = new CellWriter(cells);
        IntArrayList ends = new IntArrayList();
        int columns = 0;
        boolean isWhole = true;
        try {
            Iterator<Cells> reader = open(csv, '"', writer);
            String[] header = reader.hasNext() ? reader.next().texts() : new String[0];
            if (!COLUMNS.equals(Arrays.asList(Arrays.copyOf(header, COLUMNS.size())))) {
                return NO_FEED;
            }
            columns = header.length;
            do {
                ends.add(cells.size());
                if (!reader.hasNext()) {
                    break;
                }
                isWhole = reader.next().hasSeq(afterSeq + ends.size());
            } while (isWhole);
        } catch (CsvParseException _) {
            isWhole = false;
        }
        return columns == 0
                ? NO_FEED
                : new FeedPage(columns, between(ends, cells.array()), isWhole, isWhole && !writer.hasQuotes());
    }

    private static List<Cells> between(IntArrayList ends, byte[] cells) {
        return new AbstractList<>() {
            @Override
            public Cells get(int index) {
                return new Cells(cells, ends.getInt(index), ends.getInt(index + 1));
            }

            @Override
            public int size() {
                return ends.size() - 1;
            }
        };
    }

    /**
     * The cells of an answer that is known to hold one row, since only one was asked for. So a line break that isn't quoted is
     * in a cell, where it becomes a space. If its quotes make no sense, they are left out.
     */
    static Cells parseOneRow(byte[] csv, long seq) {
        Cells cells = Cells.of(joinLines(csv, '"'));
        return cells.hasSeq(seq)
                ? cells
                : Cells.of(joinLines(csv, NO_QUOTE).stream()
                        .map(cell -> cell.replace("\"", ""))
                        .toList());
    }

    /** It gives no cell if they aren't valid CSV. */
    private static List<String> joinLines(byte[] csv, char quote) {
        List<String> cells = new ArrayList<>();
        try {
            Iterator<Cells> reader = open(csv, quote, new CellWriter(new Encoder()));
            reader.next();
            reader.forEachRemaining(record -> {
                String[] line = record.texts();
                if (!cells.isEmpty()) {
                    line[0] = cells.removeLast() + ' ' + line[0];
                }
                cells.addAll(Arrays.asList(line));
            });
            return cells;
        } catch (CsvParseException _) {
            return List.of();
        }
    }

    private static Iterator<Cells> open(byte[] csv, char quote, CellWriter writer) {
        return CsvReader.builder()
                .detectBomHeader(true)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .quoteCharacter(quote)
                .build(writer, new ByteArrayInputStream(csv), UTF_8)
                .iterator();
    }

    /**
     * The seqs that more than one line of an answer starts with as a row would, whether or not within quotes. A text can stand in for a row
     * only if a quote hides the row's own line, so each false record is among these.
     */
    SortedSet<Long> contestedSeqs(byte[] csv, long afterSeq) {
        SortedSet<Long> contested = new TreeSet<>();
        if (isRecordForEachLine) {
            return contested;
        }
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

    boolean hasHeader() {
        return columns > 0;
    }
}
