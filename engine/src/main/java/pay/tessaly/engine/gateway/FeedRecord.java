package pay.tessaly.engine.gateway;

import java.util.ArrayList;
import java.util.List;

/**
 * One record of CSV, read as far as it makes sense. A quote counts only at the start of a cell.
 *
 * @param end where its last cell ends in the text
 * @param isClosed false if the text ended inside quotes
 * @param isClean whether its quotes are as RFC 4180 has them
 */
record FeedRecord(List<String> cells, int end, boolean isClosed, boolean isClean) {
    /** It ends at the first line break that isn't quoted. */
    static FeedRecord at(String text, int start) {
        return read(text, start, false);
    }

    /** For a text that is known to be one row. A line break that isn't quoted belongs to its cell. */
    static FeedRecord whole(String row) {
        return read(row, 0, true);
    }

    static boolean isLineBreak(char each) {
        return each == '\n' || each == '\r';
    }

    private static FeedRecord read(String text, int start, boolean isWhole) {
        List<String> cells = new ArrayList<>();
        boolean isClean = true;
        int at = start;
        while (true) {
            String quoted = "";
            int cell = at;
            if (text.startsWith("\"", at)) {
                int close = closingQuote(text, at + 1);
                quoted = text.substring(at + 1, close).replace("\"\"", "\"");
                if (close == text.length()) {
                    cells.add(quoted);
                    return new FeedRecord(cells, close, false, false);
                }
                at = close + 1;
            }
            int from = at;
            while (at < text.length() && text.charAt(at) != ',' && (isWhole || !isLineBreak(text.charAt(at)))) {
                at++;
            }
            String plain = text.substring(from, at);
            isClean &= from == cell ? plain.indexOf('"') < 0 : plain.isEmpty();
            cells.add(quoted.concat(isWhole ? plain.replaceAll("[\r\n]+", " ") : plain));
            if (!text.startsWith(",", at)) {
                return new FeedRecord(cells, at, true, isClean);
            }
            at++;
        }
    }

    private static int closingQuote(String text, int from) {
        int quote = text.indexOf('"', from);
        while (quote >= 0 && text.startsWith("\"", quote + 1)) {
            quote = text.indexOf('"', quote + 2);
        }
        return quote < 0 ? text.length() : quote;
    }
}
