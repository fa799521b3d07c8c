package pay.tessaly.backoffice.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongPredicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;

/**
 * The sorted {@link Postings} of one stretch of history, stored later in that same history. They are cut into pages, and a
 * table has each page's first posting and position. Looking a term up reads the table and one page.
 *
 * @param table the position of its table
 */
record Run(long start, long latestRefundMs, long table) implements Encodable {
    /** About 2 KB. */
    static final int PAGE_POSTINGS = 384;

    /** Pages and tables are lists of rising numbers, each stored as its distance from the last. */
    static void writeRising(long[] numbers, int from, int to, Encoder out) {
        out.number(to - from);
        for (int i = from; i < to; i++) {
            out.number(numbers[i] - (i == from ? 0 : numbers[i - 1]));
        }
    }

    static void writeRising(LongArrayList numbers, Encoder out) {
        writeRising(numbers.elements(), 0, numbers.size(), out);
    }

    static LongArrayList readRising(Decoder in) {
        int count = in.count();
        LongArrayList numbers = new LongArrayList(Math.min(count, in.remaining()));
        for (long number = 0; numbers.size() < count; ) {
            number += in.number();
            numbers.add(number);
        }
        return numbers;
    }

    /** See {@link Postings#visit}. */
    boolean visit(ShardHistory history, long hash, long before, LongPredicate visitor) {
        Postings.Range range = Postings.Range.of(hash, start, before);
        Decoder in = history.read(table).value();
        LongArrayList firsts = readRising(in);
        LongArrayList pages = readRising(in);
        for (int page = firsts.size() - 1; page >= 0; page--) {
            if (firsts.getLong(page) >= range.end()) {
                continue;
            }
            LongArrayList postings =
                    readRising(history.read(pages.getLong(page)).value());
            for (int i = postings.size() - 1; i >= 0; i--) {
                long posting = postings.getLong(i);
                if (range.contains(posting) && !visitor.test(start + posting - range.first())) {
                    return false;
                }
            }
            if (firsts.getLong(page) < range.first()) {
                break;
            }
        }
        return true;
    }

    @Override
    public void write(Encoder out) {
        out.number(start).number(latestRefundMs).number(table);
    }

    static Run read(Decoder in) {
        return new Run(in.number(), in.number(), in.number());
    }
}
