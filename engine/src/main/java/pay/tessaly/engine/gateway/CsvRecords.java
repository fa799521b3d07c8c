package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_32BE;
import static java.nio.charset.StandardCharsets.UTF_32LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.BigEndian;
import pay.tessaly.base.Encoder;

/**
 * Reads CSV from its bytes, and writes the records one after another into one buffer. One node parses the whole cluster's feed, so
 * it makes no characters of them. It skips empty lines, and {@code CsvRecordsTest} holds it to FastCSV's reading of any input.
 */
final class CsvRecords {
    /** A mark that starts with another comes first. */
    private static final List<Charset> WITH_BYTE_ORDER_MARK = List.of(UTF_8, UTF_32LE, UTF_32BE, UTF_16LE, UTF_16BE);

    private static final long EACH_BYTE = 0x0101010101010101L;

    private final byte[] csv;
    private final boolean heedsQuotes;
    private final Encoder out;
    private int at;
    private boolean isBroken;
    private boolean hasQuotes;

    CsvRecords(byte[] csv, boolean heedsQuotes, Encoder out) {
        this.csv = inUtf8(csv);
        this.heedsQuotes = heedsQuotes;
        this.out = out;
    }

    private static byte[] inUtf8(byte[] text) {
        for (Charset charset : WITH_BYTE_ORDER_MARK) {
            byte[] mark = "\uFEFF".getBytes(charset);
            if (Arrays.equals(text, 0, Math.min(text.length, mark.length), mark, 0, mark.length)) {
                return new String(text, mark.length, text.length - mark.length, charset).getBytes(UTF_8);
            }
        }
        return text;
    }

    /** Null at the end, and at a record that {@link #isBroken}. */
    @Nullable
    Cells next() {
        while (at < csv.length && FeedPage.isLineBreak(csv[at])) {
            at++;
        }
        if (at >= csv.length) {
            return null;
        }
        int start = out.size();
        do {
            if (heedsQuotes && isAt(at, '"')) {
                readQuotedCell();
            } else {
                readCell();
            }
        } while (isAt(at++, ','));
        return isBroken ? null : new Cells(out.array(), start, out.size());
    }

    /** Whether it has met something that isn't valid CSV. */
    boolean isBroken() {
        return isBroken;
    }

    /** Whether it has met a quoted cell. */
    boolean hasQuotes() {
        return hasQuotes;
    }

    private void readCell() {
        int start = at;
        boolean isAscii = true;
        for (at = nextUnusual(at); !endsCell(at); at = nextUnusual(at + 1)) {
            isAscii &= csv[at] >= 0;
        }
        if (isAscii) {
            out.number(at - start).raw(csv, start, at - start);
        } else {
            out.text(textFrom(start));
        }
    }

    private void readQuotedCell() {
        hasQuotes = true;
        int start = at + 1;
        boolean isPlain = true;
        for (at = nextUnusual(start); at < csv.length && (csv[at] != '"' || isAt(at + 1, '"')); ) {
            isPlain &= csv[at] >= 0 && csv[at] != '"';
            at = nextUnusual(at + (csv[at] == '"' ? 2 : 1));
        }
        if (isPlain) {
            out.number(at - start).raw(csv, start, at - start);
        } else {
            out.text(textFrom(start).replace("\"\"", "\""));
        }
        isBroken |= !endsCell(++at);
    }

    /** What isn't UTF-8 is replaced. */
    private String textFrom(int start) {
        return new String(csv, start, at - start, UTF_8);
    }

    private boolean endsCell(int offset) {
        return offset >= csv.length || csv[offset] == ',' || FeedPage.isLineBreak(csv[offset]);
    }

    private boolean isAt(int offset, char expected) {
        return offset < csv.length && csv[offset] == expected;
    }

    /** The next byte that is outside ASCII or no higher than a comma, as quotes and line breaks are. It looks at eight at a time. */
    private int nextUnusual(int from) {
        int offset = from;
        for (; offset + Long.BYTES <= csv.length; offset += Long.BYTES) {
            long word = BigEndian.getLong(csv, offset);
            long aboveComma = (word & (0x7F * EACH_BYTE)) + (0x7F - ',') * EACH_BYTE;
            long unusual = (word | ~aboveComma) & (EACH_BYTE << 7);
            if (unusual != 0) {
                return offset + Long.numberOfLeadingZeros(unusual) / Byte.SIZE;
            }
        }
        while (offset < csv.length && csv[offset] > ',') {
            offset++;
        }
        return offset;
    }
}
