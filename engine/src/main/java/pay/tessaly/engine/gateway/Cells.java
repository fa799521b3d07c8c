package pay.tessaly.engine.gateway;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/** One record of the feed, as texts in a stretch of its page's bytes. A page waits for a further request, and as strings it would be 170,000 objects for the collector to copy. */
public final class Cells {
    private static final Pattern TIME = Pattern.compile("\\d{4}-\\d\\d-\\d\\dT[\\d:.]+(Z|[+-]\\d\\d:\\d\\d)");
    private static final String SOME_TIME = "1970-01-01T00:00:00Z";

    private final byte[] bytes;
    private final int start;
    private final int end;

    Cells(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        this.start = start;
        this.end = end;
    }

    static Cells of(List<String> texts) {
        Encoder out = new Encoder();
        texts.forEach(out::text);
        return new Cells(out.array(), 0, out.size());
    }

    /** It has a text for each cell. */
    Decoder read() {
        return new Decoder(bytes, start, end);
    }

    int count() {
        int count = 0;
        for (Decoder in = read(); in.remaining() > 0; in.skipText()) {
            count++;
        }
        return count;
    }

    String[] texts() {
        Decoder in = read();
        String[] texts = new String[count()];
        Arrays.setAll(texts, _ -> in.text());
        return texts;
    }

    boolean hasSeq(long seq) {
        return end > start && FeedRows.wholeNumber(read().slice()) == seq;
    }

    boolean isSameAs(@Nullable Cells other) {
        return other != null
                && (Arrays.equals(bytes, start, end, other.bytes, other.start, other.end)
                        || Arrays.equals(withoutTimes(), other.withoutTimes()));
    }

    /** Nothing is booked by a time in a further column, and an adapter may work it out anew for each answer. */
    private String[] withoutTimes() {
        String[] texts = texts();
        for (int each = FeedPage.COLUMNS.size(); each < texts.length; each++) {
            texts[each] = TIME.matcher(texts[each]).matches() ? SOME_TIME : texts[each];
        }
        return texts;
    }
}
