package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.gateway.Settlements.Row;

/**
 * The rows of one page of the feed. A page that is cut short or shifted is refused, since it would pass for proof of a
 * break. A row with a stray comma, quote or line break is not, since it would be the same at every try.
 *
 * <p>A cell's text can look like anything, so the page alone doesn't always show where a row ends. That is never guessed: the
 * gateway is asked for a page of that row alone. A page of well-formed CSV can mislead only at its end, since elsewhere a
 * row too many or too few puts the next seq out of order. So its last row vouches for all.
 */
final class FeedPage implements Iterator<Row> {
    private static final List<String> COLUMNS =
            List.of("seq", "id", "type", "reference", "parent", "currency", "amount");
    private static final int CURRENCY = COLUMNS.indexOf("currency");
    private static final int MAX_REFERENCE_CHARS = 200;
    private static final Pattern OWN_REFERENCE =
            Pattern.compile("[0-9a-z-]{1,32}:[a-z]:[\\w.-]{1,64}:[\\w.-]{0,64}:[0-9]{1,9}");
    private static final Pattern AMOUNT = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");
    private static final Pattern ROW_START = Pattern.compile("\"?([0-9]{1,18})\"?(?![^,\r\n])");
    private static final long NO_NUMBER = -1;

    private final String text;
    private final Matcher rowStart;
    private final long lastAskedSeq;
    private final int columns;

    /** Where the lines are that start with each number, whether they are rows or the rest of a cell. */
    private final Map<Long, List<Integer>> linesByNumber = new HashMap<>();

    /** The cells of the rows that are cut off the text, and not yet taken. */
    private final ArrayDeque<List<String>> rows = new ArrayDeque<>();

    /** The row that is cut next, and where it starts. */
    private long seq;

    private int start;
    private String fault = "";

    /** Where the row starts that was cut last. */
    private int lastRowStart;

    /** Why the rows stop before the page does, though nothing is wrong with it. */
    private String interruption = "";

    /** The rows that start before this end where CSV says. */
    private int wellFormedUpTo;

    /** How far {@link #trustIfWellFormed} has looked. */
    private int judgedUpTo;

    /** The last row of a well-formed page and where it starts, until the gateway has been asked for it. Otherwise 0. */
    private long vouchingSeq;

    private int vouchingStart;

    FeedPage(byte[] csv, long afterSeq, int limit) {
        boolean isWide = csv.length > 1 && (csv[0] & 0xFE) == 0xFE && (csv[1] & 0xFE) == 0xFE;
        text = new String(csv, isWide ? UTF_16 : UTF_8);
        rowStart = ROW_START.matcher(text);
        seq = afterSeq + 1;
        lastAskedSeq = afterSeq + limit;
        FeedRecord header = FeedRecord.at(text, pastLineBreaks(text.startsWith("\uFEFF") ? 1 : 0));
        columns = header.cells().size();
        start = pastLineBreaks(header.end());
        if (!header.cells().subList(0, Math.min(columns, COLUMNS.size())).equals(COLUMNS)) {
            fault = "the header doesn't start with " + String.join(",", COLUMNS);
        }
        for (int line = start; line < text.length(); line = lineAfter(line)) {
            linesByNumber
                    .computeIfAbsent(numberAt(line), _ -> new ArrayList<>(1))
                    .add(line);
        }
    }

    /** Judges the rest of the page, from the next row on. */
    private void trustIfWellFormed() {
        long rowsSeq = seq;
        int lastStart = start;
        int afterMoney = 0;
        int afterEarlierMoney = 0;
        for (int at = start; at < text.length(); rowsSeq++) {
            FeedRecord record = FeedRecord.at(text, at);
            judgedUpTo = record.end();
            if (rowsSeq > lastAskedSeq || numberAt(at) != rowsSeq || !isWellFormed(record)) {
                return;
            }
            lastStart = at;
            at = pastLineBreaks(record.end());
            if (hasMoney(record)) {
                afterEarlierMoney = afterMoney;
                afterMoney = at;
            }
        }
        // What follows may be one row, whose texts weren't quoted.
        wellFormedUpTo = afterEarlierMoney;
        vouchingSeq = rowsSeq - 1;
        vouchingStart = lastStart;
    }

    private boolean isWellFormed(FeedRecord record) {
        return record.isClean()
                && record.cells().size() == columns
                && record.cells().stream()
                        .limit(COLUMNS.size())
                        .allMatch(cell -> cell.chars().noneMatch(each -> FeedRecord.isLineBreak((char) each)));
    }

    /**
     * Cuts rows off for as long as their ends are sure. The rows can be taken once it returns 0.
     *
     * @return the seq of the row that {@link #cutAs} needs, or 0
     */
    long cut() {
        while (fault.isEmpty() && start < text.length()) {
            if (numberAt(start) != seq) {
                fault = "row " + seq + ": its seq is out of order";
                break;
            }
            FeedRecord record = FeedRecord.at(text, start);
            int end = start < wellFormedUpTo ? pastLineBreaks(record.end()) : sureEnd(record);
            if (end < 0 && start > judgedUpTo) {
                trustIfWellFormed();
                continue;
            }
            if (end < 0) {
                return vouchingSeq > 0 ? vouchingSeq : seq;
            }
            add(pastLineBreaks(record.end()) == end ? record : FeedRecord.whole(textUpTo(end)), end);
        }
        return 0;
    }

    /** Where the next row starts or the page ends, if the page leaves no doubt. Otherwise it is negative. */
    private int sureEnd(FeedRecord record) {
        int afterRecord = pastLineBreaks(record.end());
        if (seq >= lastAskedSeq) {
            // An adapter may give more rows than it was asked for. Nodes leave them, and check-gateway objects.
            boolean hasMore =
                    record.cells().size() == columns && numberAt(afterRecord) == seq + 1 && looksLikeRow(afterRecord);
            return hasMore ? afterRecord : text.length();
        }
        List<Integer> nextRows = linesByNumber.getOrDefault(seq + 1, List.of()).stream()
                .filter(line -> line > start)
                .toList();
        if (nextRows.isEmpty()) {
            boolean isWhole = record.isClosed() && record.cells().size() >= columns;
            return isWhole && afterRecord == text.length() ? afterRecord : -1;
        }
        int line = afterRecord;
        while (line < text.length() && !looksLikeRow(line)) {
            line = lineAfter(line);
        }
        if (!nextRows.equals(List.of(line))) {
            return -1;
        }
        // If the row lacks its money, what looks like the next one may be its own second half.
        return hasMoney(line == afterRecord ? record : FeedRecord.whole(textUpTo(line))) ? line : -1;
    }

    /**
     * Takes the page of the row that {@link #cut} asked for. Unless that vouches for all, it cuts the next row off as long as it is there.
     *
     * @return whether that has taken all the rest, which {@link #requireNext} must then confirm
     */
    boolean cutAs(byte[] csv) {
        FeedPage alone = new FeedPage(csv, (vouchingSeq > 0 ? vouchingSeq : seq) - 1, 1);
        String row = alone.textUpTo(alone.text.length());
        if (vouchingSeq > 0) {
            vouchingSeq = 0;
            if (alone.fault.isEmpty()
                    && text.startsWith(row, vouchingStart)
                    && pastLineBreaks(vouchingStart + row.length()) == text.length()) {
                wellFormedUpTo = text.length();
            }
            return false;
        }
        int end = start + row.length();
        if (!alone.fault.isEmpty()
                || row.isEmpty()
                || !text.startsWith(row, start)
                || (end < text.length() && !FeedRecord.isLineBreak(text.charAt(end)))) {
            fault = "row " + seq + " is cut short, or differs from one read to the next";
            return false;
        }
        add(FeedRecord.whole(row), pastLineBreaks(end));
        return start == text.length();
    }

    /** Takes the page after the last row. An adapter that heeds no limit may have passed a gap off as the rest of that row. */
    void requireNext(byte[] csv) {
        FeedPage next = new FeedPage(csv, seq - 1, 1);
        if (!next.fault.isEmpty() || (next.start < next.text.length() && next.numberAt(next.start) != seq)) {
            fault = "what follows row " + (seq - 1) + " is no row";
        }
    }

    /** The seq of the last row, if the page may have broken off in a cell of it that counts. Otherwise 0. */
    long unendedSeq() {
        if (!fault.isEmpty() || rows.isEmpty() || FeedRecord.isLineBreak(text.charAt(text.length() - 1))) {
            return 0;
        }
        return rows.getLast().size() == columns && columns > COLUMNS.size() ? 0 : seq - 1;
    }

    String lastRow() {
        return text.substring(lastRowStart);
    }

    /** Takes the page of that row alone. Neither may end where the other goes on with the row. */
    boolean endsWhole(byte[] csv) {
        FeedPage alone = new FeedPage(csv, seq - 2, 1);
        String row = lastRow();
        String again = alone.textUpTo(alone.text.length());
        if (again.startsWith(row)) {
            return again.length() == row.length() || FeedRecord.isLineBreak(again.charAt(row.length()));
        }
        return alone.fault.isEmpty() && !row.startsWith(again);
    }

    /**
     * Ends the page with the rows that are sure, since a further read has failed.
     *
     * @return whether there are any
     */
    boolean interrupt(String why) {
        if (start == text.length()) {
            // It still lacks requireNext or endsWhole.
            rows.removeLast();
            seq--;
        }
        interruption = why;
        return !rows.isEmpty();
    }

    private void add(FeedRecord row, int end) {
        rows.add(row.cells());
        lastRowStart = start;
        start = end;
        seq++;
    }

    private boolean looksLikeRow(int line) {
        return numberAt(line) != NO_NUMBER && hasMoney(FeedRecord.at(text, line));
    }

    private static boolean hasMoney(FeedRecord record) {
        List<String> cells = record.cells();
        return cells.size() >= COLUMNS.size()
                && FeedRows.isCurrency(cells.get(CURRENCY))
                && AMOUNT.matcher(cells.get(CURRENCY + 1)).matches();
    }

    private long numberAt(int line) {
        return rowStart.region(line, text.length()).lookingAt() ? Long.parseLong(rowStart.group(1)) : NO_NUMBER;
    }

    /** From the start of the next row, and without its last line breaks. */
    private String textUpTo(int end) {
        int last = end;
        while (last > start && FeedRecord.isLineBreak(text.charAt(last - 1))) {
            last--;
        }
        return text.substring(start, last);
    }

    private int lineAfter(int line) {
        int at = line;
        while (at < text.length() && !FeedRecord.isLineBreak(text.charAt(at))) {
            at++;
        }
        return pastLineBreaks(at);
    }

    private int pastLineBreaks(int from) {
        int at = from;
        while (at < text.length() && FeedRecord.isLineBreak(text.charAt(at))) {
            at++;
        }
        return at;
    }

    @Override
    public boolean hasNext() {
        if (rows.isEmpty() && !fault.isEmpty()) {
            throw new MalformedException(fault);
        }
        if (rows.isEmpty() && !interruption.isEmpty()) {
            throw new Settlements.Unfinished(interruption);
        }
        return !rows.isEmpty();
    }

    @Override
    public Row next() {
        long rowsSeq = seq - rows.size();
        List<String> cells = rows.remove();
        if (cells.size() == columns) {
            return new Row(
                    rowsSeq,
                    FeedRows.movement(
                            cells.get(1), cells.get(2), cells.get(CURRENCY), cells.get(CURRENCY + 1), cells.get(4)),
                    FeedRows.cut(cells.get(3), MAX_REFERENCE_CHARS));
        }
        // The stray comma is most often in a text, and those come before the currency and the amount.
        int currency = CURRENCY + cells.size() - columns;
        boolean hasMoney = currency > 1;
        String line = String.join(",", cells).lines().findFirst().orElseThrow();
        return new Row(
                rowsSeq,
                FeedRows.unknown(
                        cells.size() > 1 ? cells.get(1).split("[,\r\n]", 2)[0] : "",
                        hasMoney ? cells.get(currency) : "",
                        hasMoney ? cells.get(currency + 1) : "",
                        "its cells don't fit the header: " + FeedRows.cut(line, MAX_REFERENCE_CHARS)),
                // While a call's row is here, nothing may conclude that the call made nothing.
                OWN_REFERENCE
                        .matcher(line)
                        .results()
                        .map(MatchResult::group)
                        .findFirst()
                        .orElse(""));
    }
}
